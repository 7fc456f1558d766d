# Which known issues are outside the fault model

**The problem.** A review of 39a7c91 proposed to drop five of [the known issues](../README.md#known-issues): two into their promises' wording, two as acts of root, and one into the page on security.
But a case leaves [the fault model](../docs/promises.md#the-fault-model) only if stock libvirt, with no decant, does the same harm on the same steps. Each was judged by that rule, and so was L21, which had no control.

| issue | proposed | control | verdict |
| --- | --- | --- | --- |
| [K19](bug-k19-hole-on-a-full-tmpfs.md) | Root fills the tmpfs. | `hole-on-full-tmpfs.sh`. After `virsh migrate` an ordinary domain lives, since its RAM is not on that tmpfs. After decant's move it dies. By hand, one with shared RAM on the tmpfs lived too: QEMU's migration had allocated all of it. | Stays. |
| [H13](bug-h13-small-things-in-recovery.md) | Root damages `state_dir`. | By hand: with one domain's status file overwritten, libvirtd starts, and manages its other domain. It calls the first shut off while it runs, which is worse, but another harm. | Stays. |
| [L16](bug-l16-slow-prepare-and-false-promises.md) | A dry run starts no QEMU. | None. libvirt has no dry run, so it promises nothing in vain. | Stays. |
| [M2](bug-m2-orphaned-hook.md) | No hook can run exactly once. | None. libvirt has no rollouts, and a machine's loss is inside the model. | Stayed, until [hosts could patch themselves](host-steps.md). |
| [M10](bug-m10-lying-host.md) | A host is taken over. | None. libvirt has no controller to lie to. | Stays. |
| [L21](bug-l21-first-starts-hang-libvirtd.md) | | `arrival-hangs-libvirtd.sh bookworm virsh` hangs libvirtd just as decant's move does. | Leaves, and keeps its tests. |

**The wrong guess** was that K19's control would die too, if only with RAM in a file. It is decant that puts an ordinary domain's RAM on the tmpfs, and keeps it sparse.

Rewording the promises for L16 and M2 would have shortened the list and changed nothing for an operator. No fix is known for either, but that is not the rule.
