# K23. With a peer of an earlier release, a move can lose or hang its VM

**Showed.** From the code. A destination takes the pings of a first-release source for progress, so on a path that drops large packets its guest waits for ever.

**Cause.** That source may leave one postcopy waiting until another has ended, and the destination cannot tell that from a broken path. The other ways to lose a VM are in the old agent's own code.

**Fix.** None. A limit on the wait would kill guests that are only waiting for their turn. Forbidding postcopy does not work either: in an upgrade the old agent is the source,
and decides on postcopy by itself, so the destination could only refuse the move, and the old host could never be drained. An old source does gain from a new
destination's longer patience, and from its room for connections.

**Cost.** None.

**Test.** `core/src/destination/machine/tests.rs`: `known_issue_k23_a_source_of_the_first_release_that_only_pings_keeps_its_guest_waiting`, which is expected to fail.

**Still open.** All of it. Move VMs off such hosts with `--postcopy never` where the path is in doubt.
