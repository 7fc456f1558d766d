# LA2. Any host hears that another's guest never ran

**Showed.** Once, a third host asked a destination about a move by its ID, and got `never-ran`. docs/security.md allows a host only its own moves.

**Found by** the tester of the passed-on calls' fixes.

**Cause.** `Agent::arrival` gives that answer before it checks `is_caller`.

**Open, with no attempt and no test yet.**
