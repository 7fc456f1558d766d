# CT6. An upgraded source did not fall back for a destination of the last release

**Showed.** That destination had no tmpfs for the engine, and the call failed where QEMU's stream had served it.

**Found by** a tester of the proxy's fixes.

**Cause.** [An error of an unknown cause is final](refusals-are-final.md), and that release has no kind for an inability.

**Fix.** The source knows the three messages with which that release declines only the engine.

**Test.** `only_a_destination_that_says_it_cannot_carry_lets_another_way_be_tried`.
