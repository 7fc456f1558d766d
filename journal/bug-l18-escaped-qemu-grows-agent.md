# L18. An escaped guest chose how much memory its agent took

**Showed.** `escaped-qemu-grows-agent.sh`: QEMU mapped a sparse memfd of 1 GiB called `/libc.so`, and the agent read all of it into locked memory.

**Found by** the reviewer of libvirt's domains, in the review of 1d217ea.

**Cause.** Injection searched the whole of the first mapping of that name. The source also copied ROMs and video memory of whatever size QEMU's monitor gave.

**Fix.** Injection reads at most 8 MiB. A domain whose small blocks come to over 320 MiB is refused, in the survey and again where they are tracked.

**Cost.** Such a domain, as one with two cards of 256 MiB, goes by libvirt.

**Test.** That script, and `l18_qemu_cannot_choose_how_much_the_agent_copies`.

**Second reader.** Ran the reproduction again: the agent took 25 MiB.
Without the limit on small blocks, its unit test fails.
