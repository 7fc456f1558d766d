# C18. With postcopy forbidden, moves that shared a very slow link did not end

**Showed.** In the outsider's `calm`, seed 10020, with links of 20 Mbit/s, 16 streams, `--never 1` and no fault, at `7819d31` and at `a312475`. Seven and five moves to one destination were still active after 200 to 310 s.
They had up to 101 rounds and 586 replaced streams, and one spent 210 s in a round. In the moves that completed, 12 of 21 and 21 of 32 pauses were over `--max-downtime`, by up to a second.
Twice, at `7819d31` only, a move failed with "the downtime would still be 11ms", or 56, which was within its goal. No page was wrong.

**Cause.** Not traced, and older commits were not tried. Probably a round that straggles or yields never counts as fruitless. The error gives the shortest forecast, which may be a straggling round's.

**Test.** None yet.

**Still open.** All of it. No fix was tried.
