# SRE6. An owner's suspend paged the operator

**Cause.** Every `paused` VM was unhealthy, though the agent already marks a domain that someone has suspended.

**Fix.** Such a domain is still listed as `paused`, and is not unhealthy. A pause for a failed disk, or any other cause, still pages. A new state would have broken the API's readers.

**Test.** `an_owners_suspend_is_no_alarm`.
