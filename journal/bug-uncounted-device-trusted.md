# A device that someone had written to was trusted as a seed

**SD9.** Found by an outside test of seeds.

**How it showed.** With `iostats` off, a stranger wrote to an old volume. The guest came back, and read that data as its own, in 3 of 3 runs.

**Cause.** The proof was the kernel's count of written sectors, which then stands still.

**Fix.** No device is a seed, so one that holds data must be zeroed by hand. The finding that a large device is blank outlasts an attempt only if its writes are counted.

**Test.** In the lab, `an_old_volume_is_overwritten_only_once_it_is_zeroed`.
