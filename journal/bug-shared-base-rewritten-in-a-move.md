# A shared base that was copied again during a move corrupted the overlay

**XD3.** Found by an outside test of disks.

**How it showed.** The same base was copied over itself during a move from a seed. Afterwards 22,528 sectors read as zeros.

**Cause.** The destination's QEMU filled new clusters from the base while that was short. A move watched only the bases that it had hashed.

**Fix.** A move also watches its other bases, for a write on its source or a new size, and fails after either.

**What is left.** A write by another host shows only in the base's times, as Nova's `touch` does, which must not fail a move. So it is seen only if the source happens to see the other size. The README's known issues say so.

**Test.** `disks/shared-base-copied-again.sh`, and its control.
