# M7. An empty store was believed, against an agent's word

**Showed.** The store's file came back empty. The first host that was added proved it. Yet that host, which had been called drained, was open, and `vm start` booted a second copy on it.

**Found by** the reviewer of the controller, in the review of 1d217ea; also by the audit of known issues.

**Cause.** Hosts that were added in this term were neither checked nor cordoned, and nothing remembered that others were missing. An agent also forgot the store's position when it restarted.

**Fix.** Every agent is checked, against [the gaps](bug-m5-old-store-believed.md), which tell a lost store even in its first term. The witness is saved. Until `decant host confirm`, each empty host is cordoned as it is added, and no VM is booted or resolved. An agent keeps the position in `state_dir/term`. That is a tmpfs, and a patch night reboots every witness, so a thread also writes it to a disk (`--term-file`). No request waits for that.

**Cost.** A new command and route, which the operator must use after any lost or old store, and after adding a host that another fleet has commanded, unless its term file was deleted and it has rebooted. An agent syncs a small file, at most ten times a second.

**Test.** `fleet/src/state/rollout_tests.rs`: `after_a_lost_store_empty_hosts_are_cordoned_…`. `fleet/src/store/mod.rs`: `an_old_or_lost_store_is_found_out_…` and `a_lost_store_is_found_out_by_a_host_that_has_rebooted`. `checks/findings/fleet/m7-lost-store-after-reboot.sh`. `http/tests/fencing.rs`: `only_a_current_fence_gets_through`.

**Limits.** An empty store with only hosts that no controller has ever commanded is a new fleet in every respect. Outcomes that only the lost store had are gone with it.

**Second reader.** A store that was put back a second time before `host confirm`, with the same sole witness, left a host open that had been called drained. Such a claim now closes empty hosts and pauses the rollout once in each term, which a liar can do too (`fleet/tests/fake_agents.rs`: `a_store_that_is_old_again_…`).
Read the term's file, and saw a rebooted agent tell of a store that was put back. An agent under an old unit keeps it beside its configuration, or warns.
