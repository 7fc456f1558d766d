# The independent check of the one move

Since 39a7c91 the way a domain moves, the proxy, the rule for killing a guest and a host's identity were replaced. Someone who wrote none of that code
brought [the promises](../checks/promises.md) up to date, read the changed judges, and ran the checks from outside. [The verdicts](../checks/verdicts.md) are the result.

The builds were of the `dev` profile, on one machine of 32 cores, at a load of 25 to 127. Every seed was drawn afresh, and no failed seed was repeated to get a pass.
The product changed during the check, so no commit had every run, and the last commits had none. `make soak`, `make paging`, `make long-cut` and the other soaks were not run.

## The judges

The changes for [silence](silence-pauses-a-postcopy.md) were as strict as the promise in the simulator. The others excused or allowed too much:

| judge | was | now |
| --- | --- | --- |
| Outsider | A death was excused while only the stream port's SYNs were dropped, small packets came, or the controller or the destination was cut off. | None of these is an excuse. |
| Outsider | A guest could wait out its timeout for a source that had rebooted. | It must be killed within 8 s of that host's return. |
| Outsider | A frozen machine counted as heard, though its kernel answers nothing. | It is as one that is cut off: the kill is excused, and demanded. |
| Lab | A block on new connections made a source unheard, though the controller kept its old one. Time counted while the destination was cut off. | Neither does. |
| Domains' soak | An absent agent on the source, or a cut of the destination, excused a lost VM. Without a blocker, a destination could hold a copy. | Only a cut of the source excuses one, and only a source may hold. |
| Proxy's soak | It only printed a wrong record of Nova's, an accepted abort whose guest moved, and a success with the source's QEMU still there. | Each fails it. |

The domains' soak also gained `SIGTERM`, domains with SPICE, QXL, sound, USB, a watchdog, a network, a TPM and an I/O thread, and checks of the carrier, of partial copies and of a TPM's state.
Each of those three fired on a planted bug. Nobody else has read these changes. One of them, the frozen machine, excuses a death that had been flagged.

The outsider's self-test has 53 cases, and 52 passed in each of two runs. `left held, with no controller` fails if the guest draws a delay of over 3 s before its first pass, which is not new.

## The runs

Every domains' soak had `WRITES=1`. Moves include those that failed at once.

| commit | run | seed | seconds | moves | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| 4c6f21f6 | Domains, power cuts | 182258 | 300 | 210 | 52 | **A VM lost: L37** |
| 4c6f21f6 | Domains, long faults, other storage | 275166 | 300 | 207 | 24 | **A VM lost: L37** |
| 4c6f21f6 | Domains, libvirt 12.8 | 115286 | 240 | 111 | 31 | **A guest frozen: L38** |
| 4c6f21f6 | Domains, libvirt 9.0 | 163705 | 210 | 62 | 16 | **A cancel never ended** |
| 23f5bac2 | Domains | 700530 | 330 | 259 | 53 | held |
| 23f5bac2 | Domains, power cuts | 783999 | 300 | 176 | 29 | **A definition left** |
| 23f5bac2 | Domains, power cuts, long faults | 583402 | 240 | 241 | 22 | held |
| f8ccf291 | Domains, power cuts, other storage | 180372 | 390 | 276 | 59 | held |
| f8ccf291 | Domains, libvirt 12.8, power cuts | 582782 | 420 | 303 | 66 | held |
| f8ccf291 | Domains, QEMU 11.1, its stream only | 740563 | 200 | 100 | 37 | held |
| f8ccf291 | Domains, libvirt 9.0 | 720307 | 220 | 172 | 42 | **Root owns a disk: L41** |
| 4c6f21f6 | Proxy: the engine; QEMU's stream | 251984; 145688 | 300; 300 | 94; 90 | | held |
| 23f5bac2 | The same | 772511; 443261 | 330; 300 | 124; 124 | | held |
| f8ccf291 | Proxy: the engine | 519651 | 240 | 78 | | held |
| 4c6f21f6 | Outsider: `narrow`, `crawl`, `short`, `flows` | 372611, 676228, 906711, 937060 | 90 to 120 | 505 | 360 | held |
| 4c6f21f6 | `silences` | 873945 | 120 | 85 | 41 | **The judge's error** |
| 4c6f21f6 | `hosts` | 870971 | 120 | 132 | 42 | **A wrong page in a copy that never ran: C24** |
| 23f5bac2 | `disks`, `races-faults`, `drains`, `rollouts --hook`, `storm` | 479240, 463943, 801038, 843128, 521767 | 90 to 120 | 888 | 198 | held |
| 23f5bac2 | `all`, `mixed`, `races`, `never`, `trickle` | 648732, 806658, 164529, 414791, 102876 | 60 to 90 | 552 | 66 | held |
| f8ccf291 | `calm`, `silences`, `narrow`, `hosts` | 189035, 967089, 877026, 270028 | 60 to 120 | 599 | 172 | held |
| 23f5bac2 | Chaos, 300 runs | 773788 | 548 | 980 | 848 | held |
| 4c6f21f6 | The simulator, a million runs | from 628285000000 | | | 2,964,275 | **One pause of 10 s: C23** |

The soaks ran for 77 minutes, and the runs that held make 51 of those. Three more were trials of the soak itself or were stopped by hand, and are not counted: seeds 481001, 481002 and 553176.

## What was found

- [L37](bug-l37-multifd-aborts-the-source.md): a failed multifd migration aborted the source's QEMU. Fixed in 23f5bac2.
- [L38](bug-l38-blocker-freezes-a-failed-stream.md): under QEMU 11.1 the resume blocker froze a guest whose stream failed in the pause. Fixed in 741d5c0b, but for the calls that the proxy passes on.
- **A cancel never ended** under QEMU 7.2, whose monitor answered no more while its guest was shown as running. That move used multifd, so it is probably of L37's kind. It was not reproduced, and did not come back in 172 moves without multifd.
- **A definition was left** on a source that lost power in Confirm, after a copy of a disk. libvirt rewrites the definition for such a copy, so the agent took it for an operator's. d4c77f53 had just fixed that.
- [C24](bug-c24-fetch-after-the-guards-resume.md), [L41](bug-l41-root-owns-the-disk-after-prepare.md), and a longer case of [C23](bug-c23-late-fetch-in-the-pause.md) are open.
- **The judge's error** was the frozen machine, above. The guest was killed 5.4 s after its timeout, as promised, and the mended judge passes that record.

The checker wrote the fixes of L37 and L38, so those two have had no check by anyone else.

## At 2e45aee

Thirty more minutes held, on fresh seeds: the domains' soak on Debian 13 (45186, 957617) and on testing (494815, 960509), the proxy's by the engine (914772) and by QEMU's stream (862801),
and the outsider's `hosts` (30462) and `narrow` (915298).

## With network disks, the mirror and the relay

The builds were `dev`, and the seeds fresh. **The machine was overloaded throughout:** each run's mean load was 61 to 116, on 32 cores. So the runs made fewer moves than usual, and say nothing of times.
Every soak of domains had `WRITES=1`, and guests with RBD, local disks and a TPM. An odd seed uses virtlockd. Moves include those that stayed.

| commit | check | seeds | seconds each | moves | result |
| --- | --- | --- | --- | --- | --- |
| 88a5968c | Domains, Debian 13; 12 | 760866; 558713 | 300 | 224; 195 | held |
| acae5ee2 | Debian 13: plain; power cuts; long faults and other storage; power cuts, engine only; power cuts and long faults | 627412, 49221; 380572; 881430; 657678; 263401 | 300 | 776 | held |
| acae5ee2 | Debian 12: the same | 158152; 497042; 732800; 590847; 38906 | 300 | 944 | held |
| acae5ee2 | Debian 12, plain | 486377 | 300 | 67 | **libvirtd hung: L21** |
| 1532df78 | Debian testing | 821944 | 240 | 231 | held |
| acae5ee2 | Proxy: the engine; QEMU's stream | 652876; 629767 | 300 | 86; 82 | held |
| acae5ee2 | Outsider: `narrow`, `crawl`, `silences`, `short`, `hosts` | 272134, 669578, 902329, 96085, 308054 | 180 | 900 | held |
| 1532df78 | `rollouts`, `disks`, `storm`, `races-faults`, `flows`, `never`, `mixed`, `all`, `calm` | 220875, 938520, 909810, 467719, 894937, 868778, 870389, 497964, 348867 | 60 | 907 | held |
| 1532df78 | `drains` | 945446 | 60 | 90 | **`vm migrate` hung** |

**[L21](bug-l21-first-starts-hang-libvirtd.md)** struck the only run of Debian 12 that had virtlockd. libvirtd's child waited on a futex for seven minutes, and the host answered again within a second of its being killed.
The judge called four definitions lost, since `virsh` did not answer, but their files and autostart links were there. Two partial copies were left meanwhile; whether they went afterwards was not seen.

**A deposed leader never answered `vm migrate`.** It was cut off from etcd just after the request, and 4 s later logged that the move had not started. The command was killed after 100 s, though its `--timeout` was 40: that does not cover the first request.
By reading, `start_move` then waits for both hosts' reports, and nothing ends that wait with the term.

**A VM with a local disk that is lost in postcopy** can be started on its source, without its later writes. So it can under stock libvirt (`lost-with-local-disk.sh`). decant's advice named no host, and now names the destination.

## At 82c3b0f

Eight runs side by side, beside a build, at a load of up to 83. Seven held: the outsider's `drains` (676399, and 945446, which had hung before its fix) and `hosts` (515231), the domains' soak on Debian 13 (465371) and testing (295068),
and the proxy's by the engine (953044) and by QEMU's stream (139801).

**`narrow` (659831) failed (C25).** One guest waited 3.06 s for a page, against a limit of 3 s. Large packets were being dropped on 127 of 128 connections, and on new ones. Its move, of 64 streams, had already stalled for 2 s in precopy,
and completed with no wrong page. The load was 61, but the checker itself woke only 0.01 s late, so overload is not shown. An earlier run of this profile stalled for 3.3 s at a load of 116. [It has been traced since.](bug-c25-awaited-page-comes-late.md)

## With compared chunks, WideLZ, the report and rebalancing

The checker wrote none of the product's changes, and tried each as it came. The builds were `dev`, the seeds fresh, and **the load 35 to 114 on 32 cores,** so the runs say nothing of times.
The outsider gained two profiles, `busy` and `mornings`, and holds the report against the guests' logs in all. The proxy's soak gained `busy`.

| commit | check | seeds | seconds each | result |
| --- | --- | --- | --- | --- |
| e3a228bd | Outsider: `mornings` | 570499 | 120 | held |
| e3a228bd | The same, with the leader's clock stepped often | 741337 | 120 | **Wrong answers** |
| e3a228bd | `mixed` | 226944 | 90 | **A stall, on a full link** |
| e3a228bd | Domains; pages; six upgrades from 39a7c91 | 768844; 25538; 691276 | 200; 120 | held |
| 21166efe | Outsider: `drains`, `narrow`, `short`, `flows`, `crawl`; the proxy | 392321, 356242, 674898, 298384, 941024; 561039 | 90 to 120 | held |
| 759ae01b | Outsider: `busy`, with chunks compared in 98 of 180 moves | 940948, 888368 | 100 | held |
| 759ae01b | Proxy, `busy`, with them in 25 of 54; pages, `COMPARED`, 26 GiB; domains, power cuts | 906602; 19589; 543593 | 120 to 200 | held |
| 4d101105 | Domains, long faults and other storage | 194617 | 200 | held |
| d105f45e | Outsider: `mornings` with the clock stepped often, `storm`, `never` | 725173, 737238, 497378 | 100 | held |

**The report and `rebalance back` went by the time of day.** After the controller's clock had stepped, a report had up to 103 moves of earlier rollouts, and `rebalance back` succeeded with nine VMs on other hosts than they had been on.
The checker found it, and `morning-by-the-clock.py` shows it. It is M33, and c231fe23 fixed it.

**The stall** was a share of a full link. A destination was capped at 100 Mbit/s. Another source sent it 11 MB/s, and a move of one stream got the rest for 4.3 s: 0.5 to 2.6 MB/s, where the judge demands 3.
No guest waited, and both moves completed. decant promises no fair share among sources. The judge was left as it is, so `mixed` can say this again.

**The migration network** was tried by hand, with both carriers and a local disk. With another host's address the guest stayed, and the dry run named the certificate. An IPv6 address worked, and under 1 MiB went by the API's network.
A cut of only that network in postcopy, for 14 s against a timeout of 3 s, paused the move and no more, though the source's agent was restarted and the address removed meanwhile.

No run aimed at frames of 1 MiB, which need 42 Gbit/s.

## At a60e88a

The repeat on the final code, with `dev` builds, fresh seeds, and a load of 27 to 80. Every run held.

| check | seeds | seconds each | moves | faults |
| --- | --- | --- | --- | --- |
| Outsider: `calm`, `races`, `trickle`, `rollouts`, `races-faults`, `disks`, `mornings`, `silences`, `crawl`, `short`; `hosts`, `busy`, `drains`, `narrow` | 379143, 185417, 850782, 604285, 321971, 963044, 484470, 133084, 272708, 812939; 503845, 551292, 979427, 921642 | 90; 100 | 2,488 | 488 |
| Domains: Debian 13 with power cuts; testing | 385416; 469781 | 170 | 96; 186 | 17; 30 |
| Proxy: `busy`; QEMU's stream | 4765; 383533 | 200 | 92; 54 | |
| The twelve runs of `make soak`: plain; compressible | 103180, 902639, 304080, 23060, 971172, 815952; 430461, 177948, 186988, 22940, 922476, 375571 | 150 | 11,900 handovers | 1,394 |
| Chaos, 120 runs | 433341 | | 397 | 336 |
| The simulator, 200,000 runs, where `make simulate` has a million | from 463030000000 | | | 596,009 |

One domain was lost in the run with power cuts, which its judge excused.

Not run at this commit: the outsider's `all`, `flows`, `mixed`, `never` and `storm`, the pages' and the upgrade's soaks, the domains' on Debian 12, and `make paging`. The outsider's self-test has no case for its checks of the report, but three of those fired on M33.

M34 was found by someone who [followed the runbook by hand](answers-of-a-night.md). The outsider allows a downtime to be a tenth short, and checks no counts, so it cannot see that.

## The long runs, and a fresh tester, from ce84e85 on

The checker wrote none of the product's code. **The load was 40 to 127 on 32 cores.** The first column names the product's commit.

| commit | run | seed | result |
| --- | --- | --- | --- |
| ce84e850 | Outsider, `all`: 413 moves, 73 faults | 566340 | held |
| ce84e850 | `make long-cut` | | held: five faults of 300 s only paused their moves. A dead source's guest was killed after 606 s, and a rebooted one's after 2. |
| ce84e850 | `make openstack`: 22 moves, a drain and a rollout | | held |
| ce84e850 | `make confined`, all nine cases; the last ones at 8ae5efb3 | | held, with QEMU's stream under AppArmor there and back |
| ce84e850 | `make libvirt-soak`: 60 moves, every kind, the drain, and 300 moves under 387 faults. The machine had no hugetlbfs. | 140391 | held |
| ce84e850 | Its 27 ignored tests | | **One lost a VM: L41.** Two timed out. |
| ce84e850 | `make vhost-net` | | Three of four. One timed out. |
| ce84e850 | Pages, `BALLOON=3 COMPARED=1`: 115 guests, 1.5 million pages freed | 25316 | held |
| ce84e850 | Outsider, `fast`, which is new: 37 of 2,145 sampled frames were of 1 MiB | 956828 | held |
| 07dc81e2 | Proxy, `busy kvm`, which is new: 66 moves, 21 with compared chunks, 2 million pages read from the disk | 806521 | held |
| cc6a4d24 | `make try-package` | | held |
| 72f43dc1 | Outsider: `hosts`, `drains`, `races-faults`, `rollouts`, `mornings`, `disks`, for 84 s each | 222599, 710993, 182012, 136297, 433950, 478647 | held |

**The checker found these.** Someone else fixed each, and the checker then tried it again.

| how | what | then |
| --- | --- | --- |
| Plain use, with one agent down | [M35](answers-of-a-night.md): `host uncordon` started a second copy of a domain that a drain had shut down. | The first fix held for a cut, a frozen libvirtd and a new leader. It still made a second copy if the agent was back before its libvirtd, or the domain had another name. The second fix held. |
| By reading, then plain use | A guest that was unpinned while it shut down was moved, and stayed off. | Fixed. Two rollouts with `--unmovable shut-down` then held, while daemons were killed. |
| Plain use | M36: `rebalance back` exited with 0 and left a domain that `virsh` had moved on. It also moved a namesake. | Fixed. |
| `make libvirt-soak` | [L41](bug-l41-root-owns-the-disk-after-prepare.md): under QEMU 11.1 a whole guest was lost when its source's QEMU died after the commit. | It had failed twice in ten runs, and now passed 21 of 21. [L46](bug-l46-given-back-to-a-dead-source.md) is what is left. |

The fix of M34 held for both carriers, with either agent killed in postcopy, both hosts rebooted and four leaders: every count that changed was marked as lacking, and the report's downtime was the list's.

**The three timeouts** were all in the emulated machine, and no guest came to harm. With vhost-net a handover passed its limit of 10 s, at a load of 45 to 77. On hugetlbfs libvirtd did not answer in time,
and on two NUMA nodes the first connection was not made within 10 s, both at a load of up to 127.

**A KVM guest was reset under the throttle,** in three of four runs in the emulated machine, with KSM on. We suspected the throttle's `ptrace`, since two migrations by stock libvirt did no harm.
But the same guest was also reset with no decant running, when a script stopped and continued its QEMU 15,000 times and cleared its soft-dirty bits. KVM's trace then showed a triple fault at an address of the *host's* kernel.
So we blame QEMU's emulation of SVM. It never happened under the outer machine's KVM. Those moves compared no chunk, so **compared chunks have still met neither KSM nor vhost-net under a check that says so.**

**What `busy kvm` can see.** It caught `ComparedBeforeProtected` in 59 s. It missed `ComparedBeforeDisks` in 120 s, probably since a real disk is too quick; the pages' soak has a slow one for that.

**No promise was reworded.** M2, L16, K37 and a revoked certificate's committed move may be limits by necessity or by choice, but none has a control under stock libvirt, so each still breaks its promise. So does a raw disk that arrives in full.

## At e1e1d70

The outsider's `never`, `fast`, `mixed`, `calm`, `narrow` and `flows` (650393, 669452, 212075, 643044, 215504, 851250) and three upgrades (16256) held.

**The domains' soak on Debian 12 failed (51165): libvirtd 9.0 crashed,** on a destination, 0.2 s after a move was cancelled just after Prepare. By the disassembly, it read a null list while it removed the event callbacks
of a client that had gone. So it seems to be a race inside libvirt. No guest or answer came to harm. It was not reproduced, and no control was run.

## At e4556f7

The repeat on the frozen code, with `dev` builds and fresh seeds. Every run held. Part of it ran beside `make test`, and **the load was 45 to 165,** so it says nothing of times.
The runs of `make soak` and `make page-soak` had seven tenths of their usual length.

| check | seeds | seconds each | moves | faults |
| --- | --- | --- | --- | --- |
| Outsider: `all`; `never`, `busy` | 69706; 647303, 653589 | 240; 120 | 3,122 with the next two rows | 837 |
| `fast`, `mixed`, `narrow`, `short`, `flows`, `crawl`, `silences`, `hosts`, `drains` | 284832, 995219, 77519, 480686, 173218, 428211, 924199, 21807, 313652 | 90 | | |
| `storm`, `trickle`, `races`, `races-faults`, `rollouts`, `mornings`, `calm`, `disks` | 612345, 6827, 480723, 825848, 589976, 303037, 893597, 480680 | 90 | | |
| Domains, with power cuts: Debian 12, 13, testing. Debian 13 with long faults and other storage. | 676690, 715497, 410452; 807241 | 240 | 512 | 111 |
| Proxy: the engine, QEMU's stream, `busy`, `busy kvm` | 432773, 683234, 594788, 100169 | 140 | | |
| Pages: plain; `COMPARED`; `BALLOON=3` | 4411, 18253, 28229; 20876, 23433, 28474; 25008 | 210; 140; 84 | | |
| `make soak`: plain; compressible | 916365, 529787, 645439, 717865, 789580, 553917; 216527, 816938, 131999, 926476, 823084, 673219 | 105 | | |
| Six upgrades from 39a7c91 | 20006 | | | |
| Chaos, 300 runs | 363744 | | 974 | 817 |
| The simulator, a million runs | from 782685206110 | | | 2,968,428 |
| `make paging`, as the load fell; the five planted bugs of `make page-soak`, each caught | | | | |

Three domains were lost in the runs with power cuts, which their judge excused. Only 7 of `fast`'s 4,399 sampled frames were of 1 MiB, since the machine was so busy.

**A test of `kills::` had a race,** which `make test` met at this commit, and the checker once more in 11 runs. It sends `SIGKILL` to the destination's QEMU after Finish, and lets the move go on without waiting for that death.
On a busy machine the QEMU still passed the agent's checks, and libvirt was asked to resume it. The guest might then have run, so the move was rightly `lost`, where the test wants it to stay.
Three tests in the emulated machine also failed in that `make test`, while these runs overloaded it: two timed out, and one guest stayed unmoved.
