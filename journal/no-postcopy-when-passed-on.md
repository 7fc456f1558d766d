# No postcopy in a call that is passed on

No call is passed on any more: see [one way to move](one-way.md).

**The problem.** Five bugs had one cause: libvirt's own postcopy, which no agent can steer. They are [RD1](bugs-of-deleted-code.md#libvirts-own-postcopy), [RQ6](bugs-of-deleted-code.md#libvirts-own-postcopy),
[RQ7](bugs-of-deleted-code.md#libvirts-own-postcopy), [RQ8](bugs-of-deleted-code.md#libvirts-own-postcopy) and [LA1](bugs-of-deleted-code.md#libvirts-own-postcopy).
The source's copy cannot run again once QEMU has switched, whether or not the destination ever runs the guest. And libvirt's states do not say whether a page is missing.

| option | what came of it |
| --- | --- |
| Mend each case | Tried for three. RQ7's fix left LA1, RQ6's left a QEMU that could not move, and RQ8's failed in 6 runs of 6. |
| Refuse a call that has `--postcopy` | Not built. Nova sets that flag on every call if it permits postcopy, so some servers could never move. |
| Drop the flag, and refuse the switch | Not built. Nova's `force_complete` would then fail, and a busy guest never arrive. |
| Keep the flag, and catch the switch in the proxy | Not built. `virsh migrate-postcopy` on libvirtd's own socket would still enter postcopy. |
| **Drop the flag, and answer the switch by lifting the downtime limit** | Chosen. [QEMU's stream](bugs-of-deleted-code.md#what-the-agent-could-not-know) does the same, so the proxy had the code. |

The flag is dropped from Perform only. A caller without `--p2p` has had the destination prepare for postcopy by then, and that QEMU takes a plain precopy too (run under QEMU 10.0 and 11.1).
A request that comes before libvirt has saved the job's parameters would outlive the job, as in [RE8](bug-re8-downtime-outlives-move.md), so a guest that stays gets its own limit back.

**Cost.** A forced guest is paused for its dirty memory over the link's rate, where it had a brownout of about that length. Calls that are live and peer to peer are mostly served by the engine, which keeps its postcopy.
Whoever wants libvirt's has libvirtd's own socket, with none of decant's checks.

**What the change broke,** as a tester of it found:

| bug | showed | end |
| --- | --- | --- |
| CA1 | A second call for the domain, which was refused, displaced the proxy's note of the first. That could then not be forced. | Fixed: such notes are kept apart (`a_request_for_postcopy_lifts_the_downtime_limit_until_libvirts_own_move_ends`). If its caller or its proxy has gone, only `virsh migrate-setmaxdowntime` forces a move. |
| CA2 | QEMU answers nothing in its pause. In one of over 30 s, Nova's poll timed out behind the agent's, and Nova recorded an error for a guest that moved. | Fixed: the proxy answers that the job goes on (`a_poll_that_times_out_in_libvirts_own_move_is_told_that_it_goes_on`). |
| CA3 | If the destination is lost in the pause and stays off, QEMU waits in its write, and takes no abort. Any pause could meet this, but a forced one is long. | [Fixed](bugs-of-deleted-code.md#hangs-in-libvirt-and-qemu). |

**What stays.** An upgrade does not restart the proxy, so an agent can meet a proxy of 0.2.0, which keeps the flag. A passage therefore still knows postcopy, and its tests run with that proxy. Until its restart it has the five bugs' open parts.

**Test.** `checks/findings/proxy/no-postcopy.py`.
