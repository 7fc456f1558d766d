# LK1. After a mirror had failed in the pause, QEMU 7.2 could start no other

**Found by** [the soak of seeds](seeds-soak.md): "Need a root block node", in each move after one that had lost its link just before the pause.

**Cause.** As QEMU stops a guest it flushes each disk, and holds a reference to the disk's top node meanwhile. If a job ends in that flush, the top node changes, and QEMU before 9.0 drops the wrong reference (`bdrv_next`).
The mirror's filter then stays above the disk until that QEMU exits. The window is not small: the pause first waits for the mirror's requests, they fail, and the job ends at the next chance, which is that flush.

**Wrong guess.** That it took LUKS, which both of the soak's cases had. A plain qcow2 disk showed it in three runs of three.

**Fix.** On those QEMUs a job that meets an error stops, and ends only when the agent aborts it. The machine and its model check have that state, `Halted`.
`auto-finalize: false` would not do, since a job that fails is finalized at once. The move's error then names only a full disk or an I/O error.

**Test.** `files/mirror-fails-in-pause.py`. The soak now counts a filter that stays as a leak.
