# PX1. A drain killed a server that Nova was rebooting

**Showed.** A hard reboot, build or rebuild leaves the host with no domain for a moment. The start lock then refused Nova's start. The server was `ERROR`, and the drain exited with 0.

**Found by** the tester of the connectors, on a real OpenStack.

**Cause.** `drained` asked Nova, and the lock asked only whether the host was empty.

**Fix.** Both ask `can_lock`. That needs a list of Nova's with no task, which was asked for once the host was empty. See [may-reboot.md](may-reboot.md).
Nova lists a server on a host only once that has claimed it. So a drain also follows each build and resize that had no host when the service was disabled.

**Test.** `libvirt_refuses_no_start_while_nova_may_be_rebooting_a_server`, `a_drain_waits_only_for_the_servers_that_were_being_placed_when_it_began`.
