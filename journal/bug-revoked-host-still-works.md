# A revoked host's certificate still worked

**Showed.** The authority's directory was put back to before a renewal. `certs revoke` of a host exited with 0, and revoked only the older certificate.

**Found by** the tester of the operator's tools.

**Cause.** Only the directory said which certificates a holder has had.

**Fix.** The command also asks the host or controller for the one in use. An operator's cannot be asked for, and still needs a copy.

**Test.** `a_host_is_revoked_though_the_authoritys_directory_is_from_before_its_renewal`.
