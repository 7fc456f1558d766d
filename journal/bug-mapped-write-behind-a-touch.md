# A base that was written through a mapping, and then touched, passed for unchanged

**SS2's rest.** Found by a reading of the code.

**How it showed.** It was known from [the fix of SS2](lock-first-then-look.md), and had no test.

**Cause.** inotify tells of no write through a mapping or by AIO, and a touch accounted for the new time.

**Fix.** A file that anyone has had open for writing is in doubt. Up to 128 MiB it is hashed again in the pause. A larger one fails the move, which can be repeated. Nova sets a base's times without opening it.

**Test.** `a_write_through_a_mapping_is_noticed_behind_a_touch` in `vmm/src/disks/hashed.rs`.
