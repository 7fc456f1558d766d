# CL16. etcd's client certificate needed a newline at its end

**Showed.** The controller did not start, and said only `builder error`.

**Found by** the tester of the clients.

**Cause.** `cert.pem` and `key.pem` were joined with nothing between.

**Fix.** They are joined with a newline. An error names the files, and gives its cause.

**Test.** `a_certificate_for_etcd_needs_no_newline_at_its_end`.
