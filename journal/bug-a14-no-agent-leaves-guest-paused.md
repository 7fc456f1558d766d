# A14. A move to a host with no agent could leave the guest paused

**Showed.** The destination's QEMU died at Finish, and the source's copy stayed held. Stock libvirt resumes it.

**Found by** a reader of the admitted limits; the tester of the connectors showed it.

**Cause.** Only the destination's agent can say that the guest never ran there.

**Fix.** The proxy refuses a migration to a host whose agent does not answer.

**Cost.** Such a move needs libvirtd's own socket.

**Test.** `checks/findings/proxy/admission.py agent`.
