# X7. A caller died in precopy, and its guest moved all the same

**Showed.** `hang-up.py`: a caller had two moves, of which the first was still being set up. The second completed 10 s after the caller's death.

**Found by** the reviewer of the proxy, in the review of 1d217ea.

**Cause.** The proxy cancelled the jobs one after another, and waited for each to begin.

**Fix.** It cancels at once each job that has begun. Any other is marked, and cancels itself when it begins.

**Cost.** None.

**Test.** `x7_a_move_that_is_being_set_up_does_not_hold_up_the_cancelling_of_the_next`.

**Second reader.** Read the code for other orders of hang-up and set-up, and ran `hang-up.py` again. It held.
