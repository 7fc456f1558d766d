# K40. On Linux 6.9 a VMM could block the reading of its userfaultfd

**Showed.** From the code. A VMM that cleared `O_NONBLOCK` could make its own move wait for ever.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** `RWF_NOWAIT` works on a userfaultfd only from Linux 6.10, and the agent fell back on a plain read.

**Fix.** The agent needs 6.10, and the plain read is gone.

**Cost.** A host with Linux 6.9 is refused. Debian 13, and the backports of 12, have 6.12.

**Test.** `a_kernel_on_which_a_vmm_can_block_its_userfaultfd_is_refused` in `memory/src/check.rs`.

**Second reader.** The test fails with the old limit. But the package still upgraded a host with Linux 6.9, whose new agent could then not start. `preinst` now asks for 6.10, which `checks/findings/newcomer/offline.sh h13` tests.

**Later.** Such kernels are taken again, and a timer interrupts the read ([older kernels](older-kernels.md)). `a_vmm_cannot_make_the_agent_wait_on_its_userfaultfd` runs by both methods.
