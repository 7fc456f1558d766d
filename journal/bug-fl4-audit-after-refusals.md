# FL4. After 20 refusals a host's command is carried out before it is logged

**Found by** the tester of the fleet. The agent died once the command had started a QEMU, and its trail had no line of it.

**Cause,** by reading. Past that count, a request is logged only when its answer shows it to be no refusal. The line could be written when the grant is taken.

**Still open.** `libvirt/audit-after-refusals.sh` is expected to fail.
