# NV2 and NV6, in the controller. A server arrives on a `drained` host

**Found by** the tester of OpenStack, who drained a host just after Nova's scheduler had chosen it for a live migration.

**Cause.** Until its checks have ended, Nova's record names no destination, and the drain waited only for new and resized servers. The controller then lifted the start lock for the incoming domain.

**Fix.** A drain also waits for the migrations, evacuations and unshelves that had no host when its service was disabled. It asks for those before its last list of the host, or one could slip between the two.
An incoming domain lifts no lock. The ages of Nova's records go by the `Date` of its answers, and no longer by the controller's clock. Each status is listed apart, since Nova gave every `ACTIVE` server for two at once.

**Cost.** Three more calls to Nova in each drain.

**Test.** `a_migration_whose_record_names_no_destination_yet_may_be_bound_for_any_host`, and `a_domain_that_others_send_to_a_drained_host_does_not_lift_its_start_lock`.
