# One ledger and one machine for a domain's move

**Problem.** The engine's handover is a pure machine under a model, and it holds. A domain's was not. Its destination decided between two calls to libvirt, and its model checked only the 15 lines that weigh evidence.
[DS1](bug-ds1-frozen-destination.md) was a line outside those, and [SO7](bug-so7-resumed-source-leaves-a-copy.md) a rule that no model had.

**So far.** The destination, from the commit to its conclusion, is `machine/destination.rs`: one function from the ledger, what the host shows and the last answer to the next call. `destination/runner.rs` makes the calls.
A new agent runs the same loop, on the record as 4f8810de writes it. `handover.rs`, `evidence.rs`, `model.rs` and the decisions in `Arrival`'s `kill`, `define` and `conclude` are gone.
The source, the agent's recovery and the set-up have not joined, and the records are still many.

## Choices

| question | options | choice |
| --- | --- | --- |
| What is a step? | Look at everything before each decision; or one call, and its answer. | One call. A whole look is two calls to libvirt and three files, and the pause has a dozen decisions. |
| Is the step recorded? | Record it, and go on from there; or begin each attempt anew. | Anew. Recovery is then the path that every retry takes, and the old record needs no migration. |
| Sequential code over a trait, in place of a function? | It is shorter. | No: the simulator could not stop between a decision and its call, or run a kill beside a resume, without threads. |
| Exhaustive, or by seeds? | The old model visited every state of seven fields. | Seeds. With two attempts side by side, late calls and a faulty record there are too many states. The test fails if any step is never reached. |

The machine adds no call and no sync to the pause. These are the destination's, from the source's Suspend to its own Resume, by the agent's trace and `strace`:

| | 4f8810de | now | the difference |
| --- | --- | --- | --- |
| Calls to libvirt | 9 | 11 | DS1's question, which is answered during the load, and the command that holds a watchdog back |
| Syncs, with a shared disk | 0 | 0 | |
| Syncs, with a copied disk | 3 | 3 | |

## What the simulator found

It runs 3 million seeds in 26 s. With DS1 planted again it breaks a promise at seed 14, and with SO7 at seed 8. It also catches each of the old model's seven false witnesses.
The first three of these are in 4f8810de. None was reproduced on a real host: each needs two or three faults within milliseconds.

| seed | what | now |
| --- | --- | --- |
| 10145 | libvirtd dies in a tenant's resume, which leaves the seal intact. A new subscription was trusted on the seal alone, so a guest that had run could be given back. | The seal counts only if libvirt also says "paused". |
| 15532 | A libvirtd that did not answer counted as "the domain was not started again". | That is unknown, unless the start blocker is up. |
| 313439 | A subscription that had seen QEMU's end, and was lost later, vouched against later starts. | A start in the domain's log makes that unknown too. |
| 61991 | In the new code: after one kind of error, Finish was recorded for a QEMU that a kill had just called unused. | Fixed. |
| 2897 | A paused guest arrives whole, its QEMU dies unheard, and the operator resumes the source. | That is the operator's word, wrongly given: the guest is its destination's. |
| 58050 | QEMU refuses a resume, which breaks the seal, and the agent dies before it records that. The next agent takes it for a tenant's resume and suspend, and leaves the guest paused. | Stays, as SO9. The host shows the same in both cases, and to undo a suspend is worse. `virsh resume` mends it. The simulator excuses just this. |

Three more showed as the decisions were written down in one place.

- A QEMU that outlasted its kill by 5 s counted as having run, so the source discarded its copy. It is now in doubt.
- "The job is still open" was read before the kill, so a late Finish and a resume could get in between. It is now read after the signal.
- A kill could report "never ran" while the resume's thread recorded the opposite. A decision and its entry are now made under one lock.

**What it does not cover.** The engine and the source are a few lines of model, and not `core`'s machines. Each call is one step, though `Check` and `Settle` make several. The fake was written from what the lab and the regression cases show, and nothing compares it with the real libvirtd yet.

## The steps that remain

The ledger is to be one file for each domain on each host, `/var/lib/libvirt/decant/ledger/UUID`. It holds the latest move: its id, side, peer, boot, QEMU, files and entries. One function writes it.
An entry that only matters while QEMU lives needs no sync, since a power cut ends that QEMU: a ledger of an earlier boot reads as "any unsynced entry may have been made". So the pause needs no more syncs than it has.

| step | replaces | what decides then |
| --- | --- | --- |
| 1. The destination's lasting notes | `decant/unfinished`, `UUID.arriving`, `UUID.unwritten`, `decant-unused-arrivals`, the note of doubt | A goal for "after a boot" takes over `drop_idle_doubts`, `unwritten_variables::settle_all` and `fleeting::clear_up`. Verdicts become answers. |
| 2. The source's machine, on today's record | `steps/`, and the decisions in `source.rs` and `vm resolve` | `machine/source.rs`. The simulator gets a second host, and `core`'s two handovers in place of its model. It should then find SS1. |
| 3. The source's lasting notes | `decant-leaving`, `UUID.{leaving,gone,aside,missing,owed}`, `decant-departures`, `decant/verdicts` | One function says whether a blocker is needed, for both sides. |
| 4. The attribute on the RAM file | `Record`, `decant/ending`, `decant-owners`, `decant-kept-owners`, `decant-forced-*` | The ledger's unsynced entries. The move's guard and the proxy append under its lock. |
| 5. The set-up | Its three leaders | Goals before the commit. A dry run stops before Prepare. |

Each step reads the old files once, as the agent starts, writes the ledger, syncs it, and only then removes them. Its test is a directory that 4f8810de left at each row of the lab's table of kills, with and without a power cut.
`decant-definitions` and `decant-proven-*` stay: libvirt and QEMU read those, so they are effects, which the ledger names.
