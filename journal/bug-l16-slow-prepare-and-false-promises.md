# L16. A slow Prepare, or a domain that was promised to the engine in vain, kept a drain from ending

**Showed.** A destination that needed 45 s to start QEMU took no domain, by either way. Dry runs gave the engine domains on which it failed at every try, so the fallback was never used; and one with a snapshot, which libvirt refuses.

**Cause.** Every call to libvirtd had 40 s, and the fallback counted Prepare as a stall. Only the destination checked the layout of the RAM, and a layout that the survey did not know counted as a passing error.

**Fix.** Prepare has 90 s and 1 s for each GiB, in both ways, and the controller waits as much longer. The survey gives the fallback NUMA on an old machine type and any layout that it does not know, and says that a domain with snapshots cannot move.

**Cost.** A destination that hangs in Prepare is given up on later.

**Test.** `a_slow_prepare_is_given_a_time_that_grows_with_the_ram`; `checks/findings/libvirt/slow-prepare.sh engine` and `promised-to-nobody.sh`.

**Still open.** What else libvirt refuses, such as a block job or a host device, shows only when the move is tried, with libvirt's reason. Nothing falls back when a destination refuses the engine.
`promised-in-vain.sh block-job` and `destination` show these.

**Second reader.** `slow-prepare.sh engine` fails on 1d217ea. Both open parts were reproduced, and marked as expected to fail.
