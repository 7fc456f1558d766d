# Jitter and loss in the lab, and two slow paths reproduced

## The problem

On separate machines, with no fault, a postcopy could drive all of a host's moves down to a few percent of the link, and touched zero
pages cost link time though they are hardly sent. The lab had shown neither, because its links had no noise and its zeros were all holes.
A fix cannot be judged until the lab shows the same thing on the old engine. The kernel that we develop on has no `netem`.

## Options

| option | for | against |
| --- | --- | --- |
| Loss by nftables (`numgen`), jitter in the [detour](lab-links.md) as it was | No new limit on the rate. | Both see packets of up to 64 KiB, which are seven on the wire: a seventh as many losses, each seven packets long. Four queues would let one connection overtake another. Not built. |
| Split a large packet in the detour, only when one of its segments is lost | Keeps the offloads. | The lab would have to segment TCP itself. Not built. |
| **One queue, and `gso_max_segs 1` on the TUN device** | The kernel segments, so each draw is for one real packet. All of a host's packets stay in order. The checksum is still deferred, so `corrupt` works as before. | One thread carries the whole link. |

Links with only `delay_ms` keep their four queues and their offloads.

## Is the detour the bottleneck?

Not at the 1 Gbit/s that the workloads ask for. `iperf3`, 16 streams, 4 s a run, on 32 cores under a load of 60 to 200 from other work:

| path | Gbit/s |
| --- | --- |
| 1 Gbit/s, no detour | 0.995 |
| `jitter.toml`'s path | 0.927, 0.993, 0.992 |
| 25 Gbit/s with 0.1 ms of jitter, to find the detour's limit | 1.22, 3.04, 6.14 |

The first run of each of the last two rows was made beside several other labs. So on a crowded machine the margin is thin, and
**with jitter or loss above about 3 Gbit/s, a figure may be the lab's.**

We guessed that the detour's threads were waiting for a core, and tried them at nice -20. Alternating with the last two runs above, the limit
was 4.22 and 5.48 Gbit/s, and `jitter.toml`'s path carried 0.993 and 0.992. That is no gain that we could see, so it was not kept.

## The old engine on these links

`c4d8218`'s release build under the new lab (`--decant`), TLS, `--cold`, three runs each, under a load of 40 to 90. Every page was right.

| workload | `link_use` | `wire_ratio` |
| --- | --- | --- |
| `jitter.toml` | 0.31, 0.32, 0.27 | 3.30, 3.24, 3.85 |
| The same without jitter and loss | 0.89, 0.71, 0.65 | 1.17, 1.47, 1.58 |
| `zeros.toml` | 0.38, 0.33, 0.50 | 2.82, 3.21, 2.12 |
| The same with holes for zeros (`zero_run = 512`, not touched) | 0.63, 0.70, 0.78 | 1.67, 1.49, 1.33 |

Both are reproduced as the files stand. Under jitter the engine uses under a third of a path that plain TCP fills, which matches the 19-23 of 66 MB/s
seen between two real hosts. The controls are poor too, probably because a crowded machine adds noise of its own.

What is not reproduced is the fall to 1-5% of the link. That was seen only with eight hosts moving VMs at once.
