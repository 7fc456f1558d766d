#!/usr/bin/env python3
"""checker.py RECORDS: holds what stress.py's clients were told against what its guests did. Each line of a breach begins with its promise.
This file has VMs and moves; checker_hosts.py has hosts, rules, rollouts and stores; checker_times.py has time limits."""
# Each closure is called in the turn of the loop that makes it.
# ruff: noqa: B023
import itertools
import json
import sys

sys.dont_write_bytecode = True
import checker_hosts
import checker_times
from record import *

SLACK = 0.7  # a guest's end is noticed so late


def guests(r):
    [r.judge(p, not any(l.e == "bad" and l.id == g.id for l in r.log), "a wrong page", g.vm, g.host) for g in r.guests if g.ran < FAR for p in (1, 2)]
    for g in r.guests:
        if g.parent and g.ran < FAR:
            lie = any("--resume" in c.words and g.end < c.t + SLACK for c in r.may_have("vm resolve", g.vm, g.ran, FAR))
            r.judge(11, lie or max(g.parent.resumes, default=0) < g.ran and g.parent.heir is g, "an earlier copy ran", g.vm, g.move, g.ran)
        g.move and r.judge(52, len(r.arrivals(g.move)) == 1, "launched twice", g.move)
        g.move or r.judge(12, not any(o.born < g.born < o.end - SLACK and o.ran < FAR for o in r.copies(g.vm)), "booted beside a copy", g.vm, g.born)
        r.judge(44, sum(o.mib for o in r.guests if o.host == g.host and o.born <= g.born < o.end - SLACK) <= r.start.capacity, "over capacity", g.host, g.born)
        if g.ran < FAR and not g.heir and g.end < r.rest:  # the VM died
            after = [o for o in r.guests if o.parent is g and o.loaded > max(g.resumes, default=0)]
            bound = [(g.parent, g.loaded - 1, max(g.parent.end, g.ran) + 1)] if g.parent and g.parent.end > g.end - 40 else []
            bound += [(o, o.loaded - 1, g.end) for o in after]
            cause = r.near(g.end - 2, g.end, OFF + ("kill-vmm",), [g.host]) or r.may_have("vm destroy", g.vm, g.end - 3, g.end) and any("--if-failed" not in c.words for c in r.may_have("vm destroy", g.vm, g.end - 15, g.end))
            cause = cause or not g.parent and r.near(g.born, g.born + 1, ("kill", "rewind", "full"), [g.host]) and not r.said("vm start", g.vm, g.born, g.born)
            short = lambda o: r.moves.get((o if o.parent is g else g).move, {}).get("parameters", {}).get("postcopy_timeout_ms", 0) < 10_000
            cause = cause or any(r.near(t0, t1, OFF + ("kill-vmm", "rewind") + ("isolate", "freeze-all", "cut") * short(o), [o.host, g.host]) for o, t0, t1 in bound)
            r.judge(3 if not bound else 7, cause, "a VM died with no cause", g.vm, g.host, g.end)
    [r.judge(54, False, "crash", c.node, c.t, getattr(c, "why", "")) for c in r.of["crash"] if not c.node.startswith("etcd")]
    r.judge(54, not any(r.of["end"][0].left.values()), "left behind", r.of["end"][0].left)


def is_forgotten(r: Record, host: str, call: Row) -> bool:
    """Whether the store has gone back to a time when the host was removed, and nobody has since added it or said `host confirm`."""
    def has_worked(removal: Row) -> bool:
        """One that got no answer has worked if the next answer is that there is no such host."""
        answers = sorted((c for c in r.asked("host remove", host, removal.asked) if c.rc in (0, 2, 3)), key=lambda c: c.t)
        return bool(answers) and answers[0].rc != 3

    def was_removed(t: float) -> bool:
        removals = filter(has_worked, r.may_have("host remove", host, 0, t + 1))
        return any(not [c for c in r.said("host add", host) if removal.t < c.asked and c.t < t] for removal in removals)

    ends = r.said("host add", host) + r.said("host confirm")
    return any(was_removed(f.back_to) and not [c for c in ends if f.t + 1 < c.asked and c.t < call.asked] for f in r.near(0, call.t, ["old-store"]))


def answers(r):
    during = lambda g, c: g.born < c.asked and g.end > c.t + SLACK
    latest = lambda g, t: g.ran < t and not (g.heir and g.heir.loaded < t + SLACK)
    [r.judge(89, c.rc in (0, 1, 2, 3, 4, 124), c.words, c.rc, c.asked) for c in r.calls]
    for c in r.asked("vm start"):
        born = [g for g in r.copies(c.what) if not g.move and c.asked < g.born < c.t]
        c.rc or r.judge(90, [g for g in born if g.host == (c.flag("--host") or c.answer["host"])], "not booted", c.what, c.asked)
        c.rc in (2, 3) and r.judge(89, not born or r.may_have("vm start", c.what, c.asked, c.t), "booted though refused", c.what, c.asked)
    for c in r.said("vm migrate"):
        m, asked = c.answer, c.flag("--postcopy")
        "--no-wait" in c.words or r.judge(90, [g.host for g in r.arrivals(m["id"]) if g.ran < c.t] == [c.flag("--to") or m["destination"]], "not moved", c.what, c.asked)
        r.judge(207, m["parameters"]["postcopy"] == (asked or "auto"), "other parameters", c.words, m["parameters"], c.asked)
    [r.judge(18, not any(during(g, c) for g in r.copies(c.what)), "a copy is left", c.words, c.asked) for c in r.said("vm destroy")]
    [r.judge(18, not any(during(g, c) for g in r.copies(c.what)) or r.near(c.asked, c.t, ["empty-store"]), "a live VM is said not to exist", c.words, c.asked) for c in r.asked("vm destroy") if c.rc == 2]
    [r.judge(29, not any(g.ran < FAR for g in r.arrivals(c.answer["id"])) or r.near(c.asked, c.t + 5, ["rewind"]), "it moved", c.answer["id"], c.asked) for c in r.said("migration cancel")]
    for c in r.said("migration show"):
        newer = [g for g in r.copies(c.what) if g.move and g.born < c.asked - 1 and g.born > min([o.born for o in r.arrivals(c.answer["id"])], default=FAR)]
        newer = [g for g in newer if g.born > max(o.born for o in r.copies(c.what) if not o.move and o.born < c.t) and any(o.end > c.t + SLACK for o in r.copies(c.what) if o.born < c.t)]
        r.judge(208, not newer or c.answer["phase"] not in ENDED or r.near(min(g.born for g in newer) - 1, c.t, STORE), "an older move", c.what, c.answer["id"], newer and newer[-1].move, c.asked)
    for c in r.said("vm resolve"):
        needy = [g for g in r.copies(c.what) if g.parent and g.parent.end > c.asked and during(g, c) and g.end > c.t + 2]
        r.judge(92, "--discard" in c.words or not any(g.ran < FAR for g in needy), "resumed beside a copy", c.words, c.asked)
    for c in r.said("vm list"):
        doubt = r.near(0, c.t, ["empty-store"]) and not r.said("host confirm", None, r.near(0, c.t, ["empty-store"])[-1].t, c.asked - 5)
        for v in c.answer:
            name, state, note = v["spec"]["name"], v["state"], v["reason"] or ""
            live = [g for g in r.copies(name) if during(g, c) and latest(g, c.asked) and g.ran < c.asked - 0.3]
            state == "failed" and r.judge(16, doubt or not any(g.end > c.t + 15 or not g.parent for g in live), "it lives", name, note, c.asked)
            state == "failed" and r.judge(10, doubt or not any(g.host == v["host"] for g in live), "not killed first", name, note, c.asked)
            state == "unknown" and r.judge(17, all(f"`{g.host}`" in note for g in live), name, note, c.asked)
            frozen = lambda since: sum(min(f.end, c.t) - max(f.t, since) for f in r.near(since, c.t, ("freeze", "freeze-all"), ["controller"]) if since < c.t)
            state == "running" and not note and r.judge(20, any(g.host == v["host"] and g.ran < c.t and g.end > c.asked - 6 - frozen(g.end) for g in r.copies(name)), "not running", name, v["host"], c.asked)
            r.judge(99, "TWO COPIES" not in note or sum(g.born < c.t and g.end > c.asked and not (g.pauses and max(g.pauses) > max(g.resumes, default=0) and max(g.pauses) < c.asked) for g in r.copies(name)) > 1, "a false alarm", name, c.asked)
        names = {v["spec"]["name"] for v in c.answer}
        for g in (g for g in r.guests if during(g, c) and latest(g, c.asked) and g.ran < c.asked - 1 and not doubt):
            r.judge(20, g.vm in names or is_forgotten(r, g.host, c), "not listed", g.vm, g.host, g.born, c.asked)
        if r.rest < c.asked < r.of["last-drain"][0].t:
            listed = sorted((v["spec"]["name"], v["host"], v["state"]) for v in c.answer if v["state"] != "failed")
            r.judge(20, listed == sorted((g.vm, g.host, "running") for g in r.guests if during(g, c)), "at rest", listed)


def lives(r):
    """A VM that was booted stays listed until it is destroyed, and no longer. One that is `failed` does not come back."""
    for vm in {g.vm for g in r.guests}:
        last = None  # what is known, and since when
        for c in sorted(r.said("vm start,vm destroy", vm) + r.said("vm list"), key=lambda c: c.t):
            if c.verb != "vm list":
                last = ("booted" if c.verb == "vm start" else "gone", c)
                continue
            states = {v["state"] for v in c.answer if v["spec"]["name"] == vm}
            if last and last[1].t < c.asked and not r.near(last[1].asked - 12, c.t, STORE) and not [o for o in r.may_have("vm start" if last[0] == "gone" else "vm destroy", vm, last[1].asked, c.t) if o is not last[1]]:
                last[0] == "booted" and r.judge(35, states, "it is not listed", vm, last[1].t, c.asked)
                last[0] == "gone" and r.judge(18, not states, "it is listed again", vm, last[1].t, c.asked)
                last[0] == "failed" and r.judge(16, states <= {"failed", "unknown"}, "it is back", vm, states, last[1].t, c.asked)
            if states == {"failed"} and last and last[0] == "booted":
                last = ("failed", c)
    for m in (m for m in r.moves.values() if m["phase"] == "failed" and r.arrivals(m["id"])):
        g = r.arrivals(m["id"])[0]
        r.judge(26, r.near(g.born - 8, g.end + 1, None, [m["source"], m["destination"], "controller"]) or r.may_have("vm destroy", g.vm, g.born - 1, g.end) or "converge" in m["failure"]["message"] or "queue" in m["failure"]["message"], "it failed for nothing", g.vm, g.born, m["failure"])


def moves(r):
    told, lost_store = {}, lambda t0, t1: r.near(t0 - 1, t1, STORE)
    rows = lambda c: c.answer if c.verb == "migration list" else c.answer["moves"] if c.verb.startswith("report") else [c.answer]
    for c in sorted((c for c in r.calls if c.answer and c.rc in (0, 1) and c.verb in ("migration list", "migration show", "vm migrate", "report --since")), key=lambda c: c.t):
        for m in rows(c):
            id, now = m.get("id") or m["migration"], (outcome(m), (m.get("failure") or {}).get("message"))
            if id in told and told[id][1] < c.asked and not lost_store(told[id][1], c.t):
                r.judge(19, told[id][0] == now, id, told[id][0], now, c.verb, c.asked)
            if m["phase"] in ENDED and now[0] != "in-doubt" and told.get(id, [None])[0] != now:
                told[id], there = (now, c.t), [g for g in r.arrivals(id) if g.ran < FAR]
                now[0] == "completed" and r.judge(13, there and there[0].ran < c.t, "it never ran there", id)
                now[0] == "stayed" and r.judge(15, not there, "it ran there", id, c.asked)
                family = [g for o in r.arrivals(id) for g in (o, o.parent, o.heir) if g]
                now[0] == "lost" and r.judge(16, not any(g.ran < FAR and g.end > c.t + SLACK and (g.move == id or g.born > c.t or max(g.resumes, default=0) > c.t) for g in family), "lost, and alive", id, c.asked)
    last = next(c for c in r.said("migration list") if c.asked > r.rest)
    report = next(c for c in r.said("report --since") if c.asked > r.rest).answer
    reported, last = Counter((m["migration"], outcome(m)) for m in report["moves"]), {m["id"]: m for m in last.answer}
    events = Counter((e["migration"], outcome(e)) for e in r.events if e["event"] == "migration" and e["phase"] in ENDED)
    any_loss = lost_store(0, FAR)
    for id, m in last.items():
        end, there = outcome(m), r.arrivals(id)
        unsure = there and there[0].parent and r.near(there[0].born, there[0].end + 1, OFF + ("rewind",), [m["destination"]])
        both = there and all(r.near(there[0].born - 1, FAR, OFF + ("rewind",), [m[side]]) for side in ("source", "destination"))
        r.judge(23, m["phase"] in ENDED and (end != "in-doubt" or unsure or both), id, end, m["source"], m["destination"], m["failure"])
        any_loss or r.judge(96, events[id, end] == 1, id, end, events[id, end])
        r.judge(157, reported[id, end] == 1, id, end, "is in the report", reported[id, end], "times")
        if end == "completed" and m["downtime_us"] and there and there[0].parent and not r.near(0, there[0].ran, ["clock"]):
            true = there[0].ran - max(t for t in there[0].parent.pauses if t < there[0].ran)
            r.judge(13, m["downtime_us"] / 1e6 > true * 0.9 - 0.005, "downtime", id, m["downtime_us"], int(true * 1e6))
    [r.judge(19, id in last or len(last) >= 1000 or lost_store(t, FAR), "forgotten", id) for id, (_, t) in told.items() if t < r.rest]
    gap_ms = report.get("dropped_until_ms")
    is_in_gap = lambda g: gap_ms and (g.ran + r.start.wall <= gap_ms / 1000 or r.near(0, FAR, ["clock"], ["controller"]))
    is_admitted = lambda g: is_in_gap(g) and lost_store(g.ran + 1, FAR)  # it went with a store, and the report says so
    [r.judge(157, any(id == g.move for id, _ in reported) or is_admitted(g), "a move is missing", g.move, g.ran) for g in r.guests if g.move and g.ran < r.rest]
    r.judge(157, len({id for id, _ in reported}) == len(report["moves"]) and report["totals"]["completed"] == sum(end == "completed" for _, end in reported), "totals")


def check(raw):
    r = Record(raw)
    [part(r) for part in (guests, answers, lives, moves, checker_times.times, *checker_hosts.PARTS)]
    return r


def main(folder):
    r = check(load(folder))
    found = r.found
    print(json.dumps({"requests": len(r.calls), "moves": Counter(map(outcome, r.moves.values())), "faults": Counter(f.kind for f in r.faults), "hooks": len(r.hooks),
                      "judged": dict(sorted(r.tried.items())), "breaches": Counter(f[0] for f in found)}))
    for _, group in itertools.groupby(sorted(found, key=lambda f: f[0]), lambda f: f[0]):
        [print(*(str(w)[:250] for w in f)) for f in list(group)[:4]]
    return len(found)


if __name__ == "__main__":
    sys.exit(int(bool(main(sys.argv[1]))))
