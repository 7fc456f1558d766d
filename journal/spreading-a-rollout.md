# Spreading a rollout, and counting processors

**Problem.** The planner packed as if every fleet were nine tenths full. A half-empty one had 200 of 400 hosts out at once, and ended on the other 200. It knew no vCPUs, and put two domains on the core that each had to itself (SRE2).

| option | |
| --- | --- |
| A fixed ceiling, such as 80% | It blocks a tight fleet, and a tenth-full one is still packed onto an eighth of its hosts. |
| The roomiest host, not the tightest | As many hosts go out, so the rest are as full. |
| A ceiling from the hosts that are in use | They fill as the night goes on, so it drifts upward. |
| **A quarter above the mean of the pool and generation, raised while too few are out** | Chosen. |

| `night --hosts 400 --spare 50 --away 60s`, seed 1 | most out | moves a VM | minutes | ratio |
| --- | --- | --- | --- | --- |
| Before | 200 | 1.50 | 12.4 | 0.65 |
| With the ceiling | 80 | 1.20 | 23.6 | 0.83 |

So it costs half as long again, after allowing for the ratios, and is still well under a tight fleet's night. `--max-unavailable` buys that time back.

**What failed.** With the ceiling alone, three full hosts and three empty ones went one at a time, since no VM fitted under half a host. Moving a whole host onto an empty one crowds nobody, so that is tried first.

**vCPUs are a preference, unless `--max-vcpu-ratio` is given.** A default limit would block drains that work today.

**A pinned core is a rule,** as a trait that one domain on a host may need. Many sites pin every domain to one wide set, to keep some cores for the host, and a rule on that would block every drain.
So a set counts only if it has no more processors than the domain has vCPUs, and only where the domain has them to itself. A domain that shares its cores may therefore still arrive on another's.

**Tests.** `checks/findings/libvirt/pinned-vcpus-collide.sh`, and the last five of `simulator/placement_tests.rs`.
