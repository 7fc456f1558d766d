# `host clean` removed one old disk of three, and gave a false cause for the rest

**SD11.** Found by an outside test of seeds.

**How it showed.** Two were kept as "being copied", though nothing was, in 3 of 3 runs.

**Cause.** The controller asks for four files at once, and each removal took the domain's one claim on its seeds.

**Fix.** An old disk is no seed, so its removal needs no claim.

**Test.** `disks/clean-trips-over-itself.sh`.
