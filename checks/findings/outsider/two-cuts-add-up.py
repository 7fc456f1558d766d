#!/usr/bin/env python3
"""Two cuts, each shorter than the postcopy timeout of 10 s, with 12 s between them in which the path is whole and the destination's agent is down.
That agent was also restarted in the first cut; with `control` it was not. About 40 s."""
from trial import *

fleet = Fleet(isolate(), "ab", rate="50mbit")
move = in_postcopy(fleet, "a", "b", 10)
agent, cuts = move.destination, []


def cut(*steps):
    began = now()
    fleet.rules(move.id, faults.apart([move.source], [agent]))
    for at, step in steps:
        time.sleep(max(0, began + at - now())), step()
    fleet.rules(move.id, None)
    cuts.append(now() - began)


with agent.hands:
    restart = [] if "control" in sys.argv else [(0.5, agent.kill), (0.5, agent.start)]
    cut(*restart, (8, agent.kill))
    time.sleep(12)
    move.guest.alive or give_up("the guest died before the second cut")
    cut((0, agent.start), (8, lambda: None))
max(cuts) < 9.9 or give_up("this machine is too busy to time a cut")
word, m = outcome(fleet, move)
verdict(fleet, word != "completed", f"after cuts of {cuts[0]:.1f} and {cuts[1]:.1f} s, 12 s apart, the VM is {word}{': ' + m['failure']['message'] if m['failure'] else ''}")
