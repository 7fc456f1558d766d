#!/usr/bin/env -S PYTHONPATH=checks/findings/proxy python3 -B
"""planted.py BUG [SEED]: plants a bug in the build of `make sabotage`, and has the seeds' soak catch it, on the kind of move that it draws for that rule.
With CONTROL=1 no bug is planted, and the same moves must be right. With no argument it lists the bugs.
"""

import os
import re
import sys
from collections import Counter, defaultdict
from typing import Any

import rig
from seeded_move import BEFORE_THE_PAUSE, SeededPlan
from seeds import Story, play

# A story is played until the bug shows, on a new domain each time.
TRIES = 8
# A flush that is answered out of turn leaves a write open as the copy ends, and a second guard then fails the move.
HARM = "a move with no fault has failed|blocks of vd. .* are wrong|files are changed or gone|has left .*images|finds .* corrupt|requests to .* have failed"


def move(**plan: Any) -> SeededPlan:
    return SeededPlan(**{"way": "the engine", "is_paused": False, "wants_postcopy": False, "moment": "the end", "faults": [], "mbit": 200} | plan)


def after(*events: str, **plan: Any) -> SeededPlan:
    return move(before=[(event, "destination") for event in events], **plan)


def struck(kind: str, moment: str, **plan: Any) -> SeededPlan:
    return move(faults=[(kind, "destination")], moment=moment, **plan)


STORIES: dict[str, Story] = {
    "SeedBitmapLate": (["raw"], [move()]),
    "SeedBitmapGap": (["raw"], [move()]),
    "SeedReadBeforeFreeze": (["raw"], [move()]),
    "SeedLastPassSkipped": (["raw"], [move()]),
    "MirrorNotHeld": (["raw"], [move(mode="h")] * 2),
    "SeedTablesUnflushed": (["qcow2 with small clusters: discard='unmap'"], [move(mode="n")] * 2),
    "SeedReadsCache": (["a volume: cache='none'"], [after("write below the cache")]),
    "FlushAnsweredEarly": (["qcow2: cache='none'"], [move(ends_in_power_cut=True)] * 2),
    "FailedWriteForgotten": (["raw: discard='unmap'"], [struck("failing writes", BEFORE_THE_PAUSE)]),
    "StaleBlocksKept": (["raw"], [after("restart", ahead="whole")]),
    "ChangedSeedTrusted": (["raw"], [after("write to the seed", ahead="whole")]),
    "LostBitmapTrusted": (["qcow2"], [after("offline write", ahead="whole")]),
    "ShrunkDiskTrusted": (["raw"], [after("shrink and grow", ahead="whole")]),
    "OverlapsUnordered": (["raw: cache='none'"], [move(mode="h", mbit=None, has_slow_writes=True)] * 2),
    "FlushPassesWrites": (["raw: "], [move(mbit=None, ends_in_power_cut=True, stalls_last_writes=True)] * 2),
    "SeedWritesUnderMirror": (["qcow2 with small clusters: discard='unmap'"], [move(mode="h", ahead="whole", linger_s=0.5, ends_in_restart=True)] * 2),
    "LentSeedForgotten": (["raw"], [struck("kill agent", "Prepare", ahead="whole")]),
}


def catch(bug: str, seed: int) -> list[str]:
    if os.environ.get("CONTROL"):
        return play([STORIES[bug]], seed, defaultdict(Counter))
    os.environ["DECANT_SABOTAGE"] = bug
    wrong = play([STORIES[bug]] * TRIES, seed, defaultdict(Counter), stops_at_first=True)
    if wrong and re.search(HARM, wrong[0]):
        print(f"{bug} is caught, in {wrong[0]}")
        return []
    return [f"{bug} is not caught", *wrong]


if __name__ == "__main__":
    if len(sys.argv) == 1:
        print(*STORIES, sep="\n")
    elif sys.argv[1] not in STORIES or not all(it.isdigit() for it in sys.argv[2:]):
        sys.exit(__doc__)
    else:
        rig.main(lambda: catch(sys.argv[1], int([*sys.argv, "1"][2])), limit=900)
