# `enroll` took a comment for a setting, and changed the file's mode

**Showed.** With `inject = false # true ...` in a host's file, `--inject` succeeded and changed nothing. A file of mode 0600 became 0644.

**Found by** the tester of the operator's tools.

**Cause.** The value was looked for in the whole line. The new file was made with the default mode.

**Fix.** The comment is cut off first. The new file gets the old one's owner and mode.

**Test.** `newcomer/offline.sh kept-file`.
