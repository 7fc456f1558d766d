# Sabotage: seven bugs that the checker must catch

Two more came with [deltas](deltas.md).

## The problem

Every `ok` from the lab rests on its checker, which had never seen a real engine go wrong.

## Options

- **Patches applied by the test.** No trace in the code, but seven builds, and they rot with every edit.
- **A switch in the production binary.** One wrong variable would corrupt customers' guests.
- **A feature, in a build of its own.** Chosen. Each bug is a line that is constant `false` without the feature, and a release build with it does not
  compile. It costs `make test` a second build: 97 s at 8 jobs on a busy machine. The sound run of each test is given the variable too.

## What the checker saw

Six runs each, but 42 for the first. Wrong pages count every failed check.

| bug | wrong pages | promises reported |
| --- | --- | --- |
| `FenceRemoved` | 2 to 42 | 1 and 2; once 2 alone |
| `PublishedEarly` | 6,846 to 8,304 | 1, 2 |
| `BulkOverFinal` | 22 to 39 | 2, mostly 1 too |
| `LastScanSkipped` | 1,158 to 1,611 | 1, 2 |
| `ZeroMarkerDropped` | 1,082 to 1,179 | 1, 2 |
| `SourceResumed` | 33,207 to 34,279 | 1, 2, 6 |
| `UserfaultfdClosed` | 6,516 to 7,523 | 2, 4 |

It found a flaw in the checker at once. A guest told only its first eight wrong pages, so a heartbeat that kept reading one stale page hid promise 1 behind
promise 2. Each kind now has its own eight.

## The fence is hard to provoke

We expected any slow stream to do. But a straggler does harm only if a later round overtakes it, it lands before the pause, and the guest leaves the page
alone from then on. With postcopy allowed there was one round, and no wrong page. With four streams at 10 Mbit/s for 2 s, the first round waited them out: no
wrong page in 12 runs. So a broken fence would pass most workloads, and `ordering.rs` and the model check matter more for it than chaos runs do.

| workload, postcopy forbidden | caught | sound runs `ok` |
| --- | --- | --- |
| 5 VMs of 16 MiB, one slow stream each | 6 of 6, once in one VM only | 21 of 24 |
| 3 VMs of 64 MiB, two slow streams each | 42 of 42; 41 as promise 1 | 72 of 74 |
| 1 VM of 512 MiB, six slow streams (chosen) | 12 of 12, with 35 to 63 wrong pages | 6 of 6 |

The second stopped working when the engine learnt to rest a slow stream: there were no stragglers left to overtake. The sabotage now turns
that resting off too, which by itself can harm no page.

These were taken on a crowded machine (load up to 140, on 32 cores). In each sound run that was not `ok`, every page was right, but a limit "found nothing to act
on": the lab sets limits one after another, and a migration can end first. At a load of 300, a third workload missed the bug altogether in one run of three.
Limits that are in place before the first page is sent would end this.

## The race was replaced

That test later failed in CI: the build without the fence moved its VM with no wrong page. Repeated at a load of 31 to 40, **it missed 4 times in 20**, and another run had only two wrong pages.
In each miss the engine had replaced all six slow streams and ended after three rounds. A replaced stream is closed, and its late frames go with it. In the runs that caught the bug there were 9 to 37 rounds.
So the test needed streams slow enough to be overtaken, yet quick enough not to time out, and the engine had become better at telling the two apart. The test was wrong, not the engine.

| option | |
| --- | --- |
| Tune the rates again | It would be the fourth such workload, and would last until the next change to the streams. |
| Turn off more of the engine in the armed build | The test would say less about the real one. |
| **A fault that sets the order** | Chosen. |

The `withhold` fault cuts 14 of the 16 streams early in the first round, and their replacements too, so none can be closed. Their frames are retransmitted on the other two, the guest rewrites some of
those pages, and later rounds send them again. The cut heals only when the guest has paused, and the guest is kept in its pause until `ss` shows that the destination has read everything.
So the old copies arrive last, and no write can cover them up. The fault counts as missed, which fails the sound run too, unless data was held back at the pause. The armed build no longer turns resting off.

It was **caught 30 times in 30**, with 170 to 216 wrong pages, at a load of 32 to 64. The old workload stays as a test of the sound build. One thing is still a matter of time: the cut must be in place within the first round, which takes four seconds.

## The other tests, examined for luck

Each was repeated at a load of 18 to 36, and none missed.

| bug | runs | failed checks |
| --- | --- | --- |
| `BulkOverFinal` | 12 | 31 to 1,200 |
| `TagFromLivePage` | 12 | 30 to 93 |
| `UnarmedChunkTrusted` | 6 | 17 to 23 |
| `DeltaOnWrongBase` | 6 | 144 to 882 |
| `ZeroMarkerDropped`, `LastScanSkipped` | 6 each | 532 to 1,319 |
| `PublishedEarly`, `UserfaultfdClosed` | 6 each | 4,078 to 7,214 |
| `SourceResumed` | 6 | None; the second copy shows in every handover. |
| `LastScanSkipped` and `SourceResumed` in a soak test | 5 each | At least 7 and 26 violations of the wanted promise. |

One was a race all the same. `TagFromLivePage` must be caught by the final check, but its guest rewrites each page every 0.4 s, and a write stamped a wrong page afresh, which made it right.
With the final check put off by 2 s, as a busy machine might, the test missed 2 times in 5. Now a guest leaves a wrong page as it found it, and with the same delay the bug is caught 10 times in 10.
No workload changed, and the final check of every run is stricter for it.

The first four still depend on a guest's random writes meeting the bug, which happens tens of times in a run. They do not depend on winning one race.

## Faults that found nothing to act on

`a_delta_on_the_wrong_base…` and `slow_streams…` each failed once in this way at a load of 200. With six runs on three busy cores, so did 3 of 12 at `068580b`. There were three causes, all in the lab.

- A source reports `copying` when it has its turn, which can be before its streams are dialled. The lab found no such stream in that report, and gave up at once. Now it waits for the stream.
- The lab asked whether a stream was open only after the other faults' tools had run, up to 4 s later. By then the source could have replaced it, for that very fault or for lack of CPU.
  Now it asks at once, and if the stream has gone, a cut or limit that was due with the first page takes the newest free stream instead.
- Each limit made its own network device when it fired, one after another. That took up to 9 s, and the move could end first. Now the devices are made before the drain.

A fault must still be in place on an open stream, and no workload changed. It must also still be in place before the move ends, so a machine that holds up `tc` for several seconds can still fail it. On those cores 36 of 36 then passed.
