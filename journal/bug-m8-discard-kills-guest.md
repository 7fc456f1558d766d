# M8. The advice of a drain, `vm resolve --discard`, killed a guest that ran

**Showed.** A held copy served the pages of a guest in postcopy. The drain was `blocked` and advised `vm resolve`, and `--discard` killed the guest.

**Found by** the reviewer of the controller, in the review of 1d217ea.

**Cause.** Other copies were looked for only before a resume, and every held copy was a blocker.

**Fix.** A discard is refused while the move's destination has an `incoming` or `postcopy` copy, last had one, or has never been heard. If that host answers, the held copy counts as leaving, and the drain waits.

**Cost.** A destination that is gone for good must be removed before a discard, as before a resume.

**Test.** `fleet/src/state/status_tests.rs`: `a_held_copy_whose_pages_a_guest_needs_is_not_discarded_and_its_drain_waits`.

**Second reader.** The reproduction passes. With two held copies, a discard could take [the wrong one](bug-m3-destroy-kills-namesakes.md), which is mended.
Read that later change too, and found nothing.

**Later.** The refusal looked only at the held copy with the highest epoch. With a second one on another host, `vm resolve NAME@HOST --discard` still took the pages that a guest needed. It now looks at the copy that is meant (`fleet/src/state/status_tests.rs`: `nor_is_it_discarded_because_another_host_…`).
