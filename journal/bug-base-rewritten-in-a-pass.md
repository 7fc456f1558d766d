# A base that was copied again during a pass corrupted the seed

**SD6.** Found by an outside test of seeds.

**How it showed.** The same base was copied to the destination again, in place, during a refresh. Thousands of sectors arrived as zeros, in 3 of 3 runs.

**Cause.** `qemu-nbd` filled the rest of each new cluster from a base that was short just then. Nothing watched the base.

**Fix.** A pass watches its bases from before their proof. If one was written to or replaced, the seed loses its version, and is compared.

**Test.** `disks/base-copied-again.sh`.
