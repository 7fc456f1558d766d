# X14. The guest had moved, and the call never returned

**Showed.** The source had an old managed save image of the domain. The agent retried the undefine for ever, and the caller got no answer.

**Found by** the reviewer of the proxy, in the review of 1d217ea.

**Cause.** libvirt refuses a plain undefine then, and the agent took every refusal for libvirtd being away.

**Fix.** Confirm removes the definition ([X3](bug-x3-start-waits-for-the-job.md)). Where QEMU has ended without it, an undefine that the domain's state forbids is logged, and the definition stays without autostart.

**Cost.** None. The image stays on the source's disk, as after libvirt's own migration, and that host then refuses the domain until it is removed (L16).

**Test.** `checks/findings/proxy/cannot-undefine.py`.

**Second reader.** Ran the test on the release before the fix, where the call does not return.
