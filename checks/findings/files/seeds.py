#!/usr/bin/env -S PYTHONPATH=checks/findings/proxy python3 -B
"""seeds.py SEED MOVES: moves domains with local disks to and fro by the engine, with copies ahead and retries, under faults and their tenants' events.
After each move the guest reads every block, and must find all that it has written; after a restart, all that it has flushed.
`qemu-img check` must pass whenever it is off. The seed draws each host's file system too. See journal/seeds-soak.md.

SUITE names the hosts' Debian, DECANT_BIN the directory that has decant, and DECANT_SABOTAGE a planted bug for the build of `make sabotage`.
KEEP=DIRECTORY saves the logs of a wrong move. ONLY='3 7' makes only the moves of those domains.
"""

import os
import random
import signal
import sys
import uuid
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace

import rig
from domain import SHARED, build_guest
from hosts import FILE_SYSTEMS, start_controller
from judge import Violation, gaps
from local_disks import DRIVERS, FILTER, HAS_SECRETS, IO_THREAD, KINDS, VolumeHost
from rig import SUITE, say, sh
from seeded_move import (
    BY_BITMAP,
    BY_DIGESTS,
    COMMANDS,
    FAULTS,
    MISHAPS,
    MOMENTS,
    SHORT_GAP_S,
    SeededMove,
    SeededPlan,
    await_reports,
)
from soak import deck, keep_logs
from writer import EVENTS, MEDDLING, Writer

MOVES_OF_A_DOMAIN = 6
SIDES = ["source", "destination"]
# The kinds of a domain's disks, and its moves.
Story = tuple[list[str], list[SeededPlan]]


def has_lun(kinds: list[str]) -> bool:
    """A loop device has no world-wide name, so two hosts are known to share one only while they have the same boot ID."""
    return any("shared device" in kind for kind in kinds)


def without_power_cuts(plan: SeededPlan) -> SeededPlan:
    faults, before = ([(kind.replace("power cut", "kill agent"), side) for kind, side in drawn] for drawn in (plan.faults, plan.before))
    return replace(plan, faults=faults, before=before, ends_in_power_cut=False, rests_early=False, stalls_last_writes=False)


def share_boot_id(hosts: list[VolumeHost]) -> None:
    if len({host.sh("cat /proc/sys/kernel/random/boot_id") for host in hosts}) > 1:
        boot_id = uuid.uuid4()
        for host in hosts:
            host.power_off()
            (host.root / "boot_id").write_text(f"{boot_id}\n")
            host.boot(agent=True, proxy=False)
        await_reports()


def clear_wreck(domain: Writer) -> None:
    """So that a QEMU that hangs, or a libvirtd that has crashed, does not fail the next domain too."""
    for host in domain.hosts:
        if pid := host.qemu(domain.name):
            os.kill(pid, signal.SIGKILL)
        host.revive()


def draw_stories(rng: random.Random, moves: int) -> Iterator[Story]:
    """Of a domain's six moves, three have faults, one of the others ends in a power cut, and three follow a copy ahead. The last ends in a restart."""
    kinds = deck(rng, [kind for kind in [*KINDS, "raw", "qcow2", "a volume"] if HAS_SECRETS or "LUKS" not in kind])
    faults, moments, befores = deck(rng, FAULTS * 2 + COMMANDS), deck(rng, MOMENTS), deck(rng, EVENTS + MEDDLING * 2 + MISHAPS)
    # Before QEMU 8.2 a guest that outpaces the mirror is throttled, which takes long.
    modes = deck(rng, list("wwn" if SUITE.startswith("bookworm") else "wwnh"))

    extras = deck(rng, ["", "", "", "", "", FILTER, FILTER, IO_THREAD])
    # A mishap may end a copy ahead, and so comes only in one that is not awaited.
    harmless = deck(rng, [event for event in EVENTS + MEDDLING * 2 if event != "write to the seed"])

    def plan(has_faults: bool, ends_in_power_cut: bool, ahead: str, is_last: bool) -> SeededPlan:
        struck = list(dict.fromkeys((next(faults), rng.choice(SIDES)) for _ in range(rng.choice([1, 1, 2]) * has_faults)))
        # Some of the others would wait for a QEMU that is stopped.
        struck.sort(key=lambda fault: fault[0] == "stop QEMU")
        events = harmless if ahead == "slow" else befores
        before = [(next(events), rng.choice(SIDES)) for _ in range(rng.choice([1, 1, 2] if ahead in ("part", "slow") else [0, 0, 1, 2]))]
        if ahead == "whole" and rng.random() < 0.3:
            before.append(("another writer", "source"))
        moment, mbit = next(moments) if struck else "the end", rng.choice([200, 400, None])
        drawn = SeededPlan("the engine", rng.random() < 0.08, rng.random() < 0.3, moment, struck, "", "", next(modes), mbit, ahead, before, ends_in_power_cut)
        drawn.rests_early, drawn.stalls_last_writes = rng.choice([(False, False), (ends_in_power_cut, False), (False, ends_in_power_cut)])
        drawn.ends_in_restart = is_last or rng.random() < 0.3
        drawn.has_slow_writes = rng.random() < 0.25
        drawn.linger_s = 0.5 if rng.random() < (0.5 if drawn.has_slow_writes else 0.08) else SHORT_GAP_S
        return drawn

    for left in range(moves, 0, -MOVES_OF_A_DOMAIN):
        manners = rng.sample([(True, False)] * 3 + [(False, False)] * 2 + [(False, True)], MOVES_OF_A_DOMAIN)
        aheads = rng.sample(["whole", rng.choice(["whole", "part", "part"]), rng.choice(["slow", "snapshot"]), "", "", ""], MOVES_OF_A_DOMAIN)
        disks = [f"{next(kinds)}: {rng.choice(DRIVERS)} {next(extras)}" for _ in range(rng.choice([1, 1, 2, 3]))]
        # There the two together are refused: see disks/subclusters-under-a-filter.sh.
        if SUITE.startswith("bookworm"):
            disks = [disk.replace(FILTER, "") if "subclusters" in disk else disk for disk in disks]
        count = min(left, MOVES_OF_A_DOMAIN)
        plans = [plan(*manners[index], aheads[index], index == count - 1) for index in range(count)]
        # There a disk with an I/O thread is not seeded, and its mirror sends 64 KiB for each write.
        if SUITE.startswith("bookworm") and IO_THREAD in "".join(disks):
            plans = [replace(drawn, mbit=None, has_slow_writes=False) for drawn in plans]
        yield disks, [without_power_cuts(drawn) for drawn in plans] if has_lun(disks) else plans


def play(stories: Iterable[Story], seed: int, tally: dict[str, Counter[str]], stops_at_first: bool = False, file_systems: Sequence[str] = ("ext4",) * 2) -> list[str]:
    """Gives what was wrong. `tally` counts the endings of the moves that had each kind of disk, event or fault."""
    sh(f"mount -n --bind -o nosymfollow,nodev {SHARED} {SHARED}")
    build_guest("writer")
    hosts = [VolumeHost(name, file_system) for name, file_system in zip("ab", file_systems, strict=True)]
    say(f"a has {file_systems[0]}, and b has {file_systems[1]}")
    for host in hosts:
        host.allow_slow_writes()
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
        if has_lun(kinds):
            share_boot_id(hosts)
        domain, ending = Writer(f"db{number}", hosts, kinds, random.Random(f"{seed} {number}")), ""
        say(f"{domain.name} has {', '.join(map(str, domain.local))}")
        # A base is listed nowhere, in the definition alone, or in the live XML too.
        if any(disk.base for disk in domain.local):
            for event in ["define from the live XML", "restart"][: domain.rng.choice([0, 1, 1, 2])]:
                domain.undergo(event)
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
            drawn = [*(disk.kind for disk in domain.local), *move.kinds, f"a fault at {plan.moment if move.was_on_time else 'the end'}" if plan.faults else "no fault", plan.way]
            drawn += [*move.reuse(), *(f"a seed from {occasion}" for _ in move.reuse())]
            drawn += [extra for extra in (FILTER, IO_THREAD) if extra in "".join(kinds)] + ["slow writes"] * plan.has_slow_writes
            drawn += [f"onto {file_systems[hosts.index(move.destination)]}"]
            for kind in set(drawn):
                tally[kind][ending] += 1
            if ending == "wrong":
                break
        requests += domain.ledger.requests
        if wrong and stops_at_first:
            break
        if ending == "wrong":
            clear_wreck(domain)
        domain.remove(hosts)
    print("requests that the guests saw succeed:", requests)
    return wrong


def soak(seed: int, moves: int) -> list[str]:
    tally: dict[str, Counter[str]] = defaultdict(Counter)
    rng = random.Random(seed)
    file_systems = rng.choices(list(FILE_SYSTEMS), k=2)
    wrong = play(draw_stories(rng, moves), seed, tally, file_systems=file_systems)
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
