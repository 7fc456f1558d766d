# K54. A script gave an order before the controller had heard a restarted agent

**Showed.** `failed-move-leaves-a-disk.sh kill` failed once in CI: its second move was refused with "host `b` does not answer".

**Found by** a run of `make test`.

**Cause.** The script's own. The controller dials a silent agent with a backoff of up to a second. The script waited for b's files and for the move's end, which a reports, and so for nothing that the controller had from b.
The refusal is right: it harms nothing, and its exit code says to try again. With the controller's route to b taken away for 8 s, the script failed in the same words.

**Fix.** About 260 cases restart an agent, so the rigs wait, and not each script. Their `decant` is now `lib/operator`. Before an order it waits until each restarted agent has a connection, and then until the controller calls its host reachable.

| option | verdict |
| --- | --- |
| Wait in `start_agent` | Many scripts strike while an agent starts, or start one behind a cut link. |
| Repeat a refused order | It would hide a refusal of a host that has been heard, and a drain's refusal has other words. |
| Wait for `reachable` alone | That may still speak of the last agent. |
| Have the controller dial at an order | It would still refuse while the agent starts. |

The hosts of `hosts.sh` also keep their MAC addresses over a reboot now, and so does their bridge. A neighbour's stale entry had delayed the dial, unless the script flushed it.

**It showed a second race.** `lost-keys.sh` waited for a `held` copy, and discarded it. But the list shows that copy only once the controller has heard b, and the controller then discards it by itself, 0.3 s later.
The script had to get both of its commands into that time. It now waits for the controller's discard, which is the same request to the agent, and asserts what it did.

**Cost.** A shell starts before each command of a script. In one run of those 260 cases, 47 orders looked for an agent, and three had to wait.

**Test.** `libvirt/late-redial.sh` keeps the dial from b until the order has waited or ended. It failed with the old rig.
