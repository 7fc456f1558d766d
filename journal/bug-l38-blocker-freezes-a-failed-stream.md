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
The model of libvirt's calls still has only the earlier order, and the table of kills runs only QEMU 10.0.

## What is left

In a call that the proxy passes on, libvirt makes every step itself, so there is no moment after the stream at which to raise the blocker. It is still raised first, and the guest still freezes.
`proxy/fails-in-the-pause.sh` shows it, with 39a7c91 too. With `virsh` alone the guest runs on, so the harm is decant's.

The guest can be had back by hand, as was tried once. With `virsh qemu-monitor-command`, remove the blocker by `blockdev-del '{"node-name":"decant-bar-2"}'`, and then run
`migrate '{"uri":"file:PATH"}'` to a file that QEMU may write. That takes QEMU out of `finish-migrate`, and the agent resumes the guest. The file holds the guest's RAM, so delete it.
A fix could do the same into a pipe.
