# I7. libvirt's own migration stayed in `handover` for ever, once its source had rebooted

**Showed.** In the domains' soak, under a QEMU before 10.0. The source lost power just after libvirt had ended its copy. Minutes later both hosts answered, the destination's copy was `held`, and the move had not ended.

**Found by** [the independent check](independent-check.md).

**Cause.** That destination waits for word that the source's QEMU has ended, and the controller waited for the destination. A source that has lost its records can never give that word.

**Fix.** The move ends `in-doubt`, and its cause names `vm resolve`. The copy stays held, since libvirt may have resumed the source's before the power went.

**Cost.** None.

**Test.** `fleet/src/state/domain_tests.rs`: `libvirts_migration_ends_in_doubt_if_its_destination_waits_…`.

**Second reader.** A source that was silent, or whose QEMU had ended `in-doubt`, still left the move in `handover`. That now ends `in-doubt` after 10 s, so that an agent's restart does not cause it, and still completes if the word comes (`and_after_ten_seconds_if_that_source_is_silent_…`).

**Second reader, of that.** Its test fails without it. Nothing tested that only a held copy is timed, or the advice for a silent source. `only_a_held_copy_is_in_doubt_…` now does: no controller, old or new, resumes the copy until that host is removed.
That was run on the state machine, not on real hosts. No fault was found.
