# Steady tests: cores of their own, and moves that wait

**The problem.** CI failed three runs of four, each time by another test. Of about 40 [such failures](flaky-tests.md), 12 lacked processor time, 16 raced a step of a move, and 10 were real bugs.
Retries would have hidden those ten, so there are none.

## Cores of its own

The queue's weights bound nothing. Each test saw all 32 cores and sized itself by them: `chaos` weighed 8 and ran 16 fleets at a time, and every agent busy-polled. The queue had a median of 45 runnable threads, and up to 214.

`scripts/own-cores` is nextest's runner. It takes as many free cores as the test weighs, pins itself to them, and becomes the test, so signals and the exit code need no forwarding.

| question | options | choice |
| --- | --- | --- |
| Who holds a core? | A `flock` for each, which the test would inherit: a stray child would keep it, and tests count their descriptors. A parent that holds the locks and forwards signals. | A ledger under one `flock`, with each owner's id and start time. A core is free once its owner has ended. |
| How does the runner learn the weight? | A second table of names. nextest's wrapper scripts, which are experimental. | `scripts/test` makes a test group for each weight in `.config/nextest.toml`, and nextest names the group. |
| A part of the machine? | Pinning there would put several queues on the same cores. | Only a queue that has all the cores that it may use pins. `taskset -c 0-7 scripts/test` does, and `--cores 8` does not. |
| Tests that weighed 1? | On one core no two threads run at once, so a test of a race would pass without meeting it. | They weigh 2, but for scripts, the lab's tests that mostly wait, and tests that have one thread. |

The nested machine weighs 4, a core for each vCPU. Agents busy-poll only with 8 cores, so the large workloads, `chaos` and the drain of unlike domains now cover that path, and the other tests cover the path for small hosts, which few did before.

**Each test also gets a session.** Linux shares a core out by session, and spreads a session's share over the cores that it uses. Every VMM has its own, so on a pinned core the queue's one session would have had a 32nd of a VMM's share.

**libvirt's QEMUs are not pinned.** libvirt gives a domain with no `cpuset` all the machine's cores. Only a cgroup would bind them, and the tests change no cgroup of the machine's. The scripts' guest uses under a third of a core.

**What was run.** The machine had other work on every core, at a load of 50 to 100, so these times are high and no test had its cores to itself. No unpinned run was timed beside them.

| tests | cores | result | seconds |
| --- | --- | --- | --- |
| The seven large workloads | 8 | passed | 11 to 83 |
| `chaos`: fifty runs, and the throttled twelve | 8 | passed | 119, 46 |
| The drain of unlike domains | 8 | passed | 170 |
| The rollout of twenty hosts, and the soak | 4 | passed | 105, 42 |
| Eight tests in the nested machine | 4 | passed | 23 to 84 |
| The two of paging, on a quarter of their weight | 4 | **timed out** | They got 1.6 cores, and a move took over 40 s, as [on busy cores before](flaky-tests.md#paging-on-busy-cores). |
| The one with huge pages, on half of its weight, at a load of 55 | 8 | passed, with moves of up to a minute | 334 |
| Over 30 others of the lab's, drawn at random, and 1,000 of the other crates' | 1 or 2 | passed | |

Pinning keeps the queue's tests from one another, and not from other work on the machine.

## Moves that wait

95 scripts slowed a link, and hoped to strike before the move had passed their step. `crates/hold` has named points at which a debug build waits while a file exists. [The lab's page](../docs/lab.md#holding-a-move) lists them.

- *An environment variable names the directory.* One under the agent's state would have needed no set-up, but tests hang and fill that disk.
- *A crate of its own,* and not a part of `sabotage`, which needs a second build. A hold harms no guest, so the ordinary debug build has it.
- *Precopy and postcopy hold back pages, not threads.* Pings, cancels and the guest's page faults go on, so a hold lasts as long as the test likes. No timeout is changed, so a hold in the pause ends the move as a slow host would.
- *A wrong guess:* that the engine's kill ends a domain's old copy. Confirm comes from the agent, so a hold at the kill held nothing. `libvirt/hold-points.sh`, which checks both hosts' states at each point, showed that.

Sixteen scripts now hold their move, and keep their slow links. The others still only throttle.

## Three failures on a fresh, crowded machine

| test | cause | now |
| --- | --- | --- |
| `ctrl_c_leaves_nothing_…` | Traced. Each agent saves the controller's term by a shell, within 0.1 s of the lab's start, in six starts of six. The test counted processes at that moment. | It waits for the count of six. The count after Ctrl-C is still read once. |
| `chaos_keeps_every_promise_to_throttled_guests` | Its 12 fleets ran at once, each sized for 32 cores, on a weight of 8. | Four run at a time, on 8 cores of their own. |
| `twenty_hosts_are_patched_…` | Not reproduced. It passed on two busy cores, and on eight with a 28th of a session's share. We infer that etcd starved: it shared one session with every test's agents, some of whose threads run at nice -15. | It has 4 cores and a session. The error gives each member's answer. |

`more_loiterers_than_descriptors_…` once timed out at a load of 50. With a session of its own it passed 12 runs of 12 at a load of 60 to 120, half of them on one core.

`fault-mtu-on-streams` once began its postcopy 4 s late, and ended before its fault. By the code, missing pages are pushed from the pause on, and its 512 MiB take 4 s, so a load that slow leaves none. That was not reproduced.

## A queue that mostly waited

With pinned cores, 2,667 tests took 24.5 minutes, which is 47,000 core-seconds. All but about 80 of them, the heaviest, were then run under `perf stat`, at a load of 50 to 100. All passed, but for one new test whose fix was still to come.

| tests | core-seconds held | cores used, each | change |
| --- | --- | --- | --- |
| The scripts' 561 cases | 6,800 | 0.6 | Each host probed two QEMUs as it started. `scripts/probe-qemu` does that once for each suite. A pair of hosts and one move went from 5.2 to 3.3 CPU-s. |
| Those of the agent, the engine, the fleet and the command | 3,900 | 0.1 to 0.35 | They weigh one core, not two. |
| Ceph's | 1,750 | 0.35 | One core. They had two for their memory, and the one that was measured took 337 MiB. |
| Paging, not run | about 6,400, by its earlier times | at most 4 vCPUs | Six cores each, not 16. The other 20 go to tests that mostly wait and start no libvirtd. |
| The nested machine's | 4,500 | 1.1 | None. A vCPU that waits for a core makes the others spin. |

Those light tests had two cores so that their threads could race. They still have: the second is another light test's. It is always exactly two, since the engine sizes itself by the count.

Half-cores for all tests were not tried. No test's limits, sleeps or workload changed.
