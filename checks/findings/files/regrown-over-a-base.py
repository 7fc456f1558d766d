#!/usr/bin/env -S PYTHONPATH=checks/findings/proxy python3 -B
"""regrown-over-a-base.py: a move flattens an overlay whose base only its definition lists. The tenant then shrinks the disk and grows it again.
After a restart the guest must still read zeros in the part that is new."""

from collections import Counter, defaultdict

import rig
from planted import after
from seeds import play

MOVES = [after("define from the live XML"), after("shrink and grow", "restart")]

rig.main(lambda: play([(["an overlay on a shared device: "], MOVES)], 1, defaultdict(Counter)))
