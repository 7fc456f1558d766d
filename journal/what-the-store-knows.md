# The store keeps what an answer rests on

**The problem.** Each leader worked out where a VM is from reports, a registry that skipped moves, and fields in its own memory. Each takeover gave another mix, and another wrong answer:
K33, K34, M29, O6, and then HI1 to HI5, HI10, HI13 to HI16, HI18 and HI19. Two of those booted a VM twice.

**The choice.** Whatever an answer rests on is either in the report of a host that answers, or in the store.

| record | says | is written |
| --- | --- | --- |
| `boots/NAME` | This host may be booting the VM. | Before the host hears of it; removed at its word. |
| `orders/ID` | The VM may be on either host. | Before either hears of it, or once both report a move that others started. |
| Its `testimony` | What a host said of the move before it fell silent or rebooted; the postcopy timeout's count. | Only then. |
| `outcomes/ID`, `vms/NAME`, the rollout's failures | How the move ended, and where that leaves the VM. | In one save. |
| `silences/HOST` | Since when the host is silent, and the copies in its last report. | When it falls silent; removed when it reports. |

`state/takeover_tests.rs` holds this to its purpose. After each step of a random run, a leader is rebuilt from the store, and must list the same VMs, moves, drained hosts and failures.
Another, which hears fewer hosts, must still say nothing false.

**That test fails on f0f1ece6.** Its file compiles unchanged in a copy of that commit, given a `mod` line. Of its 300 seeds, which all pass today:

| run on f0f1ece6 | seeds that fail | first failure |
| --- | --- | --- |
| As it is | 296 | A VM that is being booted is not listed. |
| Without the checks of truth, so that only the rebuilt leader is compared | 296 | The rebuilt leader lacks a boot that is under way. |
| The same, and compared only while no boot is under way | 287 | Of many kinds: a silent host has no VMs, `failed` becomes `unknown`, `running` becomes `incoming`, `in-doubt` becomes active. In 55 the answers differ only in their order or number. |

**The options.**

| option | why not |
| --- | --- |
| One record for each VM, with its possible hosts | It repeats the order and the entry, costs two more writes for each move, and a leader of f0f1ece6 would leave it stale. It also cannot give a silent host's last state. |
| A silent host's whole report | About 10 KB for each host, so 40 MB when a zone's leader is cut off. Copies that are just as the registry has them are stored by name. |
| A silence as a count of seconds | Leaders that hear nobody lead for 10 s of each 14, so five minutes would take over seven. |
| A boot as an entry of the registry | f0f1ece6 would list it as `failed`. |
| No boot while any host is busy | A host whose libvirtd is down is busy for good. |

**Where leaders still differ.** A new leader boots, resolves and destroys nothing while a host has not answered *it*, though the store has that host's last word. The store may be an old copy whose witnesses are all silent, and a refusal is no wrong answer.
A move that only one host has reported, and that has no final outcome, is not stored: that host could invent any number.
An unanswered boot stays open while its host carries out any command, since that may be the boot. A drain that a restored store brings back goes on, since that host may still be about to reboot.

**f0f1ece6** ignores the new keys and fields. It would not remove a last word when its host returns, so `last-words-term` names the last term that kept them up to date, and after any other they are dropped.

**The cost.** Two writes for each boot and each silence, one or two more for each move, and two more for a move that the proxy makes. A lone controller's move now waits for one sync before it starts. Nothing is added to the pause.
A domain that has vanished from its host is `unknown`, and not `failed`, while any host in service is silent, since `virsh migrate` may have taken it there.

**The cost to a zone.** This compares whole commits, so it includes the other fixes. `decant-lab scale --hosts 4000 --vms 40 --speed 8 --brief --json` ran three times for each, in turn,
on an otherwise idle virtual machine with 32 cores of an AMD EPYC. Every run was `ok`, with no false alarm. Cells give the median and the range. Moves go eight times as fast as in a zone, so the controller has more to do than in [the results](../docs/results.md#a-zone-of-stand-ins).

| | f0f1ece6 | 5c9c7cef |
| --- | --- | --- |
| From a free slot to its order: p99, s | 3.6 (2.1 to 4.4) | 4.8 (4.7 to 6.2) |
| Controllers' cores | 1.89 (1.84 to 2.03) | 2.06 (2.04 to 2.12) |
| Largest controller, MiB | 1,598 (1,596 to 1,723) | 1,878 (1,763 to 1,995) |
| Status: p99, s | 0.52 (0.36 to 1.66) | 0.43 (0.42 to 0.46) |
| Takeover, s | 9.05 (8.81 to 9.06) | 9.13 (8.82 to 9.22) |
| Moves | 6,223 (6,084 to 6,503) | 6,194 (6,104 to 6,581) |

The first three rows are worse in every run. In the others the ranges overlap.

`decant-lab night --zone --seed 9001` is `ok` at f0f1ece6 and at aff92364, with the very same night: 4.13 hours, and 1.106 moves a VM. It took 454 and 605 s of one core, and its slowest step 246 and 262 ms.
That is one run each, at different times on a crowded machine, so the times are no measure of a cost.
