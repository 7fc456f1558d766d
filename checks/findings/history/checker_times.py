"""The part of checker.py that has time limits. Each is judged only while no other fault is near, and has a few seconds of grace for a busy machine."""
# Each closure is called in the turn of the loop that makes it.
# ruff: noqa: B020, B023
from record import *


def times(r):
    lists, vms = r.said("migration list"), r.said("vm list")
    for g in (g for g in r.guests if g.move in r.moves):
        source, shown = r.moves[g.move]["source"], lambda t0: [(c, m) for c in lists if c.asked > t0 for m in c.answer if m["id"] == g.move][:1]
        alone = lambda f, c: r.near(g.born - 5, c.t, None, [source, g.host, "controller"]) == [f]
        for f in r.near(g.born, min(g.end, g.loaded), ("power", "isolate", "freeze-all"), [g.host]):
            [r.judge(28, outcome(m) == "stayed", "its destination is lost", g.move, f.t, c.asked, m["phase"]) for c, m in shown(f.t + 13) if g.loaded == FAR and f.t > g.born and alone(f, c)]
        for f in r.near(g.ran, g.parent.end + 1 if g.parent else 0, ["power"], [source]):
            [r.judge(33, outcome(m) in ("lost", "completed"), "its source has rebooted", g.move, f.t, c.asked, m["phase"]) for c, m in shown(f.end + 8) if f.t > g.ran and alone(f, c)]
        for f in r.near(g.loaded, g.parent.end if g.parent else 0, ("cut", "isolate", "freeze", "freeze-all", "kill"), [source, g.host]):
            short = r.moves[g.move]["parameters"]["postcopy_timeout_ms"] < 10_000 and f.kind in ("isolate", "freeze-all")
            [r.judge(9 if f.kind in ("kill", "freeze") else 31, outcome(m) in ("completed", "stayed") or r.may_have("vm destroy", g.vm, g.born, c.t), "it did not mend", g.move, f.kind, f.t, c.asked, outcome(m))
             for c, m in shown(f.end + 15) if alone(f, c) and not short]
    for g, paused in ((g, t) for g in r.guests for t in g.pauses):
        back = min([t for t in g.resumes if t > paused], default=FAR)
        loaded = [o for o in r.guests if o.parent is g and paused < o.loaded < back]
        back < FAR and not loaded and r.judge(97, back < paused + 12 or r.near(paused, back, ("freeze-all",), [g.host]), "a long pause", g.vm, paused, back)
    for vm in {g.vm for g in r.guests}:
        held = [c for c in vms if any(v["spec"]["name"] == vm and v["state"] == "held" for v in c.answer)]
        for c in held:
            last = [g for g in r.copies(vm) if g.born < c.asked][-1]
            forgot = r.near(last.born - 1, c.t, OFF + ("rewind",) + STORE, [g.host for g in r.copies(vm) if g.end > last.born] + ["controller"])
            forgot or r.near(c.asked - 15, c.t) or r.judge(32, not any(o.t < c.asked - 10 for o in held if o.t > c.asked - 15), "it stays held", vm, c.asked)
        held and not r.near(held[0].t - 15, held[0].t, OFF) and r.judge(32, True)
    for c in r.said("migration postcopy"):
        for g in (g for g in r.arrivals(c.answer["id"]) if g.ran < FAR and not r.near(c.asked - 5, g.ran)):
            r.judge(208, g.ran < c.t + 5, "the precopy went on", g.move, c.asked, g.ran)
