# A22. A change to a compute service is overwritten

**Showed.** Someone disables a compute service after decant has read it, and before decant's own write arrives. Their reason is replaced by decant's, so an uncordon later enables the service.

**Found by** [the independent check](independent-check.md).

**Cause.** Nova's write of a service has no condition.

**Tried.** Each service is [read again just before its write](nova-drains.md). That narrowed the gap from a whole round's calls to one, and `a_service_that_someone_disables_just_after_it_was_listed_…` holds it there.

**No fix is possible while decant writes the service.** Take two runs that differ only in another's write just before decant's arrives. decant's write replaces the status and the reason, and its answer has only the new ones.
So every read through that API, before or after, gives decant the same in both runs, though only one has a change to put back.

**Test.** `a_service_that_both_disable_at_once_is_disabled` in `fleet/tests/openstack/main.rs` runs a controller against a mock of Nova. This is a limit: the service ends up disabled, with decant's reason.
