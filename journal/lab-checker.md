# The lab believes its guests, and treats the API as a claim

## The problem

A checker that reads the engine's own reports passes whenever the engine is wrong about itself. One that is part of the pause
measures itself. And under faults, "the VM died" is sometimes right and sometimes the worst bug there is.

## Decisions

**Two copies are found by turns, not by clocks.** Each resume takes the next turn, and the turn travels in the device state.
Two copies that go on from one pause take the same turn. Comparing the times at which copies ran would miss a stale copy that
is resumed after its successor has died, which is just as bad for a VM with disks, and would need synchronised clocks across machines.

**Page locks are private to a process.** We first meant to put them in the shared ledger. But a pause lets every operation
finish and only one copy runs, so nothing needs sharing, and a guest that is killed with a lock in hand wedges nobody.

**A thread holds a lock while it works, not while it sleeps.** So a pause waits for no sleeper to wake. In three moves of a quiet
guest, from its last access until every thread had stopped took 93, 176 and 198 us, which includes the wait since the last
200 us heartbeat. From `resume` to the first completed load, any fault included, took 218, 612 and 491 us. One thread makes about 290,000 checked
4 KiB writes a second under write tracking, and `hot.toml` achieves its 2.0 GB/s.

**A fault is a load that slept.** A threshold of time alone would count interrupts and preemption, and dilute the quantiles with
fast ones. The guest asks the kernel whether the thread switched voluntarily, and only after a slow load of a page written
during the migration. Pages that are missing without having been written then are not timed.

**Faults at a step hold the guest there.** A pause lasts about 2 ms and starting `nft` takes longer, so a fault that merely
followed the event would nearly always land after the handover.

**"Drained" is tested by switching the host off**, at once.

**A loss needs an excuse, and the excuses are narrow.** Our first rule let a destination's crash excuse a held VM from the moment
that the guest *began* to report its load. But a guest that is killed there has never answered, so no commit can exist, and the
source must resume. The rule now starts when the load returns.

## What chaos found

| runs | found | whose |
| --- | --- | --- |
| 1 of 600 | A new controller cancelled an attempt that only the destination knew of, took that for an operator's cancel, and parked the VM for a minute. | The controller's. Fixed. |
| 1 of 400 | The destination's tmpfs filled up just after the commit, and the agent killed the VM. | The engine's. It now waits for room, up to the grace. |
| 1 of 400 | A guest wrote to a hole in its RAM while its host's tmpfs was full, and died of SIGBUS. | A limit, with or without a migration: RAM is sparse, and only the agent's accounts reserve it. Give the tmpfs to decant alone. The checker excuses exactly this. |
| 2 of 400 | A VM with postcopy forbidden resumed with pages missing. | The checker's: an operator had ordered it. |
| 2 of 1,000 | An agent would not start on old records. | The lab's: it had restored them without their empty directories. |

No run found a wrong page or a second copy. The 1,000 runs had 2,421 faults and 3,798 moves, and took 5 min 44 s, ten at a time,
on a machine with a load of 60 to 110.

To see whether that silence means anything, we ran the 40 fixed runs against each [deliberate bug](../crates/sabotage/src/lib.rs):

| bug | runs that failed | promises reported |
| --- | --- | --- |
| Source resumed after the commit | 39 | 1, 2, 6, 7 |
| Last scan skipped | 35 | 1, 2 |
| Page published early | 33 | 1, 2 |
| Bulk over a final page | 30 | 1, 2 |
| Zero marker dropped | 19 | 1, 2 |
| Fence removed | 2 | 2 |
| Guest's userfaultfd closed | 2 | none; in a rerun, a VM that could not be moved again |

The last two need a rare coincidence, so each has a test of its own that forces it.

## Excuses that the promises do not make

"The excuses are narrow" was wrong. An audit of a9b7608 lost nine VMs with both hosts alive, and the checker reported none. We had written down what the
engine *did* (it closed its connections after a silence) as if a fault had done it. The rule now is that only a fault can be an excuse.

| the checker used to | now |
| --- | --- |
| Assume that any silence of over 2 s closes every connection, so that a block on new ones prolonged it. | Only a reset of the host, a dead agent or a silence past the grace does. |
| Count the loss of large packets to the source as a block on new connections. | It never counts: pages go the other way. |
| Count a silence whole, even the part after the guest was killed, and the time in which its own agent was frozen or down. | Only what that agent can have waited counts. So a guest that is killed as its agent wakes (S1) is a violation. |
| Allow a wait for one page 10 s plus the time to send the fleet's memory three times: 42 s for 256 MiB at 0.2 Gbit/s, which is past the grace. | 10 s plus the time to send 16 MiB. |
| Time a move only if the drain missed its deadline. | Every postcopy is timed, so a crawl that ends when its fault heals is seen. |

Two allowances stay. A silence within 1 s of the grace counts as past it, since a host last heard its peer a little before the fault and TCP retransmits
a little after it. And no wait is timed while a host's link is slowed, since the queues ahead of a page drain at that rate.

**A cut of one direction drops data and lets bare ACKs through.** Dropping every packet one way would stall the other direction too, within one
congestion window. The fault is meant to leave a peer that is heard perfectly and hears nothing.

**A toggle needs no history.** To change a page back, the guest could keep earlier contents in the ledger, at 4 KiB a page. It inverts fixed lines and one bit of the
version instead, so the second toggle undoes the first.
