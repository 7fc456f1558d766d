# After a plain move and a restart, a guest read its base where it had written zeros

**SD3.** Found by an outside test of seeds.

**How it showed.** Only the definition listed the base. The guest was right until its next start, in 7 of 7 runs. CN1 and CH5 had come back with it, and no test in CI ran them.

**Cause.** The destination judged by the live XML alone that the copy lay on nothing, so the seeding left zeros out.

**Fix.** The destination looks at both definitions too, and the source writes the zeros of any overlay's flat copy, also to a host of 0.4.0. Their entries take up to 128 MiB of tables for each TiB.

**Test.** `disks/base-shows-through.sh restart file`, and `device`; `files/copied-chains.py defined`, and `version`.
