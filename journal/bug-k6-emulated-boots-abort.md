# K6. Emulated boots aborted or hung, and were repeated

**Showed.** An emulating QEMU 10.0 with several vCPUs failed an assertion in about 1 boot of 160, and hung in about 1 of 400, with no decant near it. By arithmetic that failed one `make test` in ten.
Four places booted again after a failure, and so forgave any assertion.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** A race in QEMU: one vCPU changes the memory map while another does MMIO, and the access goes to a stale section. Linux changes the map for each PCI device as it boots.

**Fix.** The lab's Linux, the nested machine and the corpus's guests boot with `maxcpus=1`, and start their other CPUs once their devices are set up. All four retries are gone.

`checks/findings/known/qemu-boot-race.sh` provokes the race. On four contended cores it aborted QEMU in 2 runs of 3, each at the first boot, and in none of 12 boots with `maxcpus=1`.
Ordinary boots fail too rarely to compare: 40 with and 40 without all passed.

**Cost.** Nothing of decant's. The lab's one domain that has devices plugged in while it runs can still meet the race, at those few changes of the map.

**Test.** `crates/nested/tests/boot.rs`. The lab's Linux guest fails its own verdict if it set its devices up on several CPUs, or if one did not start.

**Second reader.** Read the change: no assertion was lost, and the guests have two more.
