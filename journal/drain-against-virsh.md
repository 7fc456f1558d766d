# A drain of real domains, against virsh

## The problem

The main job is to drain a libvirt host, and that had never been timed. `host.toml`'s guests are processes, which pay none of libvirt's calls, and `make bench` moves one domain, against a `virsh` without TLS.

## The guests

| option | |
| --- | --- |
| Linux | It boots only under emulation on a software KVM, and then cannot write 2 GB/s. |
| `make bench`'s guest, in twelve sizes | It fills all its RAM and writes evenly. Zero runs, skew, small writes and bursts would be lost, and a mover could be tuned to that. |
| **A guest that repeats a script** | The lab draws each vCPU's operations with the code of its own guests, so a workload file means the same under KVM. |

A zero page has no stamp, so each vCPU keeps the sum of its pages' checksums. A stale page, or one that arrives as zeros, changes it.

- **Idle vCPUs were to halt,** by a `syscall` to a few instructions in ring 0. That worked under emulation. The software KVM jumped there and stayed in ring 3, so every vCPU spins.
- **A vCPU for each of a group's threads made 18,** on the 16 cores that are left, and a small guest then lost 1.35 s of work in a move that paused it for 45 ms. There are now 16. Lost work here is still an upper bound.
- **The first runs found 118 to 206 wrong pages, under both movers.** The firmware leaves bytes at the top of low RAM, in runs that the guest took for zero. Those are now always filled.
- **Four hosts of eight cores leave none of 32.** One destination would have spared decant its probes, so the three share one set of cores.

## virsh's settings

Single runs on a quiet machine of 32 EPYC cores, with the guests at half their size (`--scale 2`), QEMU 10.0, and Reno with 1 MiB buffers unless a row says otherwise. The guests that write most start last.

| channels | at once | | 25 Gbit/s, s | 100 Gbit/s, s | CPU-s a GiB |
| --- | --- | --- | --- | --- | --- |
| 4 | 3 | | 11.3 | 20.5 | 7.4; 12.3 |
| 8 | 2 | | 10.8 | | 6.9 |
| 8 | 3 | | 9.5 | 11.2 | 7.1; 8.3 |
| 8 | 3 | The kernel's own TCP settings | | 10.6 | 8.5 |
| 8 | 3 | A limit of 30 ms, for pauses of up to 74 | 10.4 | | 8.4 |
| 8 | 3 | zstd, on real memory | 19.9 | | 16.2 |
| 16 | 4 | | | 8.6 | 7.6 |
| 8 | 6 | | 7.6 | 7.4 | 7.4; 7.2 |
| **8** | **12** | | | **6.4** | 6.9 |

The guess was that few moves at once would be best, since the hot guest cannot converge on a share of the link. But QEMU's TLS is bound by the eight cores before the link, so what counts is that those never wait for a Prepare.
zstd sends 37% fewer bytes and takes twice as long, for the same reason.
At full size, four channels with all twelve at once had not ended after two minutes at 100 Gbit/s. zlib, a limit above 300 ms and QEMU 11 were not tried, nor twelve at once beside six at 25 Gbit/s.

## What it showed

[The results](../docs/results.md#a-drain-of-domains-against-virsh) have the figures. The aim of half of virsh's time is met at 100 Gbit/s and on real memory. The aim of 1.15 times the wire limit is missed, at 1.23:
it allows 1.2 s, of which libvirt's first Prepare and last Confirm take 0.9, and pages that go again 0.5. Preparing the first domain by itself, ahead of the other five, is the next thing to try.
