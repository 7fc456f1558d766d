# TO4. After one full disk, no certificate could be revoked

**Showed.** `issued.pem` had half a certificate, and every `certs revoke` refused the file.

**Found by** an outside test of the operator's tools.

**Cause.** An append that failed left its beginning, and the reader took only a whole file.

**Fix.** A block with no end is skipped, since its command has failed. Each append is synced.

**Test.** `a_record_that_a_full_disk_has_cut_short_bars_no_revocation`.
