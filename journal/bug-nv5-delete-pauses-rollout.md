# NV5. A tenant's delete in precopy pauses the rollout

**Found by** the tester of OpenStack. The server counted as a lost VM, and stayed listed as `failed`.

**Cause.** To the source, a QEMU that Nova destroys has just exited, and every loss counted.

**Fix.** The rollout stores such a server, and waits for Nova's end of the move. If Nova has deleted it, it is no failure, and leaves the list. Otherwise it counts, as it does at a takeover in those seconds. The move's own outcome stays `lost`.
libvirt's event would tell a destroy from a crash too, but can come after the move has ended.

**Test.** `a_server_that_ends_in_its_move_counts_against_a_rollout_unless_its_tenant_has_deleted_it`.
