# HA4. An edit after the resume was undone if the destination had a definition

**Showed.** Both hosts had the same definition, and the destination's agent died at the resume. The next one dropped a disk that had been attached with `--config` meanwhile.

**Found by** the tester of the handover.

**Cause.** [An older definition was replaced](bug-re2-old-definition-wins.md) even if it had been edited since the resume.

**Fix.** [Finish is the handover](finish-is-the-handover.md), and replaces the older definition. So every edit starts from the guest's own, and decant writes none later.
A first fix kept an edit only if the two definitions had been the same.

**Test.** `checks/findings/libvirt/edit-replaced.sh`, also with `differs`.
