# A VM that was listed as `failed` is `running` again

**Found by** the history check, at seed 9205. A host came back from a power cut while the leader was cut off from etcd. That leader listed its VM as `failed`. The next could not hear the host, and gave its older last word.

**Cause.** `vm list` waited for no save. A loss was also recorded only at the next step, and not while its host was busy.

**Fix.** The list records the losses that it shows, and is held back until those are saved.

**Test.** `a_vm_is_shown_as_failed_only_once_the_next_leader_would_agree`.

**Two other breaches in those 65 seeds were the checker's.** At 9208 it blamed decant for a reboot after one of its own operators had uncordoned the host. At 9324 it allowed for only the last of two freezes of the controller.
