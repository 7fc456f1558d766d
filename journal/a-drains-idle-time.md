# Where a drain's link idles

**The problem.** Twelve domains with random memory left at 25 Gbit/s in 10.03 s, which is 1.23 times the wire limit. The aim was 1.15, or 9.37 s. **It is still missed.**

**How we knew.** Link use by tenths of a second could not tell one cause from another. So a build kept a model of the link in the scheduler, fed by each frame's bytes,
and noted every move's state in each millisecond in which that link was empty. All runs are on a quiet EPYC, in turn, and every run is shown.

## The account

| | ms |
| --- | --- |
| The bytes: 25.5 GB of pages, and 1.4 of headers and of pages that go again | 8,610 |
| Until the first frame: the offer 30, the destination 400, the source 90, dialling 60 | 580 |
| The hot guest's late rounds hold the link, and do not fill it | 90 to 140 |
| Other moves are paced beside a pause | about 80 |
| They wait 4 ms to see whether a pause is long | 25 to 40 |
| They wait for a move's last acknowledgements | 10 to 20 |
| A path is on trial | 20 to 30 |
| From the last pause, of which libvirt sleeps 200 in Confirm | 250 |

The bytes and the two ends alone are now 9.33 s. So the aim needs fewer pages sent again, or a way round libvirt's Prepare or Confirm.

## The options

Each row has the [quicker monitor](a-domains-fixed-costs.md#qemus-monitor), and those above it. Without that monitor, on another machine of the same kind, the first frame left after 0.64 s.

| | first frame, ms | GB | drain, s | longest pause, ms |
| --- | --- | --- | --- | --- |
| Six domains are ordered at once | 554, 580, 604 | 26.9, 26.9, 27.2 | 9.86, 9.86, 10.01 | 47, 60, 73 |
| **A source's domains are ordered 60 ms apart** | 456, 478, 492 | 26.9, 26.9, 27.1 | 9.70, 9.74, 9.99 | 42, 54, 70 |
| And others go on at once beside a pause, at 95% | 465, 535, 541 | 27.0, 27.1, 27.2 | 9.80, 9.81, 9.92 | 44, 53, 97 |
| And 120 ms apart; a move leaves the queue 300 ms early; others fill the hot guest's gaps | 435, 446, 451 | 27.5, 27.7, 28.6 | 9.75, 9.96, 10.25 | 56, 78, 80 |

**The head start gains about 0.1 s.** Six set-ups at once queued in the source's libvirtd, and shared the destinations' cores, though the link needs only one of them at first.
Its price is that the twelfth of a burst is ordered 0.7 s later, which the planner's [lead](starting-ahead.md) of 1.5 s allows for. At 120 ms the second domain came too late, and the link idled for 30 to 60 ms instead.

The last two rows lost (the commit "Fill the link's gaps more eagerly" has their constants). The third ended the waits of 4 ms in the account, but the drain did not show it, and decant's own VMs need them for their short pauses.
The fourth cut the hot guest's idle time to about 50 ms, and paid with 0.6 to 1.6 GB more. It changes three things, which were not parted.

## decant's own VMs

At 100 Gbit/s, `host` spends its first 0.6 s on three small probes. We guessed that more VMs beside them would gain 0.4 s. **They gained nothing:** 3.75, 3.75 and 3.90 s, against 3.70, 3.80 and 3.88 (the same commit has this design).
Against the 56 Gbit/s of the rest of that drain, the probes lose only 0.15 to 0.2 s, and they lose it to their *trials*: each keeps the link to itself for up to 250 ms, although its one small guest cannot fill it. More moves only wait behind that, as big ones would.
A trial that shares the link measures nothing, and a short one takes TCP's slow start for a slow sender, so neither was built.

A quiet KVM guest waits 0.17 s for its first page, and 0.07 under QEMU's own migration. In a trace on a busy machine, its helpers and sandbox took 40 ms, QEMU 110, the source 10 and dialling 20.

| idea | would save | why it was not built |
| --- | --- | --- |
| Dial while QEMU starts | 30 ms of the 100 | The source would have to be told before the destination has accepted the VM. We had guessed that dialling was most of the gap. |
| Send pages while QEMU starts | All of it, and 0.35 s of a drain of domains | The RAM file is emptied *after* QEMU has started, so that nothing which QEMU wrote or mapped is left. Pages that were staged before that could be overwritten unseen. |

## What to try next

Neither of the two long waits is gone. In a later trace Prepare took 388 ms of the 600 until the first page, and the drain ended 310 ms after its last move. These were designed, and **not built**:

| idea | would save | what it needs, or why not |
| --- | --- | --- |
| Pages land in a file of the agent's, which QEMU then maps over its own RAM | 0.45 s | AppArmor and SELinux refuse QEMU that file, and the mapping loses its NUMA policy. |
| The destination keeps the first round's frames in a spool, and replays them once Prepare has ended | 0.45 s, for 1.4 GB copied twice | The best of these. The offer must give the regions' sizes, and the source must not pause until the destination says that it has replayed them. That is a new message, for the simulator and `chaos` too. |
| A host is drained once QEMU is gone, before Confirm returns | 0.2 s | Closing the host lists its domains, which waits for the lock that Confirm holds. Without that list a domain could start unseen. |

Even both savings would leave about 1.23 of the 1.315 in that trace, so an aim of 1.12 also needs fewer bytes.

Track the source's RAM beside Prepare. Compare the hot guest's chunks further ahead of its sending, so that its late rounds fill the link. End a trial early once its sender is plainly the limit.

## Big domains as fillers

We took the gap before the first big domain for a wait on the probes. So a big domain was let go as soon as its own path looked fast (branch `trial-big-fillers`). Three runs each, in turn, on a quiet Zen 3:

| | mixed memory, 16 cores: ratio | real memory, 8 cores: ratio | the hot guest's rounds; GB |
| --- | --- | --- | --- |
| It waits for every probe | 0.775, 0.790, 0.797 | 1.19, 1.00, 0.98 | 9, 5, 5; 9.2, 6.4, 6.5 |
| It does not | 0.780, 0.782, 0.780 | 1.06, 1.01, 1.18 | 6, 6, 10; 7.2, 6.7, 9.8 |

**It gains nothing, and was left out.** No timeline of the six had the gap any more: the link never fell below a fifth, and the source's cores were 60% busy or more throughout.

The runs show instead what makes real memory slow. **The hot guest needs either 5 to 6 rounds, or 9 to 10.** In the second case it sends 3 GB more, the drain takes 1.5 s longer, and the guest loses 0.7 to 0.8 s of work in place of 0.4 to 0.5.
In its later rounds the source's cores are 95% busy and the link 45 to 80%, so the cores' rate is hardly above the guest's.
