# TO6. A drain through Nova ignored a server's lasting parameters

**Showed.** `vm set --postcopy never --streams 2` exited with 0, and the move had 16 streams.

**Found by** the second tester of the operator's tools.

**Cause.** Nova's request has no place for them, and Nova itself starts postcopy and sets the limits.

**Fix.** `vm set` refuses parameters for a server. One that has some already blocks its drain, and the dry run, until they are unset.

**Test.** `a_server_gets_no_lasting_parameters_and_one_that_has_some_is_not_moved_without_them`.
