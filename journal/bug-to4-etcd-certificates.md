# TO4. Renewed certificates for etcd were never read

**Showed.** Open connections hid it. Once etcd's members had restarted, no controller could lead.

**Found by** the second tester of the operator's tools.

**Cause.** The files were read once, at the start.

**Fix.** They are read again after each call that fails.

**Test.** `a_running_controller_takes_up_new_certificates_for_etcd`.
