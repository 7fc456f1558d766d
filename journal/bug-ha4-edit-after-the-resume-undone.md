# HA4. An edit after the resume was undone if the destination had a definition

**Showed.** Both hosts had the same definition, and the destination's agent died at the resume. The next one dropped a disk that had been attached with `--config` meanwhile.

**Found by** the tester of the handover.

**Cause.** [An older definition was replaced](bug-re2-old-definition-wins.md) even if it had been edited since the resume.

**Fix.** An edit stays if the definition that it started from was the same as the guest's.

**Still open.** An early edit of a definition that differed is set aside, since that may name images that the guest has left. Keeping both would take a merge.

**Test.** `checks/findings/libvirt/edit-replaced.sh`. With `differs` it is expected to fail.
