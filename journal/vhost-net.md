# vhost-net

**The problem.** libvirt gives vhost-net to nearly every KVM domain. Its worker, in the kernel, writes packets through QEMU's page tables, so tracking should see them. Only a prototype had shown that.

**A wrong guess.** Under the nested machine's KVM the guest never became ready, and we blamed the two emulators and a busy machine. But stressapptest does not start with the 8 MiB that it was given, and the guest's script waited for it for ever. It now gets 16, and the script ends if it exits.

**A check that could fire.** A prompt echo has few bytes in RAM at any pause. So on each queue the lab reads a second stream slowly, and a move finds a MiB of it waiting in pages that no vCPU wrote.
The deliberate bug `VhostWritesIgnored` protects a page again after its first write by vhost's worker. Only [synchronous write-protection](older-kernels.md) tells whose write it was, so that test uses it.
At first it ignored all of them, and the card hung, presumably on its stale rings. With only the first ignored, an echo came back changed after one move. That was the prompt echo, so the late one has yet to be seen firing.

**What was seen,** once each:

| Linux | case | checks that failed |
| --- | --- | --- |
| 6.12 | Two queues, there in precopy and back in postcopy | 0 of 5,735 |
| 6.12 | Each agent killed in precopy and in postcopy | 0 of 10,992 |
| 6.1 | The same | 0 of 11,528 |

**What failed first.**

- The kills missed postcopy twice. The slow guest had every page before it resumed. Then we aimed by the first fetch, which the loading of the devices makes before the commit.
- With under two cores, a domain's first move failed in four runs of four, and the guest stayed. The source took 9 to 13 s to start, injection included, and the destination waits 10 s. The runs above had more of the machine.
- One such starved move was refused, since the source's description of the domain had changed meanwhile. We suspect an inspection that timed out.
