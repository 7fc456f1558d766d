# K20. The fallback still paused a guest whose disk has an I/O thread

**Showed.** Under emulation such a disk [hung after `stop` and `cont`](libvirt-in-the-lab.md#io-threads), with a bare QEMU too. The engine refused these domains, and so passed them to libvirt's own migration, which pauses them as well.

It hangs under KVM too. A guest with no OS read a virtio disk in a file without a break, and waited for each MSI-X interrupt, under a bare QEMU 10.0.2 on a busy machine:

| `stop` and `cont`, up to 3,000 times | emulated | under KVM |
| --- | --- | --- |
| With an I/O thread | Hung in 4 runs of 4, within 170 | Hung in 1 run of 8, at the 40th |
| The same, with 5 ms of delay after each wake-up that a thread sends | | Hung in 2 runs of 2, at the first and second |
| Without an I/O thread | Fine in 2 runs | No hang was seen |

**Cause.** Each time QEMU had completed the request, and the guest had no interrupt. By QEMU's source, the I/O thread puts the interrupt off until the end of its batch, and by then it has woken the main thread,
which finds no request left and closes the notifier. The delay widens just that gap.

**Fix.** A domain whose disk or disk controller has an I/O thread blocks the drain, with the reason, in dry runs too. The move cannot be made safe from outside: QEMU chooses the moment of the stop, and has no command that sends the interrupt again.

**Cost.** decant moves no such domain, and they are common under KVM. `virsh migrate` still does, and so does the proxy, whose caller has asked for libvirt's migration.

**Test.** `a_domain_whose_device_uses_an_io_thread_is_kept`.
