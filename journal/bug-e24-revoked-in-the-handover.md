# E24. A move whose certificate is revoked in its handover could not reconnect

**Showed.** It was a documented exception. Such a move keeps its connections, though a revoked certificate's should end within a second. If they break while the guest lacks pages, the VM is lost,
unless the fresh certificate is in place within the postcopy timeout.

**Found by** the list of promises at 1d217ea, as an exception that the documents admitted. Who first saw it is not recorded.

**Cause.** The open connections are spared, since closing them would kill the guest. A new one is refused by TLS, before it can name its move.

**Fix.** While a move is in its handover, TLS lets a revoked certificate as far as the greeting, and the move's ticket decides. A revoked source gets an answer only with the ticket of such a move.
A revoked destination is not told the ticket: each end sends an HMAC of it over the connection's channel binding. So a thief who has only the key gets no page, and can say nothing.

**Cost.** The handshake has a new form, used only towards a revoked destination; an older one is refused as before. Such a move still outlives the revocation, by design: its peer has the guest's memory already, and cutting it off would kill the VM.

**Test.** `engine/tests/engine/revocation.rs`: `a_committed_move_can_reconnect_though_either_host_or_both_are_revoked`, `a_revoked_source_gets_no_answer_without_the_ticket_of_a_move_in_its_handover`,
`a_thief_of_a_revoked_destinations_key_learns_no_ticket_and_is_not_believed`.

**Second reader.** Found no way in. Only the stream port is lenient, and it still checks the authority, the dates and the name. Another revoked host gets no answer even with the move's ticket: `a_revoked_host_cannot_join_another_hosts_move_even_with_its_ticket`.
By reading: a thief of the destination's key does get the rest of the greeting, with the sizes of the guest's regions and the key of the deltas' hash. A source whose move failed earlier also tells its outcome to a revoked destination that proves the ticket.
The first test aborted in 2 of 60 runs, which was [a bug of its own](bug-e25-abort-at-exit.md).

## A20: such a move keeps its connections

That breaks the letter of the promise that a revoked certificate's connections end within a second, and it stays so. After the commit, the guest's newest pages are on the destination and the rest on the source.
To close those connections is to kill the VM, and no third host has its pages. The holder gains nothing but that one guest's memory, which it has or runs already.

Both ways to end them were coded, and run with both hosts revoked just as the guest resumed. They were taken out again.

| at the revocation | the connections end | the move |
| --- | --- | --- |
| Nothing is closed, as now | no | completes |
| They are closed, and a new one needs the ticket | yes | had not ended after 60 s; why was not traced |
| They are closed, and no new one is taken | yes | had not ended after 60 s |

The second would gain nothing even if it completed, since whoever holds those connections has the ticket too.
`known_issue_a20_a_revoked_source_is_cut_off_in_postcopy_too`, in the same file of tests, is expected to fail.
