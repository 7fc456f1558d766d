# PX10. Nova was given a token that expired in the move

**Showed.** With 4 s left, the move failed and the scheduler was blamed. With 14 s, the guest moved and Nova's work after the move failed.

**Found by** the tester of the connectors, on a real OpenStack.

**Cause.** A token was kept until Nova refused it. Nova uses its caller's for the whole migration.

**Fix.** The controller logs in before it asks for a move. Only Nova's own service token helps a move that outlasts a whole token.

**Test.** `a_move_is_asked_for_with_a_new_token`.
