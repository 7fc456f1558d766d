# A move did not end if its definition could not be synced

**Found by** the second reader of the tests, on restoring that of the warning `not-defined`.

**Showed.** The guest ran on its destination, and the move stayed `postcopy-active`, in 8 of 20 runs. Five of those were given three minutes.

**Cause.** A definition that cannot be made to last is taken back, and libvirt's undefine waits for the domain's job. The agent itself held that job, to protect the guest in postcopy, and ended it only afterwards. A move that was over before that job had opened was spared.

**Fix.** The job ends before the definition is taken back. The guest has all its pages by then. A definition that can be synced is still synced within the job.

**Test.** The lab's `a_source_keeps_a_definition_that_the_destination_cannot_sync`. Without the fix it fails only if the job has opened.
