# Disabling a dead compute service passed for its heartbeat

**Found by** a fixer, by reading.

**Showed.** In a unit test, a patched host whose nova-compute was dead returned to service.

**Cause.** Nova's `updated_at` dates any write. decant itself makes one during the checks, when it replaces Nova's `AUTO:` reason.

**Fix.** A new time counts only if the service's status and reason are the same in both lists. A write by someone else that changes neither still passes, since Nova's API shows no other time.

**Test.** `disabling_a_dead_service_does_not_pass_for_its_heartbeat`.
