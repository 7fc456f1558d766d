# M7. An empty store was believed, against an agent's word

**Showed.** The store's file came back empty. The first host that was added proved it. Yet that host, which had been called drained, was open, and `vm start` booted a second copy on it.

**Cause.** Hosts that were added in this term were neither checked nor cordoned, and nothing remembered that others were missing. An agent also forgot the store's position when it restarted.

**Fix.** Every agent is checked, against [the gaps](bug-m5-old-store-believed.md), which tell a lost store even in its first term. The witness is saved. Until `decant host confirm`, each empty host is cordoned as it is added, and no VM is booted or resolved. An agent keeps the position in `state_dir/term`.

**Cost.** A new command and route, which the operator must use after any lost or old store, and after adding a host that another fleet has commanded since it booted.

**Test.** `fleet/src/state/rollout_tests.rs`: `after_a_lost_store_empty_hosts_are_cordoned_…`. `fleet/src/store/mod.rs`: `an_old_or_lost_store_is_found_out_…`. `http/tests/fencing.rs`: `only_a_current_fence_gets_through`.

**Still open.** A host that has rebooted since the loss is no witness, and until a witness is added, a lost store is just like a new one (`known_issue_m7_…`). An agent would have to keep the position on a disk, which was not tried. Outcomes that only the lost store had are gone with it.

**Second reader.** A store that was put back a second time before `host confirm`, with the same sole witness, left a host open that had been called drained. Such a claim now closes empty hosts and pauses the rollout once in each term, which a liar can do too (`fleet/tests/fake_agents.rs`: `a_store_that_is_old_again_…`).
