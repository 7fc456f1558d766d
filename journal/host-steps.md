# Hosts that patch themselves

## The problem

A trial of 4f8810de as a new operator found that a kernel patch took nine pages and a dozen edited files. The controller held root's key to every host, in a daemon that listens to the network.
A hook that failed said only "exit status: 1". Nothing said who still ran the old kernel, and a rollout that changed no kernel said "3 of 3 patched". There was no kexec, which a fleet needs to be done within the hour.
And a hook can never run exactly once ([M2](bug-m2-orphaned-hook.md)): its record is on another machine than its effect.

## Where the patch runs

| option | |
| --- | --- |
| The controller's hook, with a forced command in `authorized_keys` | Narrows the key. M2 stays, and so does the 90 s for which a host is kept closed after a hook that waited for its reboot. |
| The host reboots itself when it sees the start lock | Worked on 2 of 2 hosts. But the lock is no grant: an `uncordon` between the look and the reboot sends VMs into it. |
| **The agent runs steps that its own file names** | Chosen. The record is on the machine that the step changes, and a reboot ends every step, so nothing has to settle. |

An order names its boot, and has an ID that the host writes to its disk before it begins. The controller only repeats the order until the report shows it. That needs none of the hook's withdrawals, couriers or posts in etcd.
The agent looks again whether it is empty, after it has closed itself. It reports that it may reboot until a `confirm` has succeeded, so a store that is lost cannot open it.

The state machine's test loses the leader, with all that it had not saved, after each of 30 ticks of six courses. Another puts the store back from each tick to each later one.
**That one found a bug that had been landed:** an old order whose run the host had left behind looked like one that a crash had cut off, and the host got kexec and a full boot twice. The kind of the host's latest step now tells the two apart.
A second was found by reading: each repeat of `confirm` had a new ID, so on a host that needs over 2 s to start one, each would have replaced the last.

## The way back

| question | tried or weighed | chosen |
| --- | --- | --- |
| How GRUB keeps the old kernel | `GRUB_DEFAULT=saved` outlasts the rollout, and would silently hold back every later kernel. `grub-reboot OLD` covers one reset, and cannot try the new kernel once. | A default that lapses when a kernel is installed that it does not list. |
| When the new one becomes the default | At the checks: a kernel that crashes under guests is then booted again. At the rollout's end: that needs stored orders for hosts that are silent then. | After an hour, or at a clean shutdown, by a unit on the host. A crash ends that unit. |
| A watchdog that outlasts kexec | `stop_on_reboot=0` in `modprobe.d` holds only from the next boot, so not for the first patch. | The step loads the module again. It is turned off at `confirm`, since a reset would then kill guests. |
| A kernel with no network | `shutdown -r +5` bars the checks. | A unit that starts before the file systems are all there. It and `confirm` each take one file away, and only one can. |
| Domains with autostart | They would start on trial, and die in the fall-back. | The same unit sets the start lock before libvirt starts. |
| A kernel that hangs in the full boot too | `hung_task_panic` and its kin would catch some, and must be off again before any guest comes. | Not built. That host needs a power cycle, which boots the old kernel. One run met this by accident, and stayed hung. |
| A host whose install fails | Cordon it, as after a hook. A misspelt release would then close a tenth of the fleet. | It stays in service, if only a kernel was being installed. |
| A host that has no steps | Skip it. It would count as done, and be filled with VMs that stay exposed. | The rollout is refused, and names it. |
| A host back on the same kernel | A stage of its own would break programs that wait for `patched`. | The stage stays. The text, the page and the host's condition no longer call it patched. |

The event hook gets all waiting events in one run, since a process for each would be some hundreds a second in a big rollout.

## What the emulated machines showed

`make kexec`: Debian 13, GRUB, 6.12.117 to 7.3.11, one emulated processor each, on a machine with a load of 50 to 120 on 32 cores. So no time here means anything, and kexec's gain is not measured.

| case | |
| --- | --- |
| `panic` | Passed. Both tries ended in the old kernel. That host then took the other's guest, and the other was patched by kexec. |
| `hang` | Passed. The watchdog reset the first kexec that this host ever made, and a full boot patched it. |
| `no-network` | Passed, in 32 minutes. Both tries came up with no network, and ended in the old kernel. That host then took the other's guest. In an earlier run, with a shorter trial, the kexec never got as far as the fault. |
| `deaths` | Passed, in 20 minutes. A misspelt kernel drained and closed nothing. A step outlived its agent's whole unit and the controller, and ran once. An earlier run ended at a status that timed out, which the case now asks for again. |
| `crash-under-guests` | Passed. Of six guests, the one on the canary was lost, and is in the report. That host came back on the old kernel, and the rollout paused. |
| `readme` | **Has never passed.** The README's commands enrolled three hosts, and the canary was drained and patched by kexec. At a load of 60 to 100, the agents of its two hosts with the most to do kept falling silent, from the install on. The canary's did so in its trial, which failed it and paused the rollout. We put that down to their one emulated processor, and have had no idle machine to show it. |

**Wrong on the way.**

- The first pin quoted its list of kernels for bash, and GRUB reads that file with dash. The step's own look at the new menu caught it, and the host was neither drained nor closed. The stand-in for `update-grub` now uses `sh` too.
- The page said "2 VMs" of a fleet with one, in mid-move. Only a screenshot showed that.
- Each guest checked 64 pages at every timer interrupt, which under two emulators is its host's whole processor. Agents fell silent, and the drain of one guest took over ten minutes. The guests now check two.
- The cases shortened the trial to 3 minutes, to save time. At a load of 100 a kernel did not reach its network driver in that, and the watchdog took it back, rightly. They now have the default.
