# R7-LM7. A drain puts more VMs on a host than it may report

**Showed.** A host with 1,000 VMs was given 30 more. It was then `unreachable`, so no command could bring it back under the limit, and the errors advised `host remove`.

**Found by** an outside test of limits.

**Cause,** as read. `MAX_VMS` in `state/hosts/validation.rs` rejects a report of over 1,024 as a whole. Neither the planner nor the agent's admission counts VMs against it.

**Open.** No fix has been tried yet.

**Test.** `fleet/too-many-vms.sh` is expected to fail.
