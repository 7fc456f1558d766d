# GU12. A domain was passed on to a host with an old managed save image

**Showed.** The destination refused it, libvirt moved it, and its next start restored the old memory.

**Found by** the tester of the guards.

**Cause.** That refusal was no conflict, and a call that is passed on had no such check.

**Fix.** [A refusal is final](refusals-are-final.md), and all ways share one admission.

**Test.** `checks/findings/proxy/admission.py saved`; `only_a_destination_that_says_it_cannot_carry_lets_another_way_be_tried`.
