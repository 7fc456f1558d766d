# FR7. A move's set-up grew with the square of its disks

**Showed.** A domain with 200 small disks on shared storage took 80 s to move, and 3 s by virsh.

**Cause.** The source asked libvirt for each disk's size, three times over, and each such call has QEMU describe all the disks.

**Fix.** [The one set-up](one-set-up.md) asks for no shared disk's size, which took that domain's drain to 5 s against virsh's 2, in one run of a debug build. The disks that are copied still had one call each, and now share one `query-block`.

With 100 local disks, Prepare failed with "Unable to decode message payload", again and again: a call of libvirt's takes 64 parameters, and each copied disk is one. More than 61 are now refused at once, in a dry run too.

**Test.** `disks::a_domain_moves_with_61_local_disks_and_is_refused_at_once_with_more`. No test times it.
