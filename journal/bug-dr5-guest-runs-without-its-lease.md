# DR5. A guest ran without its lease, and a third host started it

**Found by** an outside review of the design.

**Showed.** The source's libvirtd died in the pause. The guest ran on, and `virsh start` on another host got its lease.

**Cause.** libvirt gives the leases up as it suspends a guest. With libvirtd dead, decant resumed the guest by QEMU's monitor.

**Fix.** On a host with a `lock_manager`, the guest waits for libvirtd: promise 6 beats promise 3.

**Cost.** That wait. It applies to every domain of such a host, since virtlockd may lease disks that the XML does not mark.

**Test.** `owner/lease.sh`, and the simulator's promise `Leased`.

**Still open.** If QEMU's own stream fails in its pause, QEMU resumes the guest by itself, without the leases. decant takes them again at once, or when its agent and libvirtd are back. No command keeps QEMU from that resume.
