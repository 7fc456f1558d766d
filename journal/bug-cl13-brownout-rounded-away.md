# CL13. `--max-brownout 500us` became no limit

**Found by** the tester of the clients. The move showed `no limit`.

**Cause.** It was rounded down to 0 ms, which means `none`.

**Fix.** Every flag that is kept in milliseconds refuses a time between 0 and 1 ms.

**Test.** `a_limit_of_under_a_millisecond_is_not_taken_for_none` in `decant/src/units.rs`.
