# R7-CL7. A rotation lost the new authority if `ca.pem` had no last newline

**Showed.** Both certificates shared a line, and the reader skipped the second.

**Found by** an outside test of clients.

**Cause.** The texts were joined as they were.

**Fix.** The missing newline is added, in `issued.pem` too.

**Test.** `files_that_have_lost_their_last_newline_keep_every_certificate`.
