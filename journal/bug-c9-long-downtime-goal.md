# C9. A downtime goal over 10 s paused the guest for 10 s, and failed

**Showed.** With `--max-downtime` over 10 s and postcopy forbidden, or after `virsh migrate-setmaxdowntime` (X15), the guest was paused for 10 s and then stayed.

**Found by** the reviewer of the state machines and the link, in the review of 1d217ea; also by the reviewer of the proxy.

**Cause.** The policy pauses a guest once the forecast meets the goal, and the state machine gave up after 10 s whatever the goal. Nor did it learn of a goal that was changed.

**Fix.** The hard limit is 10 s or twice the goal, whichever is longer. The machine reads the goal until the pause.

**Cost.** With a goal over 5 s, a handover that cannot finish keeps the guest paused for longer.

**Test.** `core/src/source/machine/tests.rs`: `a_guest_may_stay_paused_for_as_long_as_its_goal_allows_even_if_that_was_raised_later`.

**Second reader.** Ran `proxy/long-downtime.py` through libvirt, and the guest moved.
