# A shared base that was copied again during a move corrupted the overlay

**XD3.** Found by an outside test of disks.

**How it showed.** The same base was copied over itself during a move from a seed. Afterwards 22,528 sectors read as zeros.

**Cause.** The destination's QEMU filled new clusters from the base while that was short. A move watched only the bases that it had hashed.

**Fix.** A move also watches its other bases, for a write on its source or a new size, and fails after either.

**What is left.** A write by another host shows only in the base's times, as Nova's `touch` does, which must not fail a move. So it is seen only if the source happens to see the other size. The README's known issues say so.

These ways to end that were weighed, and none was built:

| option | what it lacks |
| --- | --- |
| Fail a move at any new time on the base's server | Every host's Nova touches a base that it uses, so a large cloud with a shared cache could finish no long copy. |
| Pass only a touch, whose three times are equal | Under `relatime` the next read ends that, and a rewrite that is followed by a touch still passes. |
| Hash the base again | It has its old contents by then. |
| Send whole clusters, so that the destination never fills one from the base | It is sound for an overlay that stays one, and costs up to 16 times the bytes for small writes. The seeds' bitmaps and the mirror would need the copy's unit. A copy that is flattened still reads the base, and would need the first option. |

**Test.** `disks/shared-base-copied-again.sh`, and its control.
