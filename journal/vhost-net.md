# vhost-net

**The problem.** libvirt gives vhost-net to nearly every KVM domain. Its worker, in the kernel, writes packets through QEMU's page tables, so tracking should see them. Only a prototype had shown that.

**A wrong guess.** Under the nested machine's KVM the guest never became ready, and we blamed the two emulators and a busy machine. But stressapptest does not start with the 8 MiB that it was given, and the guest's script waited for it for ever. It now gets 16, and the script ends if it exits.

**A check that could fire.** A prompt echo has checked its bytes long before a move could lose them. So on each queue the lab reads a second stream slowly, and a move finds a MiB of it waiting in pages that no vCPU wrote.
The deliberate bug `VhostWritesIgnored` protects a page again once vhost's worker has written it. Only [synchronous write-protection](older-kernels.md) tells whose write it was, so that test uses it.
