# PX2. The source of an unconfirmed resize was drained

**Showed.** The tenant reverted. Nova destroyed the guest on its new host, and the old one refused to start it.

**Found by** the tester of the connectors, on a real OpenStack.

**Cause.** A migration that is `finished` counted as ended. In Nova it still awaits a confirm or a revert.

**Fix.** It blocks the drain and its dry run, however old its record is. Every page of the host's migrations is read, where only the first was.

**Test.** `the_source_of_an_unconfirmed_resize_has_its_server_however_old_the_resize_is`, `a_rollout_gives_a_host_no_further_turn_until_its_parked_server_is_gone`.
