# TO5. Guests that crashed while no controller led were never counted

**Showed.** Two of a canary's three guests crashed in a restart of the controller. The canary was proven.

**Found by** an outside test of the operator's tools.

**Cause.** A leader knew only the guests that it had itself seen run.

**Fix.** At a patched host's first report, a leader looks for each guest that the store has there.

**Test.** `fleet/crashes-with-no-leader.sh`.
