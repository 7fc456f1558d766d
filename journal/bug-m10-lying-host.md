# M10. One lying host stopped, aborted or bloated the controller, and harmed honest hosts

**Showed.** It listed one name 1,024 times, or twice with two sizes; invented moves and answered no cancel; made lists too long to read; had a running VM called `failed`; and had an honest host blamed for refusing its VMs. By K38, it could also hide a VM behind its own copy, pass the store off as old to each leader, and rule out all hosts of another release.

**Found by** the reviewer of the controller, in the review of 1d217ea.

**Cause.** Each was a thing that validation did not bound, or one host's word that was taken for two.

**Fix.** A name that is listed twice rejects the report, and UUIDs are no longer parsed. One host has 32 repairs under way at most. Lists cut one host's settings, and the details of moves that only one host reports. A lost move dooms a copy only with some sign of it from that copy's host. Refusals slow their source's moves, and reject no report.

A copy that runs is [always listed](bug-m3-destroy-kills-namesakes.md). A host that has called the store old is not believed again, by any leader, until `host confirm`. An incompatibility binds only its two hosts, until two others meet it too.

A `lost` move rules out a host that has never been heard only if [the store has its order](bug-k34-forgotten-move.md), or both its hosts reported it; the stored outcome says which. A host's capacity is at most what it reported when it was added. It can still hide its VMs, but so claims only room that it could make by killing them.

**Cost.** A drain tries each incompatible host once, where it tried one of them. Lists may lack those settings and details, and have only the latest 10,000 ended moves; any other is still found by its ID. After raising `capacity_mib` the operator must say `host add` again, as a blocked drain and a refused boot tell. A VM that is lost in a move of the proxy's is `unknown` to a leader that has not heard its source. Two new fields in the store.

**Test.** `fleet/src/state/lying_host_tests.rs`: the tests from `a_report_that_lists_a_name_twice_is_rejected` on. `fleet/tests/fake_agents.rs`: `a_host_whose_term_keeps_rising_ends_only_one_term`.

**Still open.** No controller can fix the two lies that are left, since an honest host sends the very same reports, and a promise binds the controller to believe those (`known_issue_m10_…`).

- A liar lists a VM, and so keeps its name from being booted. An honest host does that with a domain that `virsh` started, or a VM that it could not kill, and booting the name would then make two copies. Revoking the host's certificate and `host remove` free the name.
- The true destination of a move calls it `lost` while its source is silent. An honest one does that when the source dies in postcopy, and the VM must then be `failed`. The source's next report puts it right.

**Second reader.** Read the changes to lists, repairs and witnesses, and ran all seven reproductions again. Found nothing new, and added the tests of what a liar can still claim. A liar has gained [one thing](bug-m7-empty-store-believed.md).
A raised `capacity_mib` was ignored in silence until a boot or a drain was refused. `host list`, `doctor` and a blocked rollout now say what to do, and a host has the field `claimed_mib` (`the_list_and_the_doctor_tell_of_a_capacity_…`, in the command's tests).

**Second reader, of that.** Its test fails without it. The rollout's part had none, and now has `a_rollout_that_lacks_room_tells_…`. By reading, the doctor leaves such a host out when it compares stream features, until it is added again.
The false `lost` was pressed further: under the same controller or a new one, `vm destroy` then does not succeed, the name cannot be booted, and the source's copy is left alone once it is heard (`that_lie_gets_no_second_copy_booted_…`).
The move's own outcome stays `lost`, since that is final.
