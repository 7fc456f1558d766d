# H7. After the upgrade, a VM with a backing file could never move

**Showed.** Every new destination refused a VM of the first release whose qcow2 disk had a backing file.

**Found by** the reviewer of the host's side, in the review of 1d217ea.

**Cause.** Its settings list no chain, and a running VM's settings could not be changed.

**Fix.** The source asks that QEMU for its chain, and marks those files too (L6). The destination proves them, checks them against `directories`, and adds them to its copy's settings. The source's entry is unchanged, so the VM can still go to an old host. Only a QEMU that runs as root is asked: one in a sandbox could name another VM's disk.

**Cost.** Once it has moved, the VM cannot go to a host of the first release, which knows no `backing`. The source and the controller must be upgraded.

**Test.** `host/h7-unlisted-chain.sh` in `checks/findings`, and `the_chain_that_qemu_has_open_joins_the_settings`; `host/h7-upgrade-strands.sh` needs the first release's binary.

**Second reader.** No test in `make test` failed without the fix. `h7-unlisted-chain.sh` does: it puts a QEMU like the first release's under the agent, and moves it there and back.
