# R7-OP1. A watchdog that could not be stopped reset a patched host under its guests

**Showed.** With `nowayout=1`, a rollout exited with 0. The host was reset `--check-timeout` later.

**Found by** an outside test of the operator's tools.

**Cause.** `confirm` took systemd's setting away, and never looked whether the watchdog had stopped.

**Fix.** `confirm` lets go only of a watchdog that is known to stop, and then checks. Any other stays fed by a setting in `/run`, until the next boot. If it runs unfed even so, `confirm` fails, and so does `install`.
A refusal before the drain was the other choice. It would leave such fleets with no way to patch, and would miss a new kernel that is the first to have `nowayout`.
The cost: on such a host, a hang of systemd resets the machine for the rest of that boot.

**Test.** `host/steps.sh watchdog`.
