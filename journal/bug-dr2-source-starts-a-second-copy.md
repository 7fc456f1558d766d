# DR2. A source that kept a definition started a second copy

**Found by** an outside review of the design.

**Showed.** The guest ran on b, and `virsh start` on a ran it again: after a power cut before Confirm, after a `virsh define` in the pause, and under the proxy without `--undefinesource`.

**Cause.** The source lowered its start blocker once it had no stale files. A domain with shared disks never had any.

**Fix.** [Only a guest's owner may start it](one-owner.md). That file has the cost.

**Test.** `owner/kept-definition.sh`, and the model of recovery.
