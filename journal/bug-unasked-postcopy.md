# R7-TL9. `decant migration postcopy` started a postcopy that the proxy's caller had not allowed

**Showed.** In a move without `--postcopy`, the command exited with 0, and the guest ran in postcopy. Its caller was not told, so a cloud would have left the guest without its network.

**Found by** an outside test of the clients.

**Cause.** Only the proxy checked the call's flag. The agent's route for the controller overrides `--postcopy never`, as it should in a controller's own move.

**Fix.** A source with a proxy refuses the command in such a move.

**Cost.** None.

**Test.** `proxy/unasked-postcopy.py` failed before.
