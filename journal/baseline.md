# The baseline

Commit ec512c2 is the first that drained `workloads/host.toml` correctly. Gains in speed are quoted against it.

These are three runs of each workload, with TLS and with that commit's own lab, on the EPYC of
[the results](../docs/results.md). All were `ok`, with no wrong page. Each cell is the median, with the worst run in brackets; for
host, it is of the worst of its twelve VMs.

| workload | drain s | wire ratio | wire GB | pause ms | postcopy s | lost work s | fault p99 ms | CPU-s a GiB | agent MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| quiet | 3.03 (3.05) | 1.102 (1.109) | 8.89 (8.92) | 4.9 (5.9) | 0.001 (0.006) | 0.00 (0.00) | 1.9 (2.2) | 4.54 (4.58) | 21 (21) |
| hot | 4.64 (4.74) | 1.689 (1.724) | 12.72 (12.79) | 6.8 (8.8) | 0.084 (0.092) | 0.19 (0.21) | 9.2 (12.3) | 6.28 (6.74) | 25 (25) |
| overrun | 9.84 (9.88) | 1.432 (1.437) | 11.93 (11.96) | 13.9 (15.6) | 0.935 (0.936) | 1.05 (1.07) | 11.3 (11.3) | 5.99 (6.17) | 23 (23) |
| fault-storm | 4.01 (4.94) | 1.461 (1.795) | 11.39 (11.40) | 11.5 (18.8) | 0.860 (1.336) | 1.24 (1.83) | 37.9 (208.9) | 6.42 (6.67) | 30 (30) |
| host | 10.86 (11.23) | 1.332 (1.378) | 31.98 (32.17) | 16.2 (17.8) | 0.095 (0.136) | 0.37 (0.46) | 9.7 (12.0) | 6.58 (6.62) | 52 (52) |

## From there on

[The results](past-results.md#on-a-slower-machine-and-against-the-baseline) set it against the latest version, in alternating runs.
The drains are shorter because less is sent twice ([cold-first](cold-first.md)), and the faults because queues are kept short
([link-scheduler](link-scheduler.md)). Not all of it is gain: busy guests spend longer in postcopy and lose more work there.
