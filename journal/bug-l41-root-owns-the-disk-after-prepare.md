# L41: root owns a running guest's disk after its destination's libvirtd died in Prepare

**Found by** the domains' soak under libvirt 9.0, at f8ccf291 (seed 720307), once.

The destination's libvirtd was killed in Prepare, after it had started QEMU. Its successor ended that QEMU 0.3 s later, and from then on root owned the shared image. The move was `stayed`, and the guest ran on with the image open.

The cause is read from the logs and the code. libvirt gives a domain's disks to root as it ends its QEMU, and libvirt 9.0 cannot be told that the soak's storage is shared.
The agent gives such disks back, but it noted their owners only after Prepare had returned.

**Fix.** It notes them before, in `/run`, and its survey gives the disks back once libvirt has ended that QEMU, however much later.

**Test.** `a_disk_keeps_its_owner_if_the_destinations_libvirtd_dies_in_prepare`.

**Again, by a power cut** (the same soak, seed 4402). The source died between its Confirm, at which libvirt 9.0 gave the image to root, and its agent's giving it back.
No repair by the host whose QEMU ended can cover that. So the host whose QEMU lives now checks the owners too, ever more rarely, for as long as it lives (`KeptOwners`).

**A third time, and it lost a VM.** The independent checker saw it in `make libvirt-soak`, in 2 of 6 runs under load. The source's QEMU was killed after the commit, and root got the image. QEMU 11 opens it anew to resume, and could not.
The survey's check came 0.5 s after the destination had given the guest back to its dead source. So a resume that fails now puts the owners back itself, on either host: `a_guest_resumes_though_root_got_its_disk_after_the_commit`.
With a second fault it can still happen: [L46](bug-l46-given-back-to-a-dead-source.md).

Stock libvirt probably does the same. No control was run, and nor was NFS.
