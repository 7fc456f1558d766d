# FL4. After 20 refusals a host's command is carried out before it is logged

**Found by** the tester of the fleet. The agent died once the command had started a QEMU, and its trail had no line of it.

**Cause.** Past that count, a request is logged only when its answer shows it to be no refusal. The line could be written when the grant is taken.

**Fix.** It is. The handler gets the line, and writes it between the grant and its first change. Such a request counts towards the 10,000 that are carried out, even if it then fails.

**Test.** `beyond_its_refusals_a_hosts_command_is_recorded_once_accepted_though_it_then_fails`, and `libvirt/audit-after-refusals.sh`.
