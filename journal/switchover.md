# One more round, or an earlier postcopy

This is now what `--max-brownout none` does. The default [follows a goal](brownout-goal.md).

## The problem

A hot guest makes stale much of what precopy sends. Another round spends the link on pages that may have to go again. Postcopy sends each
page once, but the guest waits for them, and meanwhile depends on two hosts.

## Options

Both compare the rate at which sent pages go stale with the rate of sending, once cold memory has gone. They differ in one constant.

- **Late** (`85d417e`): go on while precopy gains anything, until 91% of what is sent goes stale.
- **Early** (`0f7d43b`): stop at a third, even in the middle of a round.

Three alternating runs, on 20 cores of a machine whose other 12 were busy:

| workload | | rounds | sent, GB | `wire_ratio` | postcopy, s | lost work, s |
| --- | --- | --- | --- | --- | --- | --- |
| `hot` | late | 7, 6, 7 | 10.5 | 1.30, 1.28, 1.29 | 0.04, 0.03, 0.04 | 0.05, 0.04, 0.06 |
| | early | 1, 1, 1 | 9.3 | 1.12, 1.12, 1.18 | 0.32, 0.31, 0.33 | 0.34, 0.33, 0.35 |
| | *bar* | | | *1.20* | | *0.8* |
| `overrun` | late | 2, 2, 2 | 10.0 | 1.22, 1.21, 1.29 | 0.92, 0.91, 0.97 | 1.00, 0.92, 1.15 |
| | early | 1, 1, 1 | 8.9 | 1.07, 1.09, 1.15 | 1.27, 1.29, 1.45 | 1.39, 1.40, 1.57 |
| | *bar* | | | *1.10* | | *2.0* |

Pauses scattered from 2 to 22 ms, more within each option than between them.

## Why early

Neither wins on everything. By the medians, late saves the guest 0.3 s on `hot` for 0.45 s more of the link, and 0.4 s on `overrun` for
0.9 s more. Link time is paid by every VM still waiting on that host. Early meets both bars on both workloads, and late misses the wire's
on both. So early is kept.

The price is plain: on `hot`, which could converge, the guest loses seven times the work and spends eight times as long at the mercy of
two hosts. An operator who cares more about that can say `--postcopy never`.

## Where the rule is slow

It does not stop while memory is left that looks cold, and a guest that sweeps all its memory looks cold just ahead of the sweep.
`workloads/more/sweep.toml` so sends a quarter more than its memory. See [growth.md](growth.md).
