# N1. "Drained", while libvirt's domains ran

**Showed.** On a host whose `agent.toml` had no `[vmm.libvirt]`, the README's commands all succeeded, and `host drain` said "it may be rebooted" with a domain running.

**Found by** a newcomer who followed the documents, in the review of 1d217ea.

**Cause.** `enroll` skipped a host that had any configuration. The agent and the doctor looked only at the VMMs in it.

**Fix.** The agent looks for guests that it does not list (`agent/src/strangers.rs`): libvirt's pid files, and other processes that have a KVM VM open or are a QEMU, in any network namespace. Only an agent that is not in the first process's network namespace, as in the lab, keeps to its own. It then reports itself busy, which no release of the controller takes for empty, and says why in `unlisted`.
The drain is blocked with their names, and the doctor fails. `ignored_guests` lets an operator vouch for one. `enroll` adds the table.

**Cost.** A new field in the report, and a new key. The agent reads each process's descriptors every 5 s. A host with such a guest cannot be drained until it is dealt with.

**Test.** `a_host_with_a_domain_that_its_agent_does_not_list_is_not_idle` in the agent, `strangers::tests`, and `checks/findings/newcomer/offline.sh n1`. `n1-drained-with-domains.sh` first showed it.

**A limit.** An emulator that decant does not know cannot be told from any other process (`libvirt/unseen-guest.sh emulator`).

**Second reader.** Only read the wider search, for false alarms. libvirt's probe has no machine, and the scripts' hosts each have a network namespace. Found none.
The tests of other network namespaces and of emulated guests each fail without their part of that search.

## Fixed: an agent that cannot see says so

An agent outside the kernel's first PID namespace blocks the drain, and fails the doctor, until it gets that namespace or the operator vouches. Its host is whatever has the boot ID,
so a system container, which mounts its own, is not confined. Nor is one of several hosts on a kernel, by the rule that `owner.rs` had. A container with the host's PIDs and a network of its own now looks in every network namespace.

Counting the kernel's KVM guests, by the module's references, was weighed. It needs no namespace, but misses an emulated guest, and cannot say whose a guest is.

## Other hypervisors

The agent now also knows Bochs and User-Mode Linux by name, and VirtualBox, VMware and Microsoft's hypervisor by what their VMMs have open. None of those was run; the tests have a made-up `/proc`.
Any other emulator is a process like any other. To block a drain for each big or busy process was weighed: it would block every host with a storage daemon, and miss a small idle guest.

No design can find it. Without a hypervisor's device, a guest is only what some program computes, and the same calls and memory could be any other work.
Blocking for every process that was not there at enrolment gives the question back to the operator, and blocks most hosts. So a drain says what it cannot see.
