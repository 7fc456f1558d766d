"""The half of checker.py that has hosts, rules, rollouts and stores."""
# Each closure is called in the turn of the loop that makes it.
# ruff: noqa: B020, B023
import itertools

from record import *

OUT = "draining", "patching", "returning"
on = lambda r, host, t0, t1: [g for g in r.guests if g.host == host and g.born < t1 and g.end > t0 + 0.7]
first = lambda calls: min([c.asked for c in calls], default=FAR)


def hosts(r):
    for c in r.said("host drain"):
        until = first(o for o in r.asked("host uncordon,host remove", c.what, c.t) if o.rc not in (2, 3))
        r.judge(14, not on(r, c.what, c.t, until), "a VM on a drained host", c.what, c.t, [(g.vm, round(g.born - r.start.t, 2)) for g in on(r, c.what, c.t, until)])
    [r.judge(92, not [g for g in on(r, c.what, c.t, c.asked) if not r.near(c.asked - 4, c.t)], "removed with a VM", c.what, c.asked) for c in r.said("host remove")]
    lists = r.said("host list")
    for c, h in ((c, h) for c in lists for h in c.answer):
        r.judge(44, h["used_mib"] <= h["capacity_mib"], h, c.asked)
        r.judge(144, h["reachable"] or r.near(c.asked - 12, c.t, None, [h["name"]]) or r.near(c.asked - 12, c.t, ("isolate", "cut-from-agents", "freeze-all", *STORE), ["controller"])
                or r.asked("host add", h["name"], c.asked - 2, c.t) or "confirm" in (h["unreachable_reason"] or ""), h["name"], h["unreachable_reason"], c.asked)
        h.get("consolidating") and r.judge(142, c.asked < r.rest, "never opened", h["name"])
        r.rest < c.asked and r.judge(54, not h["cordoned"], "a cordon is left", h["name"])
    for one, next in itertools.pairwise(lists):
        r.judge(48, next.t - max([one.t] + [f.end for f in r.near(one.t, next.t, None, ["controller"])]) < 25 or next.t > r.rest, "no leader", one.t, next.t)
    for f in r.near(0, FAR, ["no-quorum"]):
        r.judge(49, not [g for g in r.guests if f.t < r.ordered(g) + 0.1 and g.born < f.end or f.t + 5 < g.born < f.end and not r.near(f.t - 5, g.born, None, [g.host])], "a start with no quorum", f.t)
    looks = [[c.answer for c in r.said(verb, None, r.rest, r.of["last-drain"][0].t)] for verb in ("vm list", "host list", "migration list")]
    r.judge(53, all(len(seen) == 2 and seen[0] == seen[1] for seen in looks), "a dry run has changed something")
    last = r.asked("host drain", None, r.of["last-drain"][0].t)[0]
    r.judge(43, last.rc == 0 or last.rc == 3 and any(w in json.dumps(last.answer) for w in ("has room for", "anti-affinity")), "the last drain", last.rc, last.answer)


def rules(r):
    lost = [(f.t - 12, f.end) for f in r.near(0, FAR, STORE)]
    resets = lambda verb, what: lost + [(c.asked, c.t + 20 * (c.rc == 4)) for c in r.asked(verb, what) if c.rc not in (2, 3)]
    setting = lambda c, key: c.words[3][len(key) + 1:] or None
    label = {(h, key): r.register(None, [(c, setting(c, key)) for c in r.asked("host label", h) if c.words[3].startswith(key)], resets("host remove", h)) for h in r.start.hosts for key in ("zone", "pool")}
    cordon = {h: r.register(False, [(c, c.verb != "host uncordon") for c in r.asked("host cordon,host drain,host uncordon", h)], resets("host remove", h)) for h in r.start.hosts}
    names = {g.vm for g in r.guests if g.vm[0] == "r"}
    pin = {vm: r.register(False, [(c, c.verb == "vm pin") for c in r.asked("vm pin,vm unpin", vm)], resets("vm destroy", vm)) for vm in names}
    rule = {(vm, flag): r.register(None, [(c, c.flag(flag) if c.verb == "vm set" else None) for c in r.asked("vm set,vm unset", vm) if flag in c.words], resets("vm destroy", vm))
            for vm in names for flag in ("--host-selector", "--streams", "--anti-affinity-group")}
    group = lambda vm, *when: rule[vm, "--anti-affinity-group"](*when) if vm in names else f"g{int(vm[1]) % 2}" if int(vm[1]) < 6 else None
    for g in r.guests:
        m, when = r.moves.get(g.move), (r.ordered(g), g.born)
        asked = r.may_have("vm migrate", g.vm, *when)
        when = (min([when[0]] + [c.asked for c in asked if c.rc == 4 or c.answer and c.answer["id"] == g.move]), g.born)
        r.judge(199 if r.asked("rollout start") else 202, cordon[g.host](*when) is not True, "a VM came to a cordoned host", g.vm, g.host, g.born)
        if (mine := group(g.vm, *when)) not in (None, ANY):
            r.judge(44, not [o for o in on(r, g.host, g.born, when[0]) if o.vm != g.vm and o.ran < when[0] and group(o.vm, *when) == mine and not (o.heir and o.heir.ran < g.born)], "one group", g.vm, g.host, g.born)
        if m:
            pools = {label[m[side], "pool"](*when) for side in ("source", "destination")}
            r.judge(139, len(pools) == 1 or ANY in pools or any("--to" in c.words for c in asked), "left its pool", g.vm, g.move, g.born)
            "the controller cancelled it" in str(m["failure"]) and r.judge(203, not any(c.answer and c.answer["id"] == g.move for c in asked), "redirected", g.move)
        if m and g.vm in names:
            wants, has, streams = rule[g.vm, "--host-selector"](*when), label[g.host, "zone"](*when), rule[g.vm, "--streams"](*when)
            r.judge(139, pin[g.vm](*when) is not True, "a pinned VM moved", g.vm, g.born)
            r.judge(139, wants in (None, ANY) or has is ANY or wants == f"zone={has}", "against its selector", g.vm, g.host, g.born)
            r.judge(139, streams is ANY or m["parameters"]["streams"] == int(streams or 3), "lasting parameters", g.vm, streams, m["parameters"], g.born)
    for c, h in ((c, h) for c in r.said("host list") for h in c.answer):
        r.judge(202, h["cordoned"] or cordon[h["name"]](c.asked, c.t) is not True, "a cordon is lost", h["name"], c.asked)
        [r.judge(202, label[h["name"], key](c.asked, c.t) in (ANY, h.get("labels", {}).get(key)), "a label", h["name"], key, c.asked) for key in ("zone", "pool")]
    for c, vm in ((c, vm) for c in r.said("vm rules") for vm in names):
        row = next((row for row in c.answer if row["vm"] == vm), {})
        r.judge(202, pin[vm](c.asked, c.t) in (ANY, row.get("pinned", False)) and group(vm, c.asked, c.t) in (ANY, row.get("anti_affinity_group")), "a rule", vm, row, c.asked)


def rollouts(r):
    starts, kinds = r.asked("rollout start"), r.of["hooks"][0].hooks
    for start, end in zip(starts, [c.asked for c in starts[1:]] + [FAR]):
        looks = [c for c in r.said("rollout status", None, start.asked, end) if c.asked > start.asked and not r.near(start.asked - 12, c.t, STORE)]
        earlier = {c.answer["started_ms"] for c in r.said("rollout status", None, 0, start.asked) if c.t < start.asked}  # a start with no answer may not have been saved
        looks = [c for c in looks if c.answer["started_ms"] not in earlier]
        looks = [c for c in looks if c.answer["started_ms"] == looks[-1].answer["started_ms"]]
        hooks, old = [h for h in r.hooks if start.asked < h.t < end], r.near(start.asked - 12, end, STORE)
        stages, patches = lambda c: {h["name"]: h["stage"] for h in c.answer["hosts"]}, [h for h in hooks if h.kind in ("patch", "hand")]
        for c in looks:
            policy, out = c.answer["policy"], [name for name, stage in stages(c).items() if stage in OUT]
            r.judge(45, len(out) <= (policy["max_unavailable"] or 99) and max(Counter(r.start.hosts.index(h) // 2 for h in out).values(), default=0) <= (policy["max_unavailable_per_rack"] or 99), out, c.asked)
            left = policy.get("checks", {}).get("canaries", 0) - [*stages(c).values()].count("patched")
            left > 0 and r.judge(148, len(out) <= left or r.may_have("host remove", None, start.asked, c.t), "more than the canaries are out", out, c.asked)
            r.judge(47, c.answer["state"] not in ("running", "blocked") or c.answer["failures"] <= policy["max_failures"] or set(stages(c).values()) <= {"patched", "failed"}, "not paused", c.asked)
            [r.judge(14, not on(r, name, c.t, c.asked), "a VM on a host that is patching", name, c.asked) for name, stage in stages(c).items() if stage == "patching"]
            c.answer["state"] == "aborted" and r.judge(199, "draining" not in stages(c).values() or c.asked < first(r.asked("rollout abort", None, start.asked)) + 10, "still draining", c.asked)
            for name in (name for name, stage in stages(c).items() if stage == "patched"):
                mine = [h for h in hooks if h.host == name and h.t < c.t]
                r.judge(46, any(h.status == 0 for h in mine if h.kind in ("patch", "hand")) and r.near(min(h.t for h in mine) - 3, c.t, OFF, [name]), "patched with no hook or reboot", name, c.asked)
                "check" in kinds and r.judge(147, [h.status for h in mine if h.kind == "check"][-1:] == [0], "patched with no check", name, c.asked)
        for pause in r.said("rollout pause", None, start.asked, end) * (not old):
            until, was = first(c for c in r.asked("rollout resume,rollout abort", None, pause.t) if c.rc not in (2, 3)), stages(pause)
            for c in (c for c in looks if pause.t < c.asked and c.t < until):
                r.judge(47, not [n for n, s in stages(c).items() if was.get(n) == "waiting" and s in OUT or was.get(n) == "draining" and s in OUT[1:]], "it went on in a pause", pause.t, c.asked)
        for h in patches:
            old or r.judge(46, [o.host for o in patches].count(h.host) == 1, "a second hook", h.host, h.t)
            boot = first(Row(asked=f.end) for f in r.near(h.end, FAR, OFF, [h.host]) if f.t > h.end - 0.2 or f.end > h.end) if h.status != 1 and not r.near(h.t, h.end - 0.01, ["reboot"], [h.host]) else h.end
            closed = min(boot, first(r.asked("rollout done", h.host, h.t)) if h.kind == "patch" else FAR)
            old or r.judge(46, not on(r, h.host, h.t, min(closed, h.end + 20)), "a VM on a host that its hook may reboot", h.host, h.t)
            for c in r.asked("host uncordon,host remove", h.host, h.t, min(closed, h.end + 20) if h.status == 255 else h.end):
                c.asked > h.t and c.t < (closed if h.status == 255 else h.end) and (c.verb == "host uncordon" or c.t < h.end) and not old and r.judge(198, c.rc, "accepted", c.words, c.asked)
            "install" in kinds and not old and r.judge(150, any(o.kind == "install" and o.host == h.host and o.status == 0 and o.end < h.t for o in hooks), "no install", h.host, h.t)
        if start.rc == 0:
            unpatched = set(r.start.hosts) - {h.host for h in patches if h.status == 0}
            r.judge(200, not unpatched, "not patched", unpatched, start.asked)
        if start.flag("--moves-per-host") and looks:
            planned = [g for g in r.guests if g.parent and g.ran < FAR and looks[0].t < r.ordered(g) and g.born < max([0] + [c.asked for c in looks if c.answer["ended_ms"] is None]) and not r.may_have("vm migrate", g.vm, r.ordered(g), g.born)]
            [r.judge(45, not [o for o in planned if o.parent.host == g.parent.host and o.born < g.born < o.ran], "two moves leave", g.parent.host, g.born) for g in planned]
    drained = lambda f: max(c.t for c in r.said("host drain", f.nodes[0], 0, f.t))
    reopened = lambda f: [c for c in r.asked("host uncordon", f.nodes[0], drained(f), f.t) if c.rc not in (2, 3)]  # by the rollouts' operator, who opens failed hosts
    [r.judge(14, not on(r, f.nodes[0], f.t - 0.7, f.t) or (reopened(f) if f.why == "drain" else r.near(f.t - 40, f.t, STORE)), "a reboot that decant allowed has killed a VM", f.nodes, f.why, f.t) for f in r.near(0, FAR, ["reboot"])]


def mornings(r):
    where = lambda t: {g.vm: g for g in r.guests if g.ran < t < g.end and not (g.heir and g.heir.ran < t)}
    for c in (c for c in r.said("rebalance back") if c.flag("--to")):
        was, later = where([d for d in r.asked("host drain", c.flag("--to"), 0, c.asked)][-1].asked), where(c.t)
        root = lambda g: root(g.parent) if g.parent else g
        settled = lambda g: g.ran < r.asked("host drain", g.host, 0, c.asked)[-1].asked - 15 or not r.near(g.ran - 15, g.ran + 15)
        away = [vm for vm, g in was.items() if g.host == c.flag("--to") and settled(g) and vm in later and root(later[vm]) is root(g) and later[vm].host != g.host]
        r.judge(159, not away, "not back", away, c.asked)
    [r.judge(160, c.rc != 124 or r.near(c.asked, c.t), "it did not end", c.words, c.asked) for c in r.asked("rebalance back,rebalance spread") if c.flag("--timeout") != "15s"]


def stores(r):
    for c in (c for c in r.asked("vm start,vm resolve") if c.rc != 4):
        losses = r.near(0, c.t, STORE)
        if "host confirm" in c.err:
            r.judge(98, losses and (c.asked < losses[-1].end + 20 or r.near(losses[-1].t - 15, losses[-1].end, None, r.start.hosts)), "a false alarm", c.asked, c.err)
    for f in r.near(0, FAR, STORE):
        written = f.kind == "empty-store" or [g for g in r.guests if f.back_to + 0.5 < g.born < g.ran < f.t - 0.5 and not r.near(g.born, f.t, None, [g.host])]
        confirm = first(r.asked("host confirm", None, f.t))
        if written:
            r.judge(98, not [c for c in r.said("vm start,vm resolve", None, f.t, confirm) if c.asked > f.t + 1.5 and c.t < confirm], "a boot before `host confirm`", f.t)
            for c in (c for c in r.said("host list", None, f.t, confirm) if c.asked > f.t + 1.5 and c.t < confirm):
                for h in (h for h in c.answer if h["reachable"] and not on(r, h["name"], f.t - 2, c.t) and not r.may_have("host uncordon,host add", h["name"], f.t, c.t)):
                    r.judge(51, h["cordoned"], "an empty host is open", h["name"], f.t, c.asked)


PARTS = hosts, rules, rollouts, mornings, stores
