# A27. The doctor exits with 0 for a migration address that cannot be reached

**Found by** the audit of what the documents admit.

**Cause.** Only the drains' dry runs tried such an address. They skip a host that no plan chooses, and a plan that goes round a refusal is only a warning.

**Fix.** The doctor asks the controller for the check that a patched host gets, for each host that has such an address: up to three others try it. Under a leader of f0f1ece6 it warns that it could not.

**Test.** `migration_network::a_host_fails_the_doctor_and_a_rollouts_checks_while_it_lacks_its_migration_address`, in the lab.
