#!/usr/bin/env -S PYTHONPATH=checks/findings/proxy python3 -B
"""seeds.py SEED MOVES: moves domains with local disks to and fro by the engine, with copies ahead and reuse, under faults and their tenants' events.
After each move the guest reads every block, and must find all that it has written; after a restart, all that it has flushed. See journal/seeds-soak.md.

SUITE names the hosts' Debian, DECANT_BIN the directory that has decant, and DECANT_SABOTAGE a planted bug for the build of `make sabotage`.
KEEP=DIRECTORY saves the logs of a wrong move. ONLY='3 7' makes only the moves of those domains.
"""

import os
import random
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

import rig
from domain import SHARED, build_guest
from hosts import start_controller
from judge import Violation, gaps
from local_disks import HAS_SECRETS, KINDS, VolumeHost
from rig import SUITE, say, sh
from seeded_move import (
    BY_BITMAP,
    BY_DIGESTS,
    COMMANDS,
    FAULTS,
    MISHAPS,
    MOMENTS,
    SeededMove,
    SeededPlan,
)
from soak import deck, keep_logs
from writer import EVENTS, MEDDLING, Writer

MOVES_OF_A_DOMAIN = 6
SIDES = ["source", "destination"]
# The kinds of a domain's disks, and its moves.
Story = tuple[list[str], list[SeededPlan]]


def draw_stories(rng: random.Random, moves: int) -> Iterator[Story]:
    """Of a domain's six moves, three have faults, one of the others ends in a power cut, and two follow a copy ahead."""
    kinds = deck(rng, [kind for kind in [*KINDS, "raw", "qcow2", "a volume"] if HAS_SECRETS or "LUKS" not in kind])
    faults, moments, befores = deck(rng, FAULTS * 2 + COMMANDS), deck(rng, MOMENTS), deck(rng, EVENTS + MEDDLING * 2 + MISHAPS)
    # Before QEMU 8.2 a move fails if its guest outpaces the mirror.
    modes = deck(rng, list("wwn" if SUITE.startswith("bookworm") else "wwnh"))

    def plan(has_faults: bool, ends_in_power_cut: bool, ahead: str) -> SeededPlan:
        struck = list(dict.fromkeys((next(faults), rng.choice(SIDES)) for _ in range(rng.choice([1, 1, 2]) * has_faults)))
        # Some of the others would wait for a QEMU that is stopped.
        struck.sort(key=lambda fault: fault[0] == "stop QEMU")
        before = [(next(befores), rng.choice(SIDES)) for _ in range(rng.choice([1, 1, 2] if ahead == "part" else [0, 0, 1, 2]))]
        moment, mbit = next(moments) if struck else "the end", rng.choice([200, 400, None])
        return SeededPlan("the engine", rng.random() < 0.08, rng.random() < 0.3, moment, struck, "", "", next(modes), mbit, ahead, before, ends_in_power_cut)

    for left in range(moves, 0, -MOVES_OF_A_DOMAIN):
        manners = rng.sample([(True, False)] * 3 + [(False, False)] * 2 + [(False, True)], MOVES_OF_A_DOMAIN)
        aheads = rng.sample(["whole", rng.choice(["whole", "part", "part"]), "", "", "", ""], MOVES_OF_A_DOMAIN)
        yield [next(kinds) for _ in range(rng.choice([1, 1, 2, 3]))], [plan(*manner, ahead) for manner, ahead in zip(manners, aheads, strict=True)][:left]


def play(stories: Iterable[Story], seed: int, tally: dict[str, Counter[str]], stops_at_first: bool = False) -> list[str]:
    """Gives what was wrong. `tally` counts the endings of the moves that had each kind of disk, event or fault."""
    sh(f"mount -n --bind -o nosymfollow,nodev {SHARED} {SHARED}")
    build_guest("writer")
    hosts = [VolumeHost("a"), VolumeHost("b")]
    for host in hosts:
        host.serve()
    start_controller(hosts)
    wrong, requests, is_trusting = [], 0, False
    for number, (kinds, plans) in enumerate(stories):
        if str(number) not in os.environ.get("ONLY", str(number)).split():
            continue
        # A host takes an encrypted disk only from one that it trusts.
        if any("LUKS" in kind for kind in kinds) != is_trusting:
            is_trusting = not is_trusting
            for host in hosts:
                host.serve(trusts_peers=is_trusting)
        domain, ending = Writer(f"db{number}", hosts, kinds, random.Random(f"{seed} {number}")), ""
        say(f"{domain.name} has {', '.join(map(str, domain.local))}")
        for index, plan in enumerate(plans):
            say(f"{number}.{index}: from {domain.host.name}: {plan}")
            move = SeededMove(domain, plan, random.Random(f"{seed} {number} {index}"))
            occasion = "a copy ahead" if plan.ahead else {"moved": "the way back", "stayed": "a retry"}.get(ending, "a loss")
            try:
                move.precede()
                ending = move.run({})
            except Violation as violation:
                ending = "wrong"
                wrong.append(f"move {number}.{index}: {violation}")
                say(f"    WRONG: {violation}; libvirt says {[it.state(domain.name) for it in hosts]}")
                keep_logs(f"{seed}-{number}.{index}")
            say(f"    {ending}{''.join(f', from {it}' for it in move.reuse())}: {move.said[-300:]!r}")
            drawn = [*kinds, *move.kinds, f"a fault at {plan.moment if move.was_on_time else 'the end'}" if plan.faults else "no fault", plan.way]
            drawn += [*move.reuse(), *(f"a seed from {occasion}" for _ in move.reuse())]
            for kind in set(drawn):
                tally[kind][ending] += 1
            if ending == "wrong":
                break
        requests += domain.ledger.requests
        if wrong and stops_at_first:
            break
        domain.remove(hosts)
    print("requests that the guests saw succeed:", requests)
    return wrong


def soak(seed: int, moves: int) -> list[str]:
    tally: dict[str, Counter[str]] = defaultdict(Counter)
    wrong = play(draw_stories(random.Random(seed), moves), seed, tally)
    for kind, endings in sorted(tally.items()):
        print(f"{kind:44}{endings.total():4}: {', '.join(f'{count} {ending}' for ending, count in sorted(endings.items()))}")
    is_whole = "ONLY" not in os.environ and moves >= 60
    if is_whole and not wrong and (missing := gaps([*FAULTS, *COMMANDS, "a power cut after the move", BY_BITMAP, BY_DIGESTS], ["the engine"], tally)):
        raise RuntimeError(f"the run proves too little: {'; '.join(missing)}")
    return wrong


if __name__ == "__main__":
    if len(sys.argv) != 3 or not all(it.isdigit() for it in sys.argv[1:]):
        sys.exit(__doc__)
    rig.main(lambda: soak(int(sys.argv[1]), int(sys.argv[2])), limit=60 * int(sys.argv[2]))
