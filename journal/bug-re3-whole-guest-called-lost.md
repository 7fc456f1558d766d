# RE3, RE4, RE5. A guest that was saved, moved on or shut down was called lost

**Showed.** The move said that the VM was dead after `virsh save` or `virsh migrate` on the destination, and after a clean shutdown under a restarted agent.

**Found by** the tester who checked a record of domains under load.

**Cause.** Only a power-off counted as an orderly end, and only the first agent followed the events.

**Fix.** Each agent follows them, anew after a restart of libvirtd. A save completes the move as a shutdown does. So does a migration, but it defines nothing, and the source keeps its definition.

**Test.** `checks/findings/libvirt/saved-on-arrival.sh`, `lost-though-it-runs.sh` and `shutdown-called-lost.sh`.
