# H18. An orderly stop in libvirt's own precopy left the guest paused

**Showed.** An agent got `SIGTERM` in the fallback's precopy, and exited 10 s later. If it was the destination's, and the package was removed or rolled back, the guest arrived paused and stayed so.
If it was the source's and the move failed, the bar stayed up, so the guest could never be resumed from its next pause. Moves that the proxy leaves to libvirt had both faults.

**Found by** a tester of upgrades and operations.

**Cause.** [The stop](bug-h6-stop-kills-postcopy.md) did not wait for that precopy, from the time when libvirt resumed the guest by itself.

**Fix.** A stopping source has libvirt abort, and waits until the domain is as it was. It consents to no more of the proxy's moves.
A stopping destination waits for the move to end, and under the proxy for 30 s more, in which the source has a paused arrival resumed. Neither waits long for a precopy whose libvirtd is away.

Killing the waiting QEMU would be quicker. But Finish can succeed between the look and the kill, and libvirt then ends the source's QEMU too.

**Cost.** A destination's stop, and so its upgrade, lasts as long as the precopy; cancel the move to shorten it. Restarting a source's agent now fails libvirt's migrations, as it does the engine's.

**Not covered.** Under the proxy, a destination does not wait if it is stopped before it has seen the domain, or between Finish and the source's request. The guest then waits for an agent, as if that had died.
`proxy/growing-image.py unseen` shows the first, and is expected to fail. The second is known only by reading.

**Test.** `checks/findings/libvirt/stopped-in-the-fallback.sh`, `proxy/stopped-escort.py` and `proxy/growing-image.py stopped`.

**A tester** of the fix stopped agents around the handover some 180 times, and found one running copy each time. Every stop ended, also with libvirtd killed or frozen or the other host lost; the longest took 114 s. The script asserts what the finder's did.
But without `--p2p`, a stopping source exited between Perform and Finish, since it took Perform's reply for the end. If Finish then failed, the guest stayed paused behind the bar.
It now waits for that move's end too, but only for the first 40 s of the stop, since the caller may never go on. A Finish that fails later than that still leaves the guest paused (`stopped-before-confirm.py late`, which is expected to fail).
The tests are `h18_…` in `crates/agent/src/domains/fallback/escort.rs`, and `checks/findings/proxy/stopped-before-confirm.py`.

**A tester** of the fix stopped the source between Perform and Finish. The agent ended within a second of a Finish that succeeded, and after 30 s, with the guest running again, if the caller never went on. `stopped-before-confirm.py` passed 4 times under load.

**Closed** by [one move](one-move.md): without both agents there is no commit, and the guest stays on its source.
