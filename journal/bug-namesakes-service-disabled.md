# A drain disabled the compute service of another host with the same short name

**Found by** a fixer, by reading.

**Showed.** In a unit test, the drain of `a` disabled the service of `a.other.example`, which was a host of the fleet too.

**Cause.** Names are compared up to their first dot, and the only such service that was up was taken for the host's own.

**Fix.** A service that has the very name of another host is that host's.

**Test.** `the_service_of_another_host_with_the_same_short_name_is_left_alone`.
