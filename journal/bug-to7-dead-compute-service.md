# TO7. A patch that broke nova-compute passed on every host

**Showed.** Each host was back within a minute, with no nova-compute. Each was `patched`, and its service enabled.

**Found by** the second tester of the operator's tools.

**Cause.** Nova calls a service `up` for a minute after its last heartbeat.

**Fix.** The checks pass only once the service's `updated_at` has changed since the host came back. No two clocks are compared.

**Cost.** A compute host returns 10 to 20 s later. A `--check-timeout` below Nova's `report_interval` now fails it.

**Test.** `a_patched_host_returns_only_once_its_compute_service_has_reported_again`.
