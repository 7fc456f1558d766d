# R7-PG1. Once virtio-mem added a slot in precopy, a backend's writes were missed

**Found by** an outside test of pages. A guest with `dynamicMemslots='yes'` plugged memory in precopy while it read from a vhost-user disk or virtiofs. The move completed, with stale pages anywhere in RAM. The sample of 1,024 pages rarely found them.

**Cause.** A new top slot makes QEMU replace the backends' log with a larger one. `vhost_log_put` takes the device off the list of those whose log is read, and the resize does not put it back.
QEMU's own migration never gets there, since virtio-mem refuses the guest's requests while it runs. [We had thought](big-vm-kinds.md) that the engine need not.

| option | why not, or why |
| --- | --- |
| Watch for the log's memfd being replaced, and fail the move | It infers safety from no sign. vhost-net's log is in the heap, and virtiofsd may not log a region that it gets after the log, even with no resize. |
| Have the library make virtio-mem refuse plugs | The device asks whether QEMU's own migration runs, and the library must not claim that. |
| **Never use the log with dynamic slots** | One rule, from the XML. With fixed slots a plug changes no map. |

**Fix.** `check_memory` in `carrier/qemu_log/` bars the log. So QEMU's stream carries such a domain if it has a backend or nested guests, and page tables track any other.
Vetting has the same rule for backends, so `vm check` tells it, and a new destination refuses the engine from an older source.

**Cost.** Those domains lose the engine's compression and pace.

**Test.** `backends/requests.sh slots`, and `the_log_takes_virtio_mem_only_with_fixed_slots_in_shared_files`.
