# L38: the resume blocker froze a guest whose stream failed in the pause

**Found by** the independent check, in the domains' soak under libvirt 12.8 and QEMU 11.1, at 4c6f21f6 (seed 115286). A move by QEMU's stream was cancelled in its pause.
The guest never ran again, and each `cont` said "Migration is not finalized yet". That breaks promise 3.

## Cause

QEMU makes its block nodes inactive as the pause begins. If the migration then fails, QEMU activates them again by itself, and [the blocker](resume-blocker.md) refuses.
QEMU 10.0 runs the guest all the same. QEMU 11.1 leaves it in the state `finish-migrate`, which no `cont` ends, even once the blocker is lowered.
Any failure in the pause does it: `libvirt/destination-dies-in-stream.sh pause` kills the destination's QEMU there, and showed it at the first try. Every earlier test of that pause ran QEMU 10.0.

## The fix

A QEMU after 10.0 gets its blocker just after Perform, as a node that is inactive from the start. Its state must then still be `postmigrate`.
The commit comes later, under the same job, so a resume by libvirt before the blocker is up is a guest that stays. The engine does not use QEMU's migration, and is not affected.

`libvirt/blocker-after-stream.sh` shows that such a blocker holds after the commit, though the source's agent and libvirtd die.
The model of libvirt's calls (`domain/src/steps/model.rs`) has both orders, and finds this bug if a newer QEMU is given the earlier one. The table of kills runs the stream under QEMU 7.2, 10.0 and 11.

## Calls that the proxy passes on

There libvirt makes every step itself, so there is no moment after the stream at which to raise the blocker. It is still raised first, and the guest froze, with 39a7c91 too.

| option | verdict |
| --- | --- |
| Raise it when libvirt's event says that the guest is sent | A dead or slow agent would let a second copy run. |
| Migrate the stuck guest into a file or a pipe | It works, as tried once by hand. But it reads all the RAM, and by QEMU's source a failure of that migration before its pause aborts QEMU. |
| `stop`, `system_reset`, `savevm`, a dump | By the source, none leaves `finish-migrate`. |
| **The debugger's `continue`** | It calls `vm_start`, the very call that QEMU has skipped, and takes a few monitor commands at any size. |

The agent lowers the blocker, activates the disks, and gives QEMU's GDB stub a file with that one packet (`workarounds/stuck_migration.rs`). No socket is opened, and the stub is turned off again.
A paused guest gets an interrupt in the same read, so none of its vCPUs runs; libvirt then no longer knows why it is paused.
It costs time that stock libvirt does not: while the source's agent is down, such a guest waits for it. `proxy/fails-in-the-pause.sh` has each case. AppArmor and SELinux were not run with it.
