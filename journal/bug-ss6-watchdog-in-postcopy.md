# SS6: a watchdog ended a guest that waited for a page

**Problem.** A guest fed a watchdog of 30 s. In postcopy the link was cut for 40 s, of the 10 minutes allowed, and the watchdog powered the guest off, 4 times of 4.

**Cause.** QEMU's timers run on while a vCPU waits for a page.

| option | |
| --- | --- |
| Stop the guest while its postcopy stalls, which stops QEMU's clock | It needs a live agent on the destination, whose death is one of the stalls. QEMU's `stop` also blocks until the page comes, and libvirt gives up the leases. Not run. |
| Action `none` until the last page | A watchdog expires only once, so a guest that hangs meanwhile would never get its action. |
| Action `pause` | The run state would remember the expiry, but the guest would need the agent to run again. |
| **Action `debug`** | The guest runs on, and the domain's log remembers the expiry for any later agent. |

The action is set before the resume. It is given back from the domain's XML where the destination's job is ended, which any agent repeats until it succeeds.

**An expiry that was held back.** The agent samples whether any thread sleeps on the guest's userfaultfd.
- If the guest has waited under 0.5 s in all, it really hangs. The agent gives QEMU the command that stands for the action, at once.
- Otherwise nothing tells a hung guest from a starved one. The agent starts the timer again by its I/O port, so a hung guest gets the action one period after the last page. An `ib700` then has its longest period, 30 s.
  A timer that has not expired is left alone: q35 has an `itco` that most guests never feed.

**Still open (WD1).** An `i6300esb` resets itself as it expires, whatever the action, and no longer heeds the guest's feeding. Its periods are in memory-mapped registers, which QEMU's monitor cannot write.
So after such a stall the guest lives, but has no watchdog until it starts the device again. The agent logs that.

**A wrong guess.** The test's first `itco` never fired: the chipset starts with `NO_REBOOT` set. On the machine `pc` its `i6300esb` outlived a cut of 9 s on the unfixed programs; we did not find out why, and it runs on q35.

**Tests.** `checks/findings/events/watchdog.sh`.
