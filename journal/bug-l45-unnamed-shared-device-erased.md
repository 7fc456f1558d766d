# L45: a shared device with no name was erased if it was listed as local

**Found by** reading what [the fix for named devices](mirror.md#what-a-fresh-tester-found) left. A named one was all zeros after a move that said `completed`.

It took a block device that both hosts share and that has no world-wide name, as DRBD's; its path in `local_directories`; and a definition of the domain on the destination, which vouches for that place.
Nothing then told the copy's target from its source, and a mirror first zeroes its target.

**Cause.** The check had two answers, and took "no sign that they are one" for "they differ". It now has a third, *unknown*, for a device with no name anywhere below it, on either host.

| option | verdict |
| --- | --- |
| Write a probe to the target, and look for it on the source | It harms a shared device by itself. |
| Compare a hash of the first sectors | The guest can write between the two reads, so a difference proves nothing. |
| Overwrite no device that holds data | A volume of a terabyte cannot be read in the 90 s that a check has, so big LVM disks could never move. Their names do prove that they differ. |
| Where it is unknown, take only a blank target | It leaves a narrower case: a shared disk that is still blank, and that the guest first writes to during the copy. |
| **A blank target, and a source that holds data** | Chosen. Both are read past the page cache, which on a shared device can be stale. |

**Cost.** A zvol must be zeroed before a disk comes back to it, and must be small enough to be read in 90 s. A disk on one that has never been written, or that is encrypted, blocks its move.

**A wrong guess.** The proxy's callers were at first exempt, on the guess that `virsh migrate --copy-storage-all` erases such a device too. The control showed that it does so only with
`--migrate-disks-detect-zeroes`, while decant's own copies always detect zeros. So the check holds for every copy that decant makes. A call that is passed on has it too, through [the one admission](refusals-are-final.md) (`proxy/admission.py device`).

**Test.** `a_shared_device_with_no_name_is_not_copied_onto_itself`.
