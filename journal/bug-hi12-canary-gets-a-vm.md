# HI12. A canary with the untried patch went back into service

**Showed.** `vm start` found no room, in a rollout with `--headroom`. The canary, which was installing, was opened and got the VM.

**Found by** the tester who checked the clients' record.

**Cause.** That path cleared the host's step itself, and so missed the rule for canaries.

**Fix.** It uses `put_back`. It takes no room from such a canary, from a host that may reboot, or from one that must start domains again.

**Test.** `a_canary_that_has_begun_its_install_gives_no_room_to_a_new_vm`.
