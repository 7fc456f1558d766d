# A canary is judged under guests

**Problem.** A canary ran no guest while it was judged, so a kernel that crashes only under guests passed. [Watching patched hosts](bug-sre1-bad-kernel-kills-the-fleet.md) then paused the rollout, but a whole wave had been filled by then.

| option | cost |
| --- | --- |
| Judge it empty, and then under guests | Twice the wait, and the second stage checks all that the first does. |
| Boot a throwaway guest | No VM is at risk. But it has none of the site's disks, networks or CPU models, and no incoming move. |
| **Send it up to three of the smallest VMs at its first passed check** | Those may die. An operator who has test VMs can send more by name. |

A canary to which no move works has failed, since a kernel may break incoming moves. One that no VM suits is judged empty, or a fleet of pinned VMs would never be patched.

## Waves

| what grows | cost |
| --- | --- |
| The hosts that are out: 1, 8, 72 | By arithmetic, one more turn for 400 hosts and two or three for 4,000: a tenth to a fifth of the night. Yet an empty host that crashes costs no VM. |
| **The patched hosts that get their first guests** | 0.1 to 0.4 of 42 minutes, for 400 hosts. The first wave goes to unpatched hosts, and loses nothing. |

Twenty seconds prove little. They catch a kernel that crashes other hardware than the canary's as soon as guests run. A trial begins with the smallest VMs, or its first guest would arrive after a minute.

The limit holds moves back, and closes no host. Had it opened only some hosts, those might suit none of the VMs that are left, and none would ever be proven.

**A mistake.** The first version held only the moves of hosts that were out already. A host's first moves start in the plan that takes it out, so 13 hosts crashed in the test, in place of 8.

**A worse one.** The trial watched only the host. A canary whose guests died while it stayed up was empty again, so it was refilled, and then proven: 12 of 12 VMs died, and the rollout said that it had patched every host.
Each trial now follows its guests by name, from the end of their moves. A suspended domain is no longer sent, since it proves nothing and failed a good canary. 

**After the proof,** a guest's death did not count at all, so a kernel that kills a guest an hour could reach every host. Failing a host once half of its guests had vanished was considered, and dropped: a tenant's nightly shutdown looks the same, and would pause the night.
libvirt knows why a domain is off, so agents now list those that crashed, and each such death on a patched host is one lost VM. Transient domains leave no reason, and a guest that only hangs is not seen.

**Tests.** `simulator/trial_tests.rs`, and `a_canary_is_judged_under_a_guest_and_its_crash_costs_no_other` with real domains.
