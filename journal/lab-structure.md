# The lab's structure

## The problem

The lab grew as two stacks, on purpose: the second guest and checker found two copies of a VM running, which the first had missed. But the second stack
had also brought its own faults and its own words. There were three enums of faults, each with its own code to kill an agent or cut a link, and eleven commands,
among them `inquest` and `apart`. A reader had to learn diaries, books, witnesses and a nemesis.

## Options

- **One stack.** Shortest, but one mistake in a guest or a checker would then blind every test. Rejected.
- **One scheduler for every fault,** with the soak test and the rollout drawing lists of faults for it. It counts a fault's length from just before the injection,
  and the soak test from just after, so every short fault there would get shorter. It runs faults side by side, and the rollout one after another, so two could
  pick the same agent. Each difference would need a flag. Not built.
- **One enum and one injector, under three plans** that only say which fault comes when. Chosen. No test's faults, draws or timings changed.

The operator's scripts went into one module. They share little code, since one drains a testbed that it can see into, and the other knows only the API.

**We expected to save 400 to 600 lines, and the lab grew by about 290.** The three schedulers had looked alike, but what they repeated was a line for each fault; the rest is the plans, which differ.
Splitting files to end import cycles, and comments that name their subject, cost more than that saved. What was gained is one place to add a fault, and seven commands for eleven.

## Names

Old commands and flags still work. The records of a multi-host run from before the change cannot be checked again.

| was | is |
| --- | --- |
| `inquest`, `make inquest` | `soak local`, `make soak` |
| `apart run`, `apart host`, `apart judge` | `soak multi-host`, `soak host`, `soak check` |
| `rollout`, `stalls`, `predict` | `soak rollout`, `bench stalls`, `run --predict` |
| `--restless`, `--doomed`, `--grace-s` | `--churn`, `--never-return`, `--postcopy-timeout-s` |
| keys `breaches`, `struck`, `doubt_ms`, `strikes` | `violations`, `moves_hit`, `clock_error_ms`, `killed` |
| diary, book, witness, judge, nemesis, doubt | trace, trace file, trace server, checker, `faults/bursts.rs`, clock error |
