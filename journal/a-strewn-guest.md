# A guest whose busy pages are strewn over all its RAM

**The problem.** One such domain of 20 GiB took 30% longer than under 4f8810de at 100 Gbit/s, and four times the link's 1.72 s. The aim was 4f8810de's time, and then twice the link's.
**Neither is met.** With the guest below the gap was 19% and is now 14%, and for that the guest loses 0.4 s of work in place of 0.7.

    decant-lab bench drain --workload workloads/large/strewn.toml --link-gbit 100 --destinations 1

That guest makes 400,000 operations a second, half of them writes. It was written for this work, and the first report's was not kept. No run below had a wrong page.

## The cause

4f8810de [compares chunks](compared-chunks.md) only with two cores to spare, which it never has at this rate. So it tracks the guest by page, and the guest pays. Tracked so, it falls to 70 to 85% of its pace for most of the first round.
Since then chunks are compared whatever the cores. Here no chunk is cold, so most of the RAM is read twice and hashed twice.

Three things in that were waste:

- **Which chunks.** The rule asked how busy a chunk is, and not for how long it would still be tracked. A chunk that goes at the round's end is spared no fault, and costs as much as the first.
- **The forecast.** It took a comparison for 0.4 µs a page until one had been timed, which is after the first round. A domain's takes 1.5 to 2. So the finish never began in time to leave the last chunks out.
- **The peeks.** Each read one compared page in 257, with a system call for each: 20,000 here. They came 32 times in the first round, and took a quarter of the finish's time, on up to eight threads.

## The changes

On an otherwise idle virtual machine with 32 EPYC cores, in turn, every run. The second row is this code with the old rules switched back in, so it has the quicker hash already, and reads its probes in batches.

| | drain, s | lost work, s | CPU-s a GiB |
| --- | --- | --- | --- |
| 4f8810de | 4.18, 4.25, 4.76 | 0.71, 0.92, 0.61 | 2.30, 2.32, 2.37 |
| The old rules | 5.03, 5.07, 5.12 | 0.36, 0.57, 0.58 | 2.65, 2.63, 2.62 |
| **The new rules** | 4.41, 4.86, 5.06 | 0.41, 0.35, 0.40 | 2.35, 2.53, 2.60 |
| Those, and neighbouring cold chunks are planned alike | 4.37, 4.77, 4.95 | 0.41, 0.39, 0.37 | 2.33, 2.50, 2.60 |

The gain is 4% in the middle, and the ranges touch. Runs scatter since about a hundred changed samples decide how many chunks are compared.
Twelve domains at 100 Gbit/s took 6.36 and 6.74 s under the old rules, and 6.07 and 6.32 under the new. They lost 0.36 and 0.42 s of work against 0.20 and 0.34. **Their longest pauses were worse:** 91 and 102 ms against 72 and 68. We know of no cause, and older series have 51 to 122.

The changes were timed only together. By themselves we have these, from a crowded Xeon with half the RAM:

| change | shows |
| --- | --- |
| Chunks are chosen by the pages that are missing, and a comparison is forecast at 1 µs | The guest keeps about 95% of its pace through the first round, against 80%. No count of its own. |
| A peek takes about 1,024 probes at most, 32 to a call. It comes less often while no chunk is hot, and half a comparison apart in the finish | The peeks' threads: 1.2 CPU-s before, 0.3 to 0.5 after |
| POLYVAL takes three multiplications a word in place of four, by Winograd's rule. The digests are the same | In a bare loop, 57 to 45 ms a GiB with AVX-512, and 106 to 83 with AVX2 |

## What stands in the way

The source's CPU-seconds in one move under the old rules that happened to compare little, by `perf` on the same kind of EPYC. It sent 22.4 GB.

| | CPU-s | |
| --- | --- | --- |
| The socket: its copy 4.5, and TCP | 7.4 | A bare copy pays these three, and a cheaper read |
| Packets and their interrupts | 6.6 | 2.6 of it is writes to the interrupt controller, which a virtual machine makes dear |
| Encrypt | 3.8 | |
| Pin and read the guest's RAM | 5.0 | |
| Hash | 1.0 | 2.0 and 4.4 in two runs that compared more, on a busy host |
| Protect and scan | 1.1 | Half of it flushes TLBs |
| Peeks | 1.5 | |
| All else | 3.2 | |
| In all | 29.6 | 3.7 s of eight cores |

**Twice the link is 3.44 s, and the first round with the two ends takes 3.9.** That round runs at 55 to 58 Gbit/s on cores that are 93% busy, and no page flows for 0.5 s before it, nor for 0.3 s at the end. [A bare copy](a-drain-at-100-gbit.md#the-roofline) with those ends takes 3.5 s.

**4f8810de's time can be had only from the guest.** With no chunk compared this code took 4.52 s and lost 0.89, beside 4.97 and 0.39, in one run each. The finish takes 0.4 to 0.8 s, in which every core reads and hashes. So comparing stays.

The drains of twelve domains have the same account, so their aims stay missed too:

- **At 100 Gbit/s** the agent took 33.9 CPU-s, of which the socket, packets and cipher were 20.0, and reading 5.1. With the ends that is 5.0 s on cores that never idle, which is the aim itself, and libvirt needs them too.
- **With real memory** WideLZ took 10.2 CPU-s, on a busy host, and `memmove` 1.9. At its lowest level it copies each literal twice, and to end that would gain about 2%. No quiet run of real memory was made after these changes, nor any of `mixed` or `untuned`.

## What did not pay

Commit d06d0de0 has the switches. All but the first were single runs while the machine's own host was busy, so they show only that no large gain is there.

| tried | |
| --- | --- |
| Neighbouring cold chunks are planned alike, so that one call scans them | The last row above. It is ahead in two turns of three, by no more than the scatter. |
| Frames of 1 MiB whatever the path's rate | The mean frame had 200 pages of 256 already, and 121 of 128 with real memory. |
| No compressible frame goes raw; or none under Low | 11.6 and 10.2 s against 11.3. A level saves about what it costs, as [before](a-drain-of-real-memory.md#what-did-not-pay). |
| Every worker may compare, in place of three in four | 6.4 and 6.9 s. |

**Wrong guesses.**

- That 4f8810de was simply quicker. Part of its lead is that a guest which it slows writes less.
- That a sender which is short of cores measures a slow path, and so makes short frames. That showed only on a machine at a load of 100, where frames had 84 pages.

**To try next.** Send the very bytes that a comparison has read, which saves a dirty page one read and one hash. Keep a peek's threads: each one's exit flushes the agent's TLBs, which took 2.5 CPU-s of 70 on a busy host.
