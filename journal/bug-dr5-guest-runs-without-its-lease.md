# DR5. A guest ran without its lease, and a third host started it

**Found by** an outside review of the design.

**Showed.** The source's libvirtd died in the pause. The guest ran on, and `virsh start` on another host got its lease.

**Cause.** libvirt gives the leases up as it suspends a guest. With libvirtd dead, decant resumed the guest by QEMU's monitor.

**Fix.** On a host with a `lock_manager`, the guest waits for libvirtd: promise 6 beats promise 3.

**Cost.** That wait. It applies to every domain of such a host, since virtlockd may lease disks that the XML does not mark.

**Test.** `owner/lease.sh`, and the simulator's promise `Leased`.

**Still open.** If QEMU's own stream fails in its pause, QEMU resumes the guest by itself, without the leases. decant takes them again at once, or when its agent and libvirtd are back. No command keeps QEMU from that resume. `owner/lease-in-a-stream.sh` is expected to fail.

| considered, by QEMU's and libvirt's sources | verdict |
| --- | --- |
| `pause-before-switchover`, and a `stop` there | QEMU has noted by then that the guest ran. |
| A downtime limit of 0, and a suspend of decant's own | QEMU still stops a guest that has no dirty page left. |
| The agent takes each lease as libvirt gives it up | Two cannot hold it at once, so there is a gap, and the agent is what dies. |
| Refuse QEMU's stream on a host with a `lock_manager` | It is sound, but such a host could never be drained of a domain that the engine cannot carry, nor at all with `migrate_tls_force`. |
