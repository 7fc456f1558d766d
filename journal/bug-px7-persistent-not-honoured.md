# PX7. `--persistent --undefinesource` succeeded, and did neither

**Showed.** With a definition that the destination's libvirt refused, the call exited with 0, and the domain was transient there.

**Found by** the tester of the proxy.

**Cause.** The definition was first tried after the resume.

**Fix.** Admission has libvirt define and undefine it under the probe's name, with a kernel that is no file. A refusal fails the move before Prepare.
A later one, as on a disk that has filled, [fails Finish](finish-is-the-handover.md), and the guest stays. Only an I/O error in the last sync is left, when the guest has truly moved.

**Test.** `checks/findings/libvirt/definition-refused-ahead.sh`, and `a_guest_stays_if_its_definition_is_refused_in_the_handover`.
