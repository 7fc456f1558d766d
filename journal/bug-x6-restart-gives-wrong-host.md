# X6. A restart of libvirtd after the commit gave Nova the wrong host

**Showed.** `wrong-host.py`: the call failed, the guest ran on the destination, and Nova recorded the source.

**Found by** the reviewer of the proxy, in the review of 1d217ea; also by the audit of known issues.

**Cause.** The proxy hung up on its caller when libvirtd did, though it was alive and the move went on.

**Fix.** When libvirtd goes, the proxy cancels the caller's moves. If it is too late for one, it keeps the connection: it answers keepalives and polls, fails other calls, sends Migrate's reply, waits for one more poll, and then closes.
A proxy that does not know a move passes an abort on to the agent, which refuses it after the commit.
The lab's test of a restart in postcopy expected the call to fail, and now expects it to succeed.

**Cost.** Until that move has ended, the caller's other calls on that connection fail, though libvirtd may be back.

**Test.** The `x6_` tests in `crates/proxy`, and `a_guest_outlives_the_proxy_and_either_agent_in_postcopy`.

**The proxy's own death** took its caller's connection with it. From a caller's first move on, the agent now holds a duplicate of its socket, and a file in which the proxy notes the open calls and moves.
If the proxy dies, the agent serves that caller as the proxy would without libvirtd. systemd's descriptor store would have needed a proxy that comes back, and systemd. A move that is left to libvirt is aborted and seen out in the same way, also if libvirtd dies.
That costs a thread in each process for such a caller, and a write to memory for each call and reply; and the agent then parses the calls of a caller that may migrate domains. `wrong-host.py proxy` and `dead-proxy.py` show it.

**Second reader.** A call that libvirtd had left unanswered hung until the close. If that was Nova's Suspend, its monitor could not poll, and would have recorded the source. Such calls now fail at once (`x6_a_call_that_libvirtd_left_unanswered_fails_at_once`).

**With the agent down too,** no process had the socket (`dead-proxy.py both`, which failed before). A child of the proxy's, `decant stand-by`, now holds it as well, and runs the same code as the agent.
A lock on the notes lets only one of them serve, and an agent too old to take that lock is not given the socket (`child` shows the agent's turn). That costs a process for each caller that has migrated, and `KillMode=process` in the proxy's unit.

**Still open.** If all three are down, the caller's connection ends (`dead-proxy.py all`). No fix can be complete: a connection lasts only while some process holds its other end, and libvirt's client fails every open call when it ends.
Stock libvirtd loses its caller by one death.
A death in the microseconds in which a message is half read also shows.

**Second reader, of the takeover.** Ran `dead-proxy.py`, `wrong-host.py`, the lab's tests and both soaks. Once it has Perform's reply, a caller that is not peer to peer does outlive the proxy: its Confirm fails, which libvirt only logs, and the escort ends the source's copy (`escorted.py direct`).
Only read: the agent takes sockets from root alone, and holds four descriptors for each caller that libvirtd has let migrate. A frame is one write, so only a caller that has stopped reading can be left with half of one. After half a call the agent reads nonsense, with no libvirtd to pass it to.
`wrong-host.py` and the lab's postcopy test are stricter than they were.

**Second reader, of a lost reply to Perform.** A caller that is not peer to peer cancels its Finish if Perform fails. If the proxy died as libvirt's postcopy began, that ended the guest (`proxy/escorted.py unanswered`, which failed before).
The agent now stands by for such a caller too. It aborts a precopy and says so (`early`). In postcopy it answers with success, and with a cookie of its own that has the domain's definition, which is all that Finish needs.
That cookie lacks the job's statistics and Open vSwitch's port data. An agent that was restarted during the move has none, so the destination then takes the running configuration for the definition.

**libvirtd's death as its own postcopy begins** ended the guest in the same way (`escorted.py libvirtd`, which failed before): the proxy hung up on such a caller, as libvirtd itself would. It now has the agent answer that Perform too.
That costs a caller that allows postcopy a wait, with no limit, until libvirtd is back, also for a move that turns out to have been in precopy (`libvirtd-early`). The agent's log says why.

**Second reader, of that cookie.** Finish needed more. Without `<nbd/>` the destination never stopped the server through which disks had been copied, so whoever reached its port could write to the running guest's disk
(`proxy/left-behind.py copied`, which failed before). The cookie now always has it, also from a restarted agent; with no such server libvirt only logs a warning.
Stock libvirt 11.3 does not take `--xml` for the definition, and neither does the cookie. `escorted.py unanswered` fails if the cookie has no definition.

**Second reader, of the stand-by and of libvirtd's death.** `dead-proxy.py` failed once in 14 runs, where libvirtd dies in its own move. A poll that libvirtd had yet to answer then got an error, at which Nova records the source. With libvirtd frozen first, that happened at the first try.
The job that the proxy adopts now answers that poll (`x6_a_poll_of_libvirts_own_move_…`). `both`, `child` and the two new cases of `escorted.py` passed every time.

**Second reader, of the child and of that wait.** Three faults, each now with an `x6_` test that failed before.
Whoever took the proxy's place did not keep up the notes. If it died too, the other repeated a reply, the caller hung up, and Nova recorded the source (`dead-proxy.py twice`).
With the agent down, nobody heard the child's cancel, so a precopy that libvirt made went on, while its caller could neither abort it nor get an answer. The cancel now goes to each agent that is reached.
And a caller that is not peer to peer waited for a dead libvirtd though it allowed no postcopy, so that nothing could have committed. It loses its connection again.
Also run: the child holds no other socket, passes on no call, ends with its caller, and does not hinder a new proxy. Only read: the unit, an earlier agent, and a child that cannot start.

**Second reader, of that poll.** If libvirtd died after its reply, while the agent was still judging that, the proxy hung up, and the caller heard of a failure though the guest had moved. That was seen with the agent frozen.
The move is now adopted until the agent has spoken (`x6_a_caller_hears_of_libvirts_own_move_…`).
And whoever adopted a move was told of a failure if libvirt had replied with success and the escort could not finish within 40 s, as while libvirtd is down. That success now stands (`x6_libvirts_success_stands_…`).

**Second reader, of those two mends.** Found no fault in them. `x6_libvirts_success_stands_…` fails without its mend. The proxy's `x6_` tests passed 96 times, eight at a time on two cores, and `dead-proxy.py twice` once.
A restarted agent still knows the engine's latest moves: with it and the proxy killed between Migrate's reply and the last poll, Nova records the destination (`last-poll.py engine agent proxy`).

**Between a success and the last poll.** The proxy forgot libvirt's own move once it had passed on the reply, though Nova goes by its next poll. If the proxy or libvirtd died before that, Nova recorded the source.
The same held for an engine's move that fitted between two polls. The proxy now knows which domains a caller is polling, and keeps such a move as a *spare* job, which is in the notes too.
While libvirtd lives, its answer is passed on and the spare is dropped, so the spare cannot be taken for a later move.
That costs a caller that polled, and then stopped, up to 30 s of failed calls at libvirtd's next restart. The notes gain the optional field `completed`.
`last-poll.py libvirt proxy` and `libvirt libvirtd` failed before, as did the two `x6_libvirtd_dies_…` tests. A caller that has never polled the domain is not kept.

**A success that nobody had heard of.** An escort's record went before its answer did, so after the agent's death the next one said that the move had failed. The agent now first notes the move in `state_dir/escorted`, which has the last 1,024.
And with libvirt's reply lost, the agent reported a failure if the destination's libvirtd did not answer, or no longer had the guest. It now goes by libvirt's log of the domain, if that says that this migration ended the source's copy.
`unheard-success.py forgotten` and `unreachable` failed before.

**Second reader, of the spare and the list.** A spare that its caller never polled answered for the domain's next move, as a success, if libvirtd died over that move's probe. A new Perform call now drops it (`x6_a_success_that_was_never_polled_…`, which failed before).
The three scripts failed with b335acc, and passed nine times, side by side. With the proxy and the destination's libvirtd killed, and an earlier move's `reason=migrated` in the log, an aborted move and a destroyed guest were both reported as failures.
An agent starts with a damaged `escorted`, and so does that of b335acc. Only read: a `Conclude` that is answered from that list.

**An escaped guest.** QEMU writes to the domain's log too. With a forged line there, a destroyed guest and a dead proxy, the caller heard of a success (`unheard-success.py forged`).
That harms only that guest, which Nova takes for moved in any case if it ends in libvirt's own move. Nothing else says why a transient domain has ended, and without the log a real success is reported as a failure.
But QEMU can only add to the log, and libvirt adds its own line once QEMU is dead. So the log now vouches for a success only if libvirt shows the domain as ended, every end since the move began is a migration's, and the log has been neither rotated nor flooded since.
That costs an optional field in the escort's record, `log_birth`. And a real success is reported as a failure if its reply is lost, the destination cannot confirm it, and the domain has also been started and stopped on the source since: a guest can forge just that log.
Only the caller's answer goes by this. What decides a copy's fate still takes the first end, since doubt there could cost an honest guest. `x6_libvirts_own_line_refutes_…` and that script failed before.

**No answer goes by the log any more.** It was left open if libvirt's own line never reaches the log, as when its disk is full (`known_issue_x6_…`). With `stdio_handler = "file"` QEMU has the file itself, and can bring that about.
The log is then the very same as after a success, so no reading of it can do better.

**A tester** of the fix also killed libvirtd along with the forging guest, and the caller heard of no success. Real successes with a lost reply were still reported (`forgotten`, `unreachable`). A rotation of the log was only read.

**Second reader, of dropping the spare.** Saw its test fail without that. By reading, a spare is made only once its move has completed, so no move under way is forgotten.

**A limit.** A connection ends with the last process that has its socket, and Nova records the source when its connection ends. Three processes have it: the proxy, its stand-by and the agent (`proxy/dead-proxy.py all`).
A fourth, or systemd's store of descriptors, would only add one more that can die, and the loss of the source's host after the last page ends them all. No server can answer a caller that it has no connection to, and Nova does not ask again.
