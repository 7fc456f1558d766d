#!/usr/bin/env -S SUITE=trixie+devices PYTHONPATH=checks/findings/proxy python3 -B
"""soak.py SEED MOVES: moves domains that write to their disks, UEFI variables and TPM, under faults and their tenants' events.
After each move the guest is stopped and started from its definition, and must find every write that was confirmed to it. See journal/files-soak.md.

DECANT_BIN names the directory that has decant. KEEP=DIRECTORY saves the logs of a run that fails. ONLY='3 7' makes only those moves.
With EVENTS=all or EVENTS='panic,reset', every move but the first by each way has one of those events.
"""

import os
import random
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator

import rig
from domain import SHARED, Domain, digests, prepare_storage
from hosts import Host, start_controller
from judge import REFUSED, Violation, gaps
from move import CALLS, COMMANDS, SIGHTS, Move, Plan
from rig import W, say, sh
from tenant import CHANGES_IMAGES, EVENTS, STEPS, TenantMove

# A controller moves nothing from a host that has a proxy, so its ways come first.
WAYS = ["the engine", "QEMU's stream", "the proxy's engine", "the proxy's stream"]
SHARES = [4, 3, 3, 2]
OPTIONS = ["", "", "--suspend", "--dname {name}"]
FAULTS = ["cancel", "kill agent", "kill libvirtd", "kill QEMU", "power cut", "full disk"]
RARE_FAULTS = ["a bystander at its path", *(f"virsh {it}" for it in COMMANDS)]
MOVES_OF_A_DOMAIN = 4


def deck(rng: random.Random, cards: list[str]) -> Iterator[str]:
    """Deals every card before any comes again, so that a short run draws each."""
    while True:
        yield from rng.sample(cards, len(cards))


def deal_events(rng: random.Random, events: list[str]) -> Iterator[tuple[str, str]]:
    """Deals each event at each step before any pair comes again, and every event in each round."""
    while True:
        shuffled, steps = rng.sample(events, len(events)), rng.sample(STEPS, len(STEPS))
        for shift in range(len(steps)):
            yield from ((event, steps[(index + shift) % len(steps)]) for index, event in enumerate(shuffled))


def draw_plans(rng: random.Random, moves: int) -> Iterator[Plan]:
    faults, calls, options = deck(rng, FAULTS * 3 + RARE_FAULTS), deck(rng, [*CALLS, *SIGHTS]), deck(rng, OPTIONS)
    chosen = os.environ.get("EVENTS")
    events = deal_events(rng, EVENTS if chosen in (None, "all") else chosen.split(","))
    ways = [way for way, share in zip(WAYS, SHARES, strict=True) for _ in range(share)]
    made: Counter[str] = Counter()
    for index in range(moves):
        way = ways[index * len(ways) // moves]
        # Of five moves by each way, the first has no fault and must complete, two have faults, and two have an event.
        turn = made[way] % 5
        has_event = made[way] > 0 if chosen else turn > 2
        made[way] += 1
        if has_event:
            event, step = next(events)
            yield Plan(way, False, rng.random() < 0.6, step, [], event=event)
            continue
        kinds = [next(faults) for _ in range(rng.choice([1, 1, 2]))] if turn else []
        if "proxy" in way and turn == 2:
            kinds.append("kill proxy")
        if "proxy" in way and made[way] == 6:
            yield Plan(way, False, False, "the end", [], REFUSED)
            continue
        sides = list(dict.fromkeys((kind, rng.choice(["source", "destination"])) for kind in kinds))
        yield Plan(way, index % 6 == 5, rng.random() < 0.6, next(calls) if kinds else "the end", sides, next(options) if "proxy" in way else "")


def make_bystanders(hosts: list[Host], rng: random.Random) -> dict[str, str]:
    """Leaves on each host a domain that has run and is shut off. Gives the digests of their files."""
    files = []
    for host in hosts:
        domain = Domain(f"bystander-{host.name}", host, rng)
        domain.add_checkpoint("monday")
        host.virsh(f"destroy {domain.name} --graceful")
        files += domain.files()
    if missing := [it for it in files if not it.exists()]:
        raise RuntimeError(f"a bystander lacks {missing}")
    return digests(files)


def soak(seed: int, moves: int) -> list[str]:
    # A host that does not trust its peers takes no domain from storage that is mounted otherwise.
    sh(f"mount -n --bind -o nosymfollow,nodev {SHARED} {SHARED}")
    hosts = [Host("a"), Host("b")]
    prepare_storage(hosts)
    bystanders = make_bystanders(hosts, random.Random(seed))
    for host in hosts:
        host.serve()
    controller = start_controller(hosts)
    tally: dict[str, Counter[str]] = defaultdict(Counter)
    writes: Counter[str] = Counter()
    domain, way, wrong = None, WAYS[0], []
    plans = list(draw_plans(random.Random(seed), moves))
    for index, plan in enumerate(plans):
        if str(index) not in os.environ.get("ONLY", str(index)).split():
            continue
        rng = random.Random(f"{seed} {index}")
        if plan.way != way:
            way = plan.way
            if "proxy" in way:
                controller.kill()
            for host in hosts:
                # Without a proxy, QEMU's stream copies local disks only between hosts that trust each other.
                host.serve(has_proxy="proxy" in way, trusts_peers=way == "QEMU's stream")
        # libvirt takes no internal snapshot of a domain that has variables in a raw file.
        has_state, own_base_on = plan.event != "internal snapshot", hosts * (plan.event in CHANGES_IMAGES)
        domain = domain or Domain(f"web{index}", rng.choice(hosts), rng, "stream" in plan.way, has_state, own_base_on)
        domain.host.virsh(f"autostart {domain.name} {rng.choice(['', '--disable'])}")
        domain.add_checkpoint(f"before-{index}")
        say(f"{index}: {domain.name} from {domain.host.name}: {plan}")
        move = (TenantMove if plan.event else Move)(domain, hosts[domain.host is hosts[0]], plan, rng)
        try:
            ending = move.run(bystanders)
        except Violation as violation:
            ending = "wrong"
            wrong.append(f"move {index}: {violation}")
            say(f"    WRONG: {violation}; libvirt says {[it.state(domain.name) for it in move.hosts.values()]}")
            keep_logs(f"{seed}-{index}")
            move.clear_up()
        say(f"    {ending}: {move.said[-300:]!r}")
        kinds = [plan.way, domain.base, *move.kinds] + ["a paused guest"] * plan.is_paused + [plan.option] * bool(plan.option)
        moment = plan.moment if move.was_on_time else "the end"
        for kind in [*kinds, f"an event at {moment}" if plan.event else f"a fault at {moment}" if plan.faults else "no fault", "all"]:
            tally[kind][ending] += 1
        is_last = index + 1 == moves or plans[index + 1].way != plan.way or (index + 1) % MOVES_OF_A_DOMAIN == 0
        is_last = is_last or plan.event in CHANGES_IMAGES or plans[index + 1].event in CHANGES_IMAGES
        if is_last or ending in ("died", "wrong") or move.kinds & {"virsh snapshot", "virsh checkpoint"}:
            writes.update(store for store, _ in domain.ledger.confirmed)
            domain.remove(hosts)
            domain = None
    for kind, endings in sorted(tally.items()):
        print(f"{kind:44}{endings.total():4}: {', '.join(f'{count} {ending}' for ending, count in sorted(endings.items()))}")
    print("confirmed writes:", ", ".join(f"{count} to {store}" for store, count in sorted(writes.items())))
    is_whole = not {"ONLY", "EVENTS"} & set(os.environ)
    if is_whole and not wrong and (missing := gaps([*FAULTS, *RARE_FAULTS, *EVENTS, *OPTIONS[2:], REFUSED, "kill proxy", "a paused guest"], WAYS, tally)):
        raise RuntimeError(f"the run proves too little: {'; '.join(missing)}")
    return wrong


def keep_logs(name: str) -> None:
    if kept := os.environ.get("KEEP"):
        to = os.path.abspath(f"{kept}/{name}")
        sh(f"""mkdir -p '{to}'; cd {W}; ls -lR --full-time shared ?/etc/libvirt/qemu ?/var/lib/libvirt >'{to}/files'
            cp -r --parents */*.log ?/logs shared/*.console ?/etc/libvirt/qemu ?/run/libvirt/qemu/*.xml ?/var/lib/libvirt/decant ?/var/log/swtpm '{to}'""", check=False)


if __name__ == "__main__":
    if len(sys.argv) != 3 or not all(it.isdigit() for it in sys.argv[1:]):
        sys.exit(__doc__)
    rig.main(lambda: soak(int(sys.argv[1]), int(sys.argv[2])), limit=60 * int(sys.argv[2]))
