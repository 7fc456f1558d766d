# Model checking: the real state machines, with a fault between any two actions

## The problem

A night has 4,800 moves, so a race that strikes once in ten thousand corrupts a guest every other night. Tests with real processes try the orders
that we think of, or that chance gives. They rarely kill an agent between recording a step and acting on it, and then fail the other host too.

## Options

| option | |
| --- | --- |
| A specification in TLA+ or the like | Not built. It would check a second description, which can drift from the code without any test failing. |
| The whole engine under a deterministic scheduler | Not built. Every socket, clock and system call would need a stand-in, on the path whose speed matters most. |
| **The real `Backlog`, `Claims`, handshake and handover, inside a small model of the drivers** | **Chosen**, with the real `stage.rs` under `shuttle` for what the model takes as one action. The price: the drivers were described twice, until [they became state machines](#the-real-handovers-in-place-of-the-copies) too. |

## Every state of small worlds (`crates/core/tests/model`, with `stateright`)

The wire keeps no order. A frame may land at any time, even after its stream, its session or the agent it was meant for has gone. An agent may die
between recording, acting and telling. The faults are: a stream or session written off, with its frames lost or late; a frame or any earlier step
replayed; a cancellation or a timeout on either side; an agent or guest killed; a host rebooted with any earlier record, or none; and a
destination's record rolled back under a live guest. The source's agent may also stand still, so that [its guard](bug-c5-paused-while-the-agent-is-down.md) steps in.

Every state is checked for the seven promises and four more: "stayed" is never false; with postcopy forbidden nothing is missing at the commit; a run
that has not ended can go on without a fault or a timeout (but for a destination whose source has finished); and lost streams, replays, and cuts or
restarts after the commit do not stop a move from completing.

| world | pages | rounds | guest's accesses | faults | states |
| --- | --- | --- | --- | --- | --- |
| rounds | 1 | 3 | 3 | none | 84,292 |
| stragglers | 1 | 2 | 2 | 1, of the network | 150,012 |
| two pages | data and a hole | 1 | 1 | 1, of the network | 402,821 |
| handover | 1 | 1 | 1 | any 2 | 1,009,450 |
| postcopy forbidden | 1 | 1 | 1 | any 2 | 814,829 |
| three faults | 1 | 1 | 0 | any 3 | 734,241 |
| mismatched formats | 1 | 1 | 1 | any 2 | 3,110 |

Fifteen rare branches must each be reached, and each of the eleven checks must be broken by a deliberate bug. With the simulation, this took 33 s and
140 CPU-seconds on a busy machine.

The first model was far too big: one page, two rounds and two accesses made 455,005 states with no fault at all, and the handover did not finish. Most
differed only in when a message that changes nothing arrived. Taking such actions at once (`search.rs`), and clearing what nobody will read again, left 12,292.

### Chunks that are armed late

The model's kernel (`dirty_log.rs`) knows of a write only if its page is armed, and its file knows which pages are holes. A chunk is armed at its first scan, unless it is a hole,
and the pause may come at any time. Two worlds were added: a hole alone (3 rounds, 3 accesses, 22,842 states), and a hole in a chunk with data (2 rounds, 2 accesses, 25,862 states).
The last scan's trust in an unarmed chunk breaks promise 1 in 15 actions, and holes that are listed before arming break it in 16. Writes before arming no longer make states
of their own, so the worlds above shrank by a quarter or more, but for the mismatch. All twelve now have 2.6 million states, and with the simulation take 100 CPU-seconds.
The simulation's holes were single pages, so no chunk of its stayed unarmed: 300 more seeds make half the chunks holes.

### The real handovers, in place of the copies

The model had its own copy of each driver: what to do after a step, when to commit, how to restart. Now it runs [`decant-core`](one-core.md)'s two `Handover`s
and its `recovery`, and only carries out their outputs. That brought in the race of a cancellation with the commit, VMM calls that take time and overtake each other,
a held copy that serves its pages, a failover of the control connection, the proof that a guest never ran, and the marker. A source's record that is rolled back under
its guest was a broken assumption, and is now a fault, after which a committed move must still complete. The worlds and their budgets of faults are the same.

There are two more checks: a move that was cancelled never runs at the destination, and a source's timeout kills no guest in postcopy. The rare branches went from 26 to 34,
and the deliberate bugs from 20 to 23. Those of the handover now tamper with its inputs or outputs.

| world | with the copies | real, at first | real, reduced |
| --- | --- | --- | --- |
| handover | 594,352 | 2,241,518 | 822,147 |
| postcopy forbidden | 424,367 | 2,208,620 | 647,847 |
| three faults | 513,493 | 3,483,514 | 1,161,231 |
| all twelve | 2.6 million | 9.5 million | 3.5 million |
| CPU-seconds, with the walks | 104-122 | 668 | 236-273 |

Run side by side twice on a busy machine, old and new took 21 and 40 s, then 26 and 45 s. `search.rs` gives the argument for each reduction. Forgetting old records once the faults have run out
left 7.2 million states. The rest came from taking a VMM's answer at once, giving all failures one cause, and letting only a crash, a cancellation or the VMM come between a step and its record.
Dropping the faults that change nothing saved 0.1%, and is gone.

**It found one bug.** A destination that restarted from a record of before the commit accepted a cancellation while it was asking the VMM whether the guest had run, and even after hearing that it had.
That takes a record that was rolled back and a marker that was not written. The cancellation is now refused until the VMM has said no.

We then broke the two handovers and `recovery` in 20 ways. The search and the walks each caught 14. Three of the other six showed checks that were missing, and are caught now:
a hold that ends on hearing `Loaded`, a guest that is resumed before its step is recorded, and a whole guest that still heeds its source. Three break no promise, and survive the search:
pages that stay open after the source has given up, an outcome that is told before the kill has ended, and `Lost` in place of `Unknown` when the RAM is gone, which only a later move could tell apart.

## Walks through large worlds (`simulation.rs`)

The same model with no action hurried: up to 1,500 pages, 16 streams, 12 rounds and 11 faults, at uneven speeds. Faults then stop, and the move must end.
`make test` runs 4,800 seeds (2.5 million actions). 50,000 fresh ones (24 million actions) found nothing, nor did 80,000 on the real handovers. `DECANT_SEEDS=17..18` replays one.

## Threads in the stage (`crates/engine/tests/interleavings`, with `shuttle`)

`stage.rs` is compiled unchanged over a pretend kernel. Two late rounds, a verdict, a push, the fault and urgent threads and two guest threads race, and
the agent is killed after any store, half a page included. The 40,000 schedules are a sample, not all. In them the agent died in mid-copy 3,944 times,
and with a fault in hand 11,584 times. Five deliberate bugs must be caught, two of them as a thread that waits for ever. Another 40,000 schedules publish half the frames late, as the engine does just after the pause.

## Can they fail?

Bugs planted in a model show only that the model can fail. So we also broke the real code, once, a line or two at a time.

| broken | changes | caught | by |
| --- | --- | --- | --- |
| claims, backlog, handover | 20 | 19 | the model; one of them only by the simulation |
| `stage.rs` | 9 | 9 | the interleavings |
| `crates/memory` | 13 | 13 | `crates/memory/tests/traps`, on the real kernel |

At first the model caught 18. It let frames die with the destination's agent, so it never saw that recovered claims must know the final pages. The change
that still survives merges a batch into one of an earlier round, which needs a round to begin before the last has left the queue. The engine never does that.

## What was found

- **Nothing wrong in the state machines or the stage.**
- **A lost VM, in a driver**, found by reading it to write the model. If a scan or a wait for the guest's disks failed just as precopy ended, the outbox
  closed but precopy reported success. The source committed and then sent nothing, and both copies were killed. Closing the outbox at that point reproduced
  it. `Outbox::hold` now returns the failure, and the VM stays. The model could not have found this: its outbox cannot fail.
- **An assumption.** If the source's record is rolled back while its paused guest lives, two copies run; the test shows this as one of its bugs. The
  destination's VMM can say whether it has run, but the source's cannot say whether it was committed. So records belong on a tmpfs, where they last exactly as
  long as the guests, and must never be restored from a copy. The [independent check](independent-check.md) later reproduced this on real
  processes, and the step is now noted on the RAM file too. The bug is now to ignore that marker.

## What is not covered

One attempt between two hosts, so neither epochs nor a VM that moves on to a third. Time: a timeout may come at any moment, and the grace is not measured.
Endless loops in the exhaustive search, which finds only states with no way on; the simulation bounds the length of a run. A guest large enough for more than one
verdict. Processor memory ordering. The link scheduler, the policy and the bytes on the wire. Sessions, which [the simulator](../docs/simulator.md) runs. An operator who allows postcopy in mid-move.
And any way in which the runners, the outbox and the agent's recovery differ from their model.
