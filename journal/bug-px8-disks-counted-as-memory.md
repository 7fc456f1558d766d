# PX8. A copied disk was counted as memory

**Showed.** A job had 224 MiB of memory left, of 32, and no disk.

**Found by** the tester of the connectors.

**Cause.** The engine's bytes sent and remaining include the disks, and its total does not. The proxy gave all three as memory.

**Fix.** The engine counts the disks' share too. The proxy gives `memory_*`, `disk_*`, and their sums as `data_*`.

**Test.** `copied_disks_count_as_data_and_not_as_memory`.
