# GU2. The audit trail stopped after 20 proxied moves an hour

**Found by** the tester of the guards. Of 22 moves from one host, the destination recorded 20.

**Cause.** Every command of a host counted as a refusal. That had been true before the proxy.

**Fix.** A refusal is counted by its status. A request that is carried out is always recorded, with its body. So that this cannot fill a disk, a host's commands are refused beyond 10,000 an hour.

**Test.** `each_command_that_a_host_has_carried_out_is_in_the_audit_trail` in `http/tests/crowds.rs`.
