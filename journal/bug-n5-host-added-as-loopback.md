# N5. `enroll`, run on one of the hosts, added it as 127.0.1.1

**Showed.** `enroll` and the doctor were content, and every move to that host failed.

**Found by** a newcomer who followed the documents, in the review of 1d217ea.

**Cause.** Debian gives a machine's own name that address, and each source is told the address that the controller was given.

**Fix.** `enroll` refuses a name that is loopback where it runs, before it changes anything, and says what to do. It cannot know which of the host's addresses is meant. The doctor fails a loopback address in a fleet that has others, which covers `host add` by hand.

**Cost.** None.

**Test.** `checks/findings/newcomer/offline.sh n5`, and `mishaps::the_doctor_fails_a_host_that_others_would_look_for_on_loopback`. `n5-controller-on-a-host.sh` first showed it.

**Second reader.** Read it, and ran `offline.sh n5`.
