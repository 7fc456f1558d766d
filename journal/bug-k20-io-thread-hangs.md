# K20. The fallback still paused a guest whose disk has an I/O thread

**Showed.** Under emulation such a disk [hung after `stop` and `cont`](libvirt-in-the-lab.md#io-threads), with a bare QEMU too. The engine refused these domains, and so passed them to libvirt's own migration, which pauses them as well.

**Cause.** QEMU loses an interrupt. That was not traced further.

**Fix.** An emulated domain whose disk or disk controller has an I/O thread blocks the drain, with the reason, in dry runs too.

**Cost.** Such a domain cannot be moved.

**Test.** `only_an_emulated_domain_whose_device_uses_an_io_thread_is_kept`.

**Still open.** Under KVM, where an I/O thread interrupts the guest by an irqfd, these domains still go by the fallback. The hang has never been seen there, but could not be tried: the lab's KVM cannot run Linux.

**Second reader.** Could not try KVM either. `known_issue_k20_a_kvm_domain_whose_disk_has_an_io_thread_is_moved_untried` shows that such a domain is let through, and not that it hangs.
