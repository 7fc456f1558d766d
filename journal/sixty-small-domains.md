# Sixty small domains

**The problem.** Sixty domains of 128 to 768 MiB left in 12 s at 25 Gbit/s. virsh took 10, and the link needs 3.6. The aims were twice the link's time, and then half of virsh's.
**Both are still missed:** the drain now takes about 8.7 s, which is 2.4 of the link, beside virsh's 11.4.

**How we knew.** The agents' logs at `decant_domain=debug,decant_libvirt=trace`, merged for each move, and `perf` on the hosts' cores. The orders came in waves, twelve at one instant and then none for 3 s, and the link was empty between them.

## The causes

1. **One waiting call kept every Confirm from ending.** As QEMU exits it logs a cancel, so the move's watch asked for its status. That call waited for the domain, which Confirm holds for 200 ms or more.
   While it waited, other Confirms that had ended their QEMUs did not return: in one trace four of them, for up to 3 s. As we understand libvirt, it waits for a domain with its list locked for reading, and Confirm's last step must write to that list. The watch now stops before Confirm, which `libvirt/calls-behind-confirm.sh` (CF1) checks.
2. **Each conclusion listed all domains three times,** and a list waits for every Confirm. Recovery now looks its own domain up.
3. **A move kept its place among the twelve until its copy was gone,** which was a fifth to a third of its life. Up to eight such copies now take no place. More could use up libvirtd's twenty threads, of which a pause needs one.
4. **A domain of over twice a probe's size waited for the probes,** and then the link waited for its Prepare. Those of up to 512 MiB no longer do.

## Each change

`decant-lab bench drain --workload`, on a virtual machine with 32 EPYC cores that ran nothing else. One build had a switch for each change. Every run is shown, and no page was wrong.
In those marked \* the machine's own host was busy: its vCPUs waited 33 s or more in all, against 13 for virsh's run and 5 or less for the rest.

| | drain, s | Confirm, mean ms | longest pause, ms |
| --- | --- | --- | --- |
| With none | 16.8\* | 910 | 534 |
| 1 and 2 | 9.9 | 367 | 375 |
| **1 to 4** | 8.7 | 363 | 281 |
| And the link's two changes, below | 8.2, 8.7, 11.0\* | 336 to 413 | 348 to 407 |
| And sixteen at once, ordered 40 ms apart | 10.6\* | 472 | 531 |
| virsh | 11.4 | | 523 |

So the only pair under like conditions is 16.8 against 11.0. On a quiet host the first row has taken 11.4 to 12.2 s before. The two middle rows are single runs.

Those sixty have 60 busy vCPUs on 16 cores. Fifteen domains of 64 MiB to 1 GiB, whose vCPUs each have a core, need 0.7 s of the link. With all six changes they took 2.5, 3.1 and 3.6 s; with none 2.9, 3.0 and 4.0; and under virsh 3.5.
The host was busy then too, so **no gain is shown there.** Their longest pauses were 76 to 154 ms, against 56 to 131. More QEMUs now start beside a pause, which may be why.

## What stands in the way

**The destinations' cores.** In the quickest run the eight that all three share were busy for 48 core-seconds, which is 6.0 s, and the source's for 41. virsh's destinations used 72.
The first page leaves after 0.5 s, and the last Confirm takes 0.2 to 0.4. So at today's costs the limit is about 6.8 s, and half of virsh's time is under it.

What one move of 150 MB costs its destination, in ms of CPU time. This profile is of a crowded Xeon, so only the shares count.

| pages | QEMU's start and its monitor | libvirtd | libvirt's hooks | the agent's other work | the rest |
| --- | --- | --- | --- | --- | --- |
| 370 | 175 | 145 | 60 | 130 | 80 |

A move's life, in mean ms, in the run of 8.7 s: 95 waiting for its order, 215 on the source, **690 in admission and Prepare,** 80 dialling, 215 sending, 230 handing over, and 400 concluding. Among the fifteen, Prepare took 380.

## What did not pay

| tried | result |
| --- | --- |
| 24 moves at once, ordered 20 ms apart, before these changes | 12.2 s\*, in three waves. We had guessed that the limit of twelve was the cause. |
| All sixty at once | 41.7 s on a very busy host, and some moves failed. |
| Others go on beside a pause at the rate that its path has lately delivered, if it has had no trial; and a pause that waits for its VMM pings every 4 ms, not every 0.3 | Within the noise, above. A small move ends before a trial does, so each pause can stop the link for 50 ms, but here the cores are the limit. Commit ebe5e401 has both. |
| A guest that halts between its operations, so that sixty do not crowd the machine | It reset at its first interrupt, under this machine's KVM. |

## The pause of a domain with no local disk

[It seemed to have grown](cost-of-safe-disks.md) from 70 ms to 82 to 93, and we blamed new syncs. But that benchmark's `/var` is a tmpfs, and each figure was the longest of twelve pauses.

By `strace`, **one sync falls in the pause:** the destination's "it may have run". The source's two come before Suspend. Both releases make the same calls to libvirt there.
Three turns of eight moves each, of a domain with a shared disk, gave medians of 48, 41 and 51 ms for 9ddefed3, and 42, 50 and 54 for this build. So no growth is shown, though a few ms could hide in that.

That sync could run beside Finish and the checks. But a power cut in those 11 ms would then cost a guest that its source could have resumed. It overwrites a block in place, which took 0.12 ms on this machine's ext4, so it stays.

## The pause of a domain with many local disks

With 48 disks each command to QEMU takes 2.5 ms, where it takes under 1 with none. The pause had six for each disk, and two of those listed all the jobs again.
It now lists them three times in all. On a busy machine the pause fell from 1.21 and 1.33 s to 0.79 s. Those lists had taken 0.34 s, and the rest of that gain is noise.

**It still grows with the disks,** by four commands each: complete, dismiss, delete and flush. QEMU's transactions have none of the first three, and libvirt passes one command at a time.
Leaving the ended jobs and their nodes until after the commit would save 0.22 s more. It was not built: the destination would then remove its exports under open connections, and a held copy would keep those.

## A domain that is moved twice

The benchmark now prints the cause of each move that did not complete. None of 13 drains had one, so **the cause of [those that were seen](a-drain-of-real-memory.md) is not known.**

Reading found one way. The planner waits out a drop in a path's rate for as long as it would take to send the move again. But only a fall by half restarted that wait, while a path is slow below three quarters of the best.
So a dip in between counted as having lasted since the path's first reading, and a hot guest could be redirected at once. The wait now also restarts when a path falls from full speed (`planner/rates.rs` has the test).
The fleet's simulator did not redirect for such a dip, since its moves report their mean rate, which hides one.

## What to try next

- One hook in place of two. libvirtd forks for each at every step of a start or an end. The two take about 60 ms of CPU time on the destination and 45 on the source.
- An arrival reads the XML of every other domain on its host, twice. That grows with the host.
- Each agent starts five processes, up to ten times a second, to keep the controller's term.
