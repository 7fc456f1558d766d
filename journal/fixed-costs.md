# The start of a move, and where lost work comes from

Figures are single runs on a 32-vCPU EPYC whose host had other tenants, unless they say otherwise. [docs/results.md](../docs/results.md) has medians.

## 50 ms before the first page

decant needed 0.05 s more than QEMU before it could copy, and we blamed the sandbox and the controller. Those take about 10 ms and 3. The agent's log showed a gap inside the source's own request handler.
It drew the key for deltas from AWS-LC, whose generator first gathers entropy from CPU jitter. With TLS the first handshake had paid for that, so only plain TCP lost the time. The key now comes from `getrandom`.

The agent also grows its descriptor table as it starts. Linux waits for an RCU grace period each time that a threaded process passes 64, 128 or 256 descriptors, and a move opens 18 connections. That gain was not measured alone.

On the machine of the final runs, the start still takes 0.04 s more than QEMU's; the old build's took 0.10 more. What is left: the sandbox; dialling starts 17 threads, and pages wait for the last of them; and QEMU's own migration sets up its dirty log before it stops the guest, though it will send no RAM.
That set-up is probably the guest's longest stall too: in 9 of 10 traced runs the longest came in the last 55 ms before the pause, on a quiet guest too.

## More workers did not help

The quiet guest with no limit on the link, in plain TCP. Seconds, in turn on each machine; a third was too disturbed to count.

| machine | up to 8 workers | up to 16, woken while more streams are free than full | QEMU |
| --- | --- | --- | --- |
| First | 1.13 | 1.47, 1.27 | 0.96 |
| Second | 1.35, 1.40 | 1.21, 1.35 | |

So it stays at 8. Eight threads that allocate ahead, or none, changed nothing either (1.36 and 1.24 on the first machine). No lock or scan stands out in a profile.
About a sixth of the agents' time is what QEMU does not do: a copy and a CRC at each end, which keep a torn or damaged page from the guest.

## A lower aim for the brownout loses more work

We expected the worst runs of `host`, and `hot-32g`, to lose less if precopy aimed at a fifth of the brownout goal in place of a third. Two runs each, in turn:

| | a third: postcopy, lost work | a fifth, and stopping at a poor round |
| --- | --- | --- |
| `host` | 36, 34 ms; **0.08, 0.09 s** | 22, 25 ms; 0.15, 0.18 s |
| `hot-32g` | 42, 62 ms; 0.28, 0.38 s | 43, 44 ms; 0.33, 0.36 s |
| `host-4-cores` | 178, 101 ms; 0.23, 0.14 s | 57, 47 ms; **0.08, 0.08 s** |

Postcopy did get shorter. But in the last rounds nearly every write hits a protected page while scans flush the TLBs, and that costs the guest more than the postcopy that it saves. So the aim stays.

The last row gained from the other rule, which was kept: **precopy ends at a round that leaves over 80% of the missing pages, if the brownout is within half its goal.** A round's scans take as long however few pages are dirty,
so a guest that is short of cores may never reach the aim. It used to go on until it counted as stuck, and its postcopy was then paced as a long one. That row also had fewer peeks at the dirty log, which were not kept.

## Drawn drains that lose half a second

In four of eight fresh drains a hot VM lost 0.29 to 1.0 s, nearly all in postcopy. Each of the four had gone down a path slower than its writes, and no hot VM on a faster path lost over 0.15 s.

| writes, Gbit/s | its path | lost work, s | why that path |
| --- | --- | --- | --- |
| 15.6 | 14.0 | 0.29 | It was the fastest. |
| 11.1 | 8.1 | 0.62 | The one faster host had room for only one of the two hot VMs. |
| 14.3 | 6.0 | 1.00 | The fast host had room for both, until the small VM that measured its path took 500 MiB. It happened again in a copy of that fleet. |
| 14.5 | 13.5 | 0.41 | Not known. In a copy of that fleet, it took the path of 23.9. |

None of this is mended. The planner keeps a probe from crowding out the biggest VM only.

## Not tried: the reading guest

Arming splits a chunk's huge mapping, so under KVM each page that is only read costs a fault. `PAGEMAP_SCAN` can protect a huge mapping whole, for one fault in 512. But one write then dirties 2 MiB,
and the sampler cannot tell a chunk that is never written from one that is written once a second. The quiet guest would send up to a quarter of its memory twice.
