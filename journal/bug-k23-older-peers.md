# K23. With a peer of an earlier release, a move can lose or hang its VM

**Showed.** From the code. A destination took the pings of a first-release source for progress, so on a path that drops large packets its guest waited for ever.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** That source may leave one postcopy waiting until another has ended, and the destination could not tell that from a broken path. The other ways to lose a VM are in the old agent's own code.

**Fix.** Such a source answers fetches even while it waits for its turn. So when no page has come for a second, the destination asks for one that is missing, and pings no longer count as progress.
On a path that passes no page the guest is killed 20 s after the postcopy timeout, as with any source.

**Cost.** One fetch a second while an old source waits.

**Test.** `core/src/destination/machine/tests.rs`: the two `a_source_of_the_first_release_…` tests; `engine/tests/engine/old_peers.rs`: `an_old_source_that_sends_no_page_is_asked_for_those_that_are_missing`.
The simulator now demands that a move with such a peer ends too.

**Left open then. It needs a release that is no longer served.** With an old peer a VM can be lost when only some connections fail, and no new one can be made: `known_issue_k23_…`. No fix is possible in the new agent. The old one has no failover, resends lost answers only in a new session,
and as a destination kills by its own timeout. Forbidding postcopy does not work either: in an upgrade the old agent is the source, and decides on postcopy by itself, so the destination could only refuse the move,
and the old host could never be drained. Move VMs off such hosts with `--postcopy never` where the path is in doubt.

That stricter simulator found one more move that never ended (seed 950583965): a source in doubt sent the same frames in session after session, and each kept a loaded destination waiting. There they now count once:
`a_loaded_guest_does_not_wait_for_a_source_that_sends_the_same_frame_in_each_new_session`.

**Second reader.** A million runs found three more, in which the guest waited on a slow link until it was killed. Without failover a timeout closes its stream, so no late acknowledgement ever lengthened the timeout of 0.3 s,
and every replacement was closed in mid-frame. Now a replacement that times out raises it to 3 s, until the next acknowledgement. That is the cost too, where replacements are dead:
`without_failover_a_slow_link_does_not_lose_one_replacement_after_another`, and the seeds in `simulator/tests/seeds.rs`. A frame that takes over 3 s still never reaches such a peer. A second reader saw that test and the seeds fail without the change.

The next million runs showed one more (seed 1300343203). The urgent connection failed too, and ended each session before a replacement had been tried. Now a session that follows one whose last batches all timed out
gives its first batch 3 s. Only that one, or sixteen dead streams would outlast the search; so it costs 2.7 s a session at most: `without_failover_a_session_that_follows_…`, and that seed.
The simulator's old peer is today's code without failover; no old binary was run on such a link.

A second reader saw `without_failover_a_session_that_follows_…` fail without that change.
