# RD4. An agent that was killed in Prepare left a tmpfs mounted

**Found by** the tester who checked a record of requests against the promises.

**Showed.** Each such kill left an empty tmpfs and a link on the destination, until that domain next arrived.

**Cause.** Only the agent that had made them removed them.

**Fix.** An agent removes all that it finds as it starts. No QEMU needs one by then, since libvirt ends a waiting QEMU whose agent has died.

**Test.** `libvirt/tmpfs-after-prepare.sh`, which failed before.
