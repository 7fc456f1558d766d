# A guest's own events outlive a move (SS4, SS5)

**Problem.** `virsh reboot` and then a drain left the VM off, 7 times of 7. A guest that panicked in precopy arrived as `paused (user)`, or by QEMU's stream as `running`, and was never restarted.

**Cause.** libvirt handles a panic, a watchdog's dump and the power-off of a reboot in threads that need the domain's job, and a move holds that job. They give up after 30 s, and the reboot's thread then kills QEMU.
Under the job libvirt calls every stop `paused (migration)`, which decant took for a `virsh suspend`. A pending reboot is only `<fakereboot/>` in the source's status file.

## Seeing the stop

| option | |
| --- | --- |
| Ask `query-status` in the pause | Too late for a precopy of over 30 s. And QEMU's stream replaces the status with `postmigrate`. |
| Poll it | The same hole, and in postcopy each poll can block the monitor. |
| **QEMU's events, through libvirt** | `GUEST_PANICKED`, `SHUTDOWN` and `WATCHDOG` come before the stop, and outlast the stream. The status is asked once at the start, and after a `STOP`. |

The watch belongs to the job, not to a step of the move. So it covers the set-up, precopy and the destination's job alike, and it ends the job by hanging up, whatever the rest of the move waits for.
One function, `guest_events::decide`, turns what it has seen into go on, give way or carry over.

We first thought that QEMU refuses `cont` for a guest that has panicked. It does not, so a cancelled Confirm would run the guest before libvirt had dumped it. Hence the hang-up, which resumes nothing.
A Perform that fails resumes the guest whatever we do. libvirt's handler then calls it `crashed` and resets it, and with no event of a resume it would stay `crashed`. `stop.rs` mends that.

## A reboot that is still pending

| option | |
| --- | --- |
| Refuse the move, or wait | A guest may ignore its power button for ever, and would block its host's drain. With a time limit, a slow shutdown is lost as before. |
| Set `on_poweroff` to `restart` on the destination | It would outlast the reboot, and turn a later `virsh shutdown` into one. |
| Call Reboot on the destination | It presses the button again. A guest that ignored it a month ago might reboot now, for a drain. |
| **Call Reboot in the pause, and clear the button's bit** | libvirt has its note, and the guest sees no press. |

The source reads the flag in the pause, since a reset or a guest agent's shutdown clears it under the job. It travels as a note in the guest's state.
A destination of 0.3.0 skips that note, so a guest that finishes its reboot there stays off, as before.

## What is left

**SS12.** The watch is a thread of the agent. While that is frozen, its job stays open, and libvirt's 30 s run. In precopy and the pause the move's guard, another process, ends the job in its place.
There is no guard in the set-up, nor on the destination. A dead agent's job ends with it, but for the destination's in postcopy, which libvirtd keeps. It is not kept for a guest that restarts at its power-off, since that QEMU would be killed.

**SS11** is [fixed](bug-ss11-shutdown-breaks-checkpoints.md).

**Tests.** `checks/findings/events/restarts.sh` and `stays-stopped.sh` hold a move at each step. `every_event_has_its_verdict` is the table.
