# FL7. A domain that `virsh` moves to a silent host is not listed

**Found by** the tester of the fleet. A leader that had not watched it go listed it as `unknown`.

**Cause,** by reading. `deregister_shut_off` drops the entry, and does not ask whether a host in service is silent.

**Still open.** `libvirt/domain-leaves-for-a-silent-host.sh` is expected to fail.
