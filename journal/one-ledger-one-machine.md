# One ledger and one machine for a domain's move

**Problem.** The engine's handover is a pure machine under a model, and it holds. A domain's was not. Its destination decided between two calls to libvirt, and its model checked only the 15 lines that weigh evidence.
[DS1](bug-ds1-frozen-destination.md) was a line outside those, and [SO7](bug-so7-resumed-source-leaves-a-copy.md) a rule that no model had.

**Now.** Each side is one function with no I/O, from its record, what the host shows and the answers so far to the next call: `machine/source.rs` and `machine/destination.rs`. A runner makes the calls, in a new agent and in the move's guard too.
One simulator runs both. [The ledger](ledger.md) and [the set-up](one-set-up.md) have their own files.

## The destination's machine

| question | options | choice |
| --- | --- | --- |
| What is a step? | Look at everything before each decision; or one call, and its answer. | One call. A whole look is two calls to libvirt and three files, and the pause has a dozen decisions. |
| Is the step recorded? | Record it, and go on from there; or begin each attempt anew. | Anew. Recovery is then the path that every retry takes, and the old record needs no migration. |
| Sequential code over a trait, in place of a function? | It is shorter. | No: the simulator could not stop between a decision and its call, or run a kill beside a resume, without threads. |
| Exhaustive, or by seeds? | The old model visited every state of seven fields. | Seeds. With two attempts side by side, late calls and a faulty record there are too many states. The test fails if any step is never reached. |

The machine adds no call and no sync to the pause. These are the destination's, from the source's Suspend to its own Resume, by the agent's trace and `strace`:

| | 4f8810de | with the machine | the difference |
| --- | --- | --- | --- |
| Calls to libvirt | 9 | 11 | DS1's question, which is answered during the load, and the command that holds a watchdog back |
| Syncs, with a shared disk | 0 | 0 | |
| Syncs, with a copied disk | 3 | 3 | |

### What its simulator found

These are from the first simulator, which had only the destination. Its seeds mean other runs now.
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

## The source's machine

It replaced `steps/`, the decisions in `source.rs` and in `Job`'s `Drop`, and the agent's own ways to resolve a held copy. A copy whose record is lost is adopted, and takes the same path as any other.

| form | verdict |
| --- | --- |
| A table of steps, as the destination has | The source's way back has some 40 calls, in loops and in parts that three goals share. Each would need a step that carries its caller's place. |
| An `async fn`, polled by the simulator | Its state is no value that can be printed or compared. |
| **Sequential code that is run again from its start on the answers so far** | It reads like the code that it replaced, so the port could be checked line by line, and it is still a function of values. An attempt of *n* calls costs *n*² steps of nanoseconds. |

The first two were not built. The destination kept its table, which was tested and is short enough.

**It did not come out smaller.** The source had 1,795 lines besides its tests, and has 2,570, with 290 of those for the names and meanings of its calls, and some for the fixes below. A call that was one line is now a variant, its use and its runner's arm.
The simulator grew from 977 lines to 2,800. `Vmm` lost one of its five ways to ask whether a guest has run. Of the other four, two block and two must not, and each has another caller.

## The simulator of both sides

It runs both machines, `core`'s two handovers and the guard, by either carrier: about 20,000 seeds a second on one core. Planted again, DS1 breaks a promise at seed 126, SO7 at 507 and SS1 at 18,966.
So does each of 16 calls of the source's if it is left out, which takes the place of the old model's wrong orders, and each of seven false witnesses.

None of these was reproduced on a real host. All but the last were in the code before it became a machine.

| what | now |
| --- | --- |
| A thawed agent and its guard undid one pause side by side, and left the guest paused for good. | [The agent waits for its guard](bug-c5-paused-while-the-agent-is-down.md#a-thawed-agent-beside-its-guard). |
| A thawed agent took the autostart link away after its guard had put it back, and then died. | The conclusion puts back a link that libvirt believes in. |
| A thawed agent wrote `Asked` over its guard's `None`, and then resumed a guest that its owner had suspended. | An entry is taken back if the job has ended meanwhile, as `Saved` already was. |
| A guest that was suspended, ran for an instant and fell asleep could never be suspended again, so its failed move never ended. | A sleeper is left asleep. |
| A suspend before the stream's start was lost if the set-up then failed. | It is noted before `Asked`. |
| After a cancel, a suspended guest was suspended twice, which undid a resume in between. | Once. |
| A suspend just after a failed stream was undone. | Any last `stop` in [QEMU's log](bug-rd3-suspend-just-before-a-fault.md) counts. |
| A domain was restarted between two calls of a pause, which went on to suspend and block the new QEMU. | No call that would harm a later QEMU is made once the move's has ended. |
| A guard died between the suspend and the resume that renew a lease, and its thawed agent wrote its last entry over the guard's. The guest stayed paused: one seed in 4 million. | The guard notes a renewal beside the record, and the conclusion finishes it. |
| A call that I added between the last look and Suspend widened [A13](bug-a13-suspend-undone.md). | It comes before that look. |

One more showed in the port: any state of libvirt's that the way back did not list counted as "resumed". It now asks again, and resumes a guest that is paused for an unknown reason.

**What it excuses,** each in one named flag of `world.rs`: the instants of A13, SO9, and a second death after the guard has stood in for a frozen agent. That last is of the guard or libvirtd, and can cost a suspend or the autostart: 4 seeds in 3 million.
The thawed agent writes its whole stale record, and a libvirtd that has restarted no longer believes in the link.

It also spares a destination that has no start blocker, as one that 4f8810de prepared, a `virsh start` after its last look.

**Two seeds still fail,** of the 6 million from 2,000,000 on. Neither is excused or fixed, so about one run in three of a million fresh seeds fails.

| seed | what | a way out, untried |
| --- | --- | --- |
| 5541235 (SO10) | On a destination with no start blocker, a tenant starts the domain between `ReadJob` and `NoteNeverFinished`. That entry then outweighs the later QEMU, and the disks' copies go. It needs an upgrade in mid-move and a lost Finish. | Fixed since, in another way: with no blocker, nothing proves that a guest whose QEMU has ended was never used. Such a move stays in doubt. To raise the blocker at the takeover would have vouched for the time before it too. |
| 6650210, and 908554376 of a later million | The stream is sent and the source's libvirtd dies. A tenant resumes the guest and suspends it. QEMU's log shows `cont`, `stop`, which is taken for decant's own, so the way back resumes it. It is a case of A13. | Mark the log before each `stop` of decant's. |

**What it does not cover.** Pages, the disks' copies, leases, the source's power, and the ledger, which has [its own model](ledger.md#the-model). Each call is one step, though `Check`, `Settle` and `SaveDevices` make several.
That hid one loss, which the regression cases found instead: [an activation that failed unnoticed](bug-re9-waiting-call-aborts-qemu.md).

### Against the real libvirtd

The fake hosts were made to play the lab's table of kills, 200 seeds a cell, and their endings were written down: seven processes, eight moments, two carriers. Real hosts then ended all 112 in a listed way, at the first try, at a load of 60 to 95.
108 cells have one ending. In the other four a dead guard is noticed before the commit or not, as chance has it.

The fake's first table had lost guests in four more cells, and both causes were its own. It let a libvirtd restart between two calls of a microsecond each, which the seeds still do, and it was slow to tell a destination that it had all its pages.
Only where the guest ends is compared, and not each call's answer.

The whole suite then found one change that no model had. A source whose QEMU died in the handover kept its disks under their names until the destination answered, which can take 40 s, with only the start blocker before them.
Recovery had come to skip every move in hand. It now takes that one step at once, as 4f8810de did.

## The pause

**It was not won back.** Three things left it: the source's `query-status` after its own stop, the destination's `query-version`, and the start of the helper and the connection, which now overlap the load. No gain shows.

These are four runs of each build in turn of `bench drain --contents real`, on a quiet machine of 32 cores, with every call to libvirt logged in both. Later changes to the switchover are not in them.

| | 4f8810de | 3d3e79b7 |
| --- | --- | --- |
| The drain, s | 7.48, 7.79, 9.08, 8.06 | 8.30, 8.49, 8.63, 8.56 |
| The longest pause of twelve, ms | 58, 74, 60, 63 | 67, 59, 88, 80 |
| The middle guest, from Suspend to Resume's reply, ms | 52, 61, 51, 54 | 53, 52, 57, 56 |

Call by call, as the range of the four runs' medians, in ms:

| part | 4f8810de | 3d3e79b7 |
| --- | --- | --- |
| Source: Suspend | 3.7 to 5.5 | 3.9 to 4.7 |
| Source: its looks, and the vCPUs' statistics | 3.0 to 3.5 | 3.5 to 4.6 |
| Source: saving the devices | 4.0 to 5.0 | 3.9 to 4.8 |
| The last pages, the commit and the load, until Finish | 12.8 to 16.0 | 16.9 to 19.9 |
| Destination: Finish | 9.4 to 12.1 | 8.3 to 10.2 |
| Destination: its checks | 6.7 to 7.7 | 4.5 to 5.2 |
| Destination: Resume | 2.9 to 3.8 | 2.8 to 4.1 |

So the calls cost no more than they did, and the loss is in the stretch before Finish. That is also where the two worst guests spent 46 and 56 ms. DS1's question is answered in it, and the workers share the cores differently now. The trace cannot tell those apart, and no run was made with either taken out.
The drain's 0.6 s were not traced. Sending the ROMs before the pause, which an old profile puts at 5 ms, was not built.
