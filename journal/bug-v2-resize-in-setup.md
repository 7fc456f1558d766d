# V2. A disk that was resized during set-up rejected the guest's writes

**Showed.** After `virsh blockresize` while the destination prepared, a SCSI disk kept its old size there.

**Found by** the reviewer of domains under a controller, in the review of 1d217ea.

**Cause.** The destination's QEMU reads the size as it starts. The source's job opens later, and its check for changes compared only XML, which holds no size.

**Fix.** The source notes each disk's images and size when it marks them (L6), and compares both once its job is open. A difference fails the move. The proxy and the fallback have their job before the destination prepares.

**Cost.** Two calls to libvirt for each disk. A source that has no such notes, since it has restarted or its controller is old, refuses the move.

**Test.** `libvirt/resized-while-preparing.sh` and `libvirt/unproven.sh restart` in `checks/findings`.

**Autostart** that was set in the same window was lost, and its link stayed on the source. The source now compares autostart and checkpoints too once its job is open, and a difference fails the move. `domains/autostart-in-setup.sh` shows it.

**Second reader.** The resize was read, not attacked. A source agent that restarts between the proof and its offer forgets the sizes, and so would miss a resize in that same set-up; a restart before the proof fails the move, since the marks go. Both now fail it.
Without the comparison, `resized-while-preparing.sh` moves the guest to a QEMU with the old size.
