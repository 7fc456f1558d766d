# K20. The fallback still paused a guest whose disk has an I/O thread

**Showed.** Under emulation such a disk [hung after `stop` and `cont`](libvirt-in-the-lab.md#io-threads), with a bare QEMU too. The engine refused these domains, and so passed them to libvirt's own migration, which pauses them as well.

It hangs under KVM too. A guest with no OS read a virtio disk in a file without a break, and waited for each MSI-X interrupt, under a bare QEMU 10.0.2 on a busy machine:

| `stop` and `cont`, up to 3,000 times | emulated | under KVM |
| --- | --- | --- |
| With an I/O thread | Hung in 4 runs of 4, within 170 | Hung in 1 run of 8, at the 40th |
| The same, with 5 ms of delay after each wake-up that a thread sends | | Hung in 2 runs of 2, at the first and second |
| Without an I/O thread | Fine in 2 runs | No hang was seen |

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** Each time QEMU had completed the request, and the guest had no interrupt. By QEMU's source, the I/O thread puts the interrupt off until the end of its batch, and by then it has woken the main thread,
which finds no request left and closes the notifier. The delay widens just that gap.

It is QEMU's fault, in 10.0 and 11.1: `virsh suspend` and `virsh migrate` meet it too, and one plain `iothread` is enough.

**Fix.** QEMU chooses the moment of the stop, and has no command that sends the interrupt again. But the interrupt is a write to an eventfd, which the agent can copy with `pidfd_getfd`.
So once such a guest runs again, on either host, its agent signals each of QEMU's eventfds (`vmm/src/libvirt/interrupts.rs`). That is part of the move's last step, which a later agent repeats.
The proxy may leave a move to libvirt altogether, so on its hosts the survey does that in each scan for 10 s after any of libvirt's events.
Once is too few: QEMU sends its event before it has made the new eventfds.
VFIO's eventfds must not be signalled. So a domain that has both still blocks the drain, in dry runs too, as it does where `pidfd_getfd` is forbidden. The reason names the ways out.

**Cost.** One needless interrupt on each virtio queue. A disk that has lost its interrupt waits for the agent. An agent of an earlier release wakes none.

**Test.** `checks/findings/libvirt/io-thread-hangs.sh`, also with `proxy`, and `interrupts::tests`. With `kvm` the script runs under KVM, where it fails on 64dcabd. It has a virtio disk; SCSI was not tried.

**Still open.** Nothing tells a queue's eventfd from VFIO's (`known_issue_k20_…`).

**Second reader.** The first fix refused every such domain, though they are common and the move can be made safe. I replaced it with the above.

**Second reader, of that.** An `ivshmem-doorbell` holds the eventfds of other guests, so the agent rang all their doorbells, and on a proxy's host after any event. `vfio-user` has no file in `/dev/vfio`.
Both now count as VFIO does (`no_doorbell_is_rung`). No such device was run, and the rest is reasoned from how QEMU uses its eventfds: a kick or an interrupt of virtio or vhost is harmless, vhost's error eventfd only logs, and postcopy's may block and so is passed over.

**An escaped QEMU** could fill an eventfd and make it blocking between the check and the write, and so hold the agent's thread. The agent now has the kernel signal it, as the notice of an empty Linux AIO read, which never waits (`memory/src/eventfd.rs`).
That costs one AIO context for the agent's life. Where it can get none, as when `fs.aio-max-nr` is used up, it writes, and a timer's signal cuts that write short after 20 ms. The tests are `k20_an_eventfd_that_is_full_…` and `without_aio_a_full_eventfd_holds_no_thread_either`.

**Second reader, of the doorbells.** `no_doorbell_is_rung` fails without that mend. The rest was only read. The match is on the XML's text, so a description that names such a device counts too, which errs towards refusing.

**Second reader, of the signal.** No fault found. A host without AIO had no test: `known_issue_k20_without_aio_…` shows the held thread, and `a_disk_is_woken_without_aio_too` the write.

**The proxy** refuses a domain whose disk could not be woken, by whichever way it would go (`proxy/admission.py doorbell`).
