# OP8. A domain that was shut down was forgotten

**Showed.** The store was put back to before the rollout. The domain stayed off, and so did its autostart.

**Found by** the tester of the operator's tools.

**Cause.** Only the store knew whom to start.

**Fix.** The agent syncs a record before it asks the guest, and reports it. After an old store the host's list replaces the store's. Otherwise the store's holds, and the host is told to forget the rest.
A domain that was so forgotten gets its autostart back when someone starts it on that host.

**Not chosen.** To believe the host always. A controller of f0f1ece6 tells it nothing when a domain runs elsewhere, so a later leader could start a stale copy.

**Test.** `a_domain_that_only_its_host_remembers_is_started_after_an_old_store_and_else_forgotten`; `libvirt/shut-down-for-a-drain.sh restore`.
