# K8. The refusal of vhost-net had no reliable test

**Showed.** `a_domain_with_vhost_net_moves_to_and_fro` failed about half of its runs: the domain vanished, or the whole nested machine stopped. Nothing else tested a refusal that nearly every real domain meets.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** That test ran KVM on an emulated processor. Both symptoms occur there with no agent ever started, so they are no evidence against decant, nor for it.

**Fix.** The test is replaced. A domain's QEMU is handed a plain file named `/dev/vhost-net`. The dry run must name vhost-net, libvirt must move that domain, and the engine must move its twin.

**Cost.** No test moves a domain with a real vhost-net device, unless the machine's own KVM can run Linux.

**Test.** `checks/findings/known/vhost-net-refused.sh`.

**Second reader.** Read the new test: it asserts the refusal, which engine moved each domain, and that neither guest saw a wrong page.
