# EV3. A long job on the destination made a move drop its checkpoints

**Showed.** After a `virsh dump` of 40 s that had waited for the move's job, the move completed with no warning, and neither host had the checkpoint.

**Found by** the tester of domains' everyday life.

**Cause.** libvirt's "cannot acquire state change lock" was taken for a refusal, and a refusal was only logged.

**Fix.** The move does not complete until libvirt has answered for each checkpoint. One that it refuses is synced to a file, and the move warns. A VM that is lost on its destination gets its checkpoints there too, with its definition.

**Test.** `checks/findings/libvirt/checkpoints-behind-a-job.sh`.
