# SRE1. A kernel that crashed under guests killed the fleet

**Showed.** With a canary and `--max-failures 0`, host a was patched, took three guests and crashed. The rollout filled b, which crashed too. Six of six guests died, and it exited with 0.

**Cause.** `patched` was final. A canary is judged while it is empty, and only VMs lost in a move counted.

**Fix.** `state/relapses.rs` watches each patched host until the rollout ends. The boot in which it passed is stored, so any leader sees a reboot. Silence holds the rollout at once, and fails the host after 90 s.
The same run now stops after one crash, with three guests dead and exit code 3, whether or not the host returns. Those three remain the cost, until a canary carries only a few guests.

**Weighed, and not run.**

| option | why not |
| --- | --- |
| Pause whatever `--max-failures` says | Built first. It broke that flag's documented meaning, and with it the lab's operator, who cuts hosts' power and allows any number of failures. A number that is given now decides. |
| Count the crash only towards `--max-failures` | Its default is 10 or more in a fleet of 400, so eleven full hosts would die first. |
| Hold at any silent host, in any fleet | The model of a night drops each link for 1 to 20 s every two hours. Of 4,000 hosts, 5.5 are then silent on average, and none for 0.4% of the time. So one doubt, and one failure, is allowed for 200 patched hosts. |
| Rely on the pause | A pause lets drains finish, which fills the patched hosts. Their moves now wait. |
| Cordon every patched host during a doubt | Each short cut would drop the reservations, and send VMs to unpatched hosts. |

**Two wrong guesses.** With only one failure for 200 patched hosts, `decant-lab night --zone --hosts 400` paused for good at a death of hardware on three seeds of three, with 152 to 181 hosts patched.
Hosts that stay up are evidence for the patch, so one more is allowed at 20 of them, and another at 40. Those nights now end in 4.20 to 4.22 h. The price is that a bad kernel can crash three hosts of a first wave of 40, not one.
And `host remove` of a silent host ended the doubt, so the rollout went on and exited with 0. That now counts as its failure.

The uniform night of 400 took 3.42 and 4.03 h on seeds 7001 and 7002, against 3.66 and 3.96 h before. Which hosts never return differs between the runs, and outweighs the holds.

**A soft-reboot** keeps the kernel's boot ID. The agent reports systemd's `SoftRebootsCount` beside it. It is no part of the boot ID, since a change of that wipes the agent's records, and one failed `systemctl` must not.
A hook may leave its reboot to a timer, which nothing shows. So under `--no-reboot`, a host that systemd runs must stay up for 90 s after its hook.

**Test.** `state/relapse_tests.rs`. The agent's reading of that count was not run under a real soft-reboot.
