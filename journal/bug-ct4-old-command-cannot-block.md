# CT4. f0f1ece6's `--unmovable block` was ignored, and the guest shut down

**Showed.** The request was accepted, and the drain kept `shut-down`.

**Found by** a tester of the fix for [CL9](bug-cl9-repeated-drain.md).

**Cause.** That command leaves `block` out of its request, and the fix had made that mean "keep".

**Fix.** It means `block` again. A new key, `keeps_unmovable`, asks for the other.

**Test.** `a_request_that_names_no_policy_ends_a_drains_leave_to_shut_down`.
