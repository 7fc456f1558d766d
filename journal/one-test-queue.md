# One queue for all tests

**The problem.** At 39a7c91 a cold `make test` took 36.4 minutes and 235 CPU-minutes on 32 cores, so it used 6.5 of them. Six builds ran in turn, then the test programs
in turn, then 335 cases of scripts, six at a time. The lab's tests reserved 4 to 16 cores each, by a lock inside their one process.

**What the tests use.** Each test's processes were sampled once a second, on a machine whose load was 40 to 100 from other work. So the times are high, and the cores low.

| tests | count | minutes, added up | cores each | memory each |
| --- | --- | --- | --- | --- |
| The lab | 160 | 54 | 0.3 to 2; chaos and the drain of seven domains 4 to 7 | under 2 GiB; a few up to 9 |
| Scripts | 316 | 50 | mostly 0.1 to 1 | under 1 GiB |
| Workload files | 51 | 11 | small 1, medium 1 to 4, large 4 to 11 | 1 to 4, 5 to 12, and 14 to 50 GiB of mappings |
| All others | 1,191 | 58 | mostly under 1 | under 1 GiB |

The old reservations were about four times what was used. Most tests of whole hosts wait for a timeout or a slow link.

**Options.**

- *A queue of our own,* with builds as jobs, two kinds of weight and backfilling. It would pack better, but it is a test runner to maintain. Not built.
- *`Cores::take` across processes,* by file locks. A test that waits for cores would hold its place in the queue, and count the wait as its time. Not built.
- *cargo-nextest.* Chosen. It has one weight for each test, so a weight stands for a core and 3 GiB. A test that does not fit holds up those behind it, so the heavy ones go early.
  Scripts and workload files become tests through `libtest-mimic`. A machine that lacks nextest builds it in 5 CPU-minutes.

**Builds.** Scripts now run the tests' build, so no release is compiled. That build unwinds where a release aborts, so `decant` aborts in its panic hook.
The two older releases gave way to 39a7c91 without optimisation: 6.5 CPU-minutes, and 74 MB kept. With it and the sabotage build, a cold start is 64 CPU-minutes.
Those three run side by side before the queue, since tests need them; the lints run beside the queue, on idle cores.
Incremental state was about 4 GB of a fresh 7.8 GB, so the sabotage build and CI keep none. Lower optimisation for some crates was not tried.

**Result.** From a fresh clone, held to 16 cores on that loaded machine: 26.3 minutes, 20.5 of them in the queue, and all 1,718 tests passed.
With the weights as they are now, 1,802 tests took 16.9 minutes in a queue of 24 cores, at a load of about 100. Their times added up to 212 minutes.

**What went wrong.**

- At a load of 100 to 165 on 32 cores, five tests in the nested machine ran into timeouts. Their limits were left as they are, and their weight was doubled.
- `make -n test` ran cargo, which passed `-n` on to jemalloc's own make, and cached the empty result.
- The longest tests, those of paging, take about 200 s. They start first and end well before the queue, so they were not split.

## On a nearly quiet machine

With its dependencies built, `make test` at 4fc0078d took 11.9 minutes on 32 cores. One test of 1,832 failed: the tuned domain's echo never came.
The test's guest closed its channel after each end of file, and Linux discards what has arrived by then. That cause is read from the script, not traced. Before the guest kept the port open, 1 more run of 8 hung; afterwards none of 32.

## Weights by measured CPU time

A queue of 2,116 tests took 775 s on 32 cores, and for 480 s of that it held only 15 or 16 tests, since each of the lab's weighed two cores. Each test's whole tree of processes was then timed by an inherited `task-clock` counter.

| tests | seconds, added up | cores each | weight |
| --- | --- | --- | --- |
| `kills::` | 2,239 | 0.46 | 1, but for Ceph's |
| `promises::`, `stores::`, `cli::`, `checker::`, `links::` | about 600 | 0.2 to 0.45 | 1 |
| `arrival::`, `disks::`, `libvirt::`, `proxy::`, `qemu::`, `kinds::` | 1,350 | 0.9 to 1.8 | 2, as before |

The longest test of all, `a_source_that_resumes_after_the_commit_…`, waits out three timeouts for a move that its planted bug has stalled: 274 s. Its limits stay, and it now weighs one. A few tests of half a minute had come last by their names, and now start sooner.
By arithmetic that saves about 100 s. No whole run was timed, since the machine was shared. Weights under one core were not tried: a fuller queue makes timeouts likelier, and a false failure costs more than a minute.
The scripts' long sleeps outwait a timeout of the product's, so shortening them would check less.
