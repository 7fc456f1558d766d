# M10. One lying host stopped, aborted or bloated the controller, and harmed honest hosts

**Showed.** It listed one name 1,024 times, or twice with two sizes; invented moves and answered no cancel; made lists too long to read; had a running VM called `failed`; and had an honest host blamed for refusing its VMs. By K38, it could also hide a VM behind its own copy, pass the store off as old to each leader, and rule out all hosts of another release.

**Cause.** Each was a thing that validation did not bound, or one host's word that was taken for two.

**Fix.** A name that is listed twice rejects the report, and UUIDs are no longer parsed. One host has 32 repairs under way at most. Lists cut one host's settings, and the details of moves that only one host reports. A lost move dooms a copy only with some sign of it from that copy's host. Refusals slow their source's moves, and reject no report.

A copy that runs is [always listed](bug-m3-destroy-kills-namesakes.md). A host that has called the store old is not believed again, by any leader, until `host confirm`. An incompatibility binds only its two hosts, until two others meet it too.

**Cost.** A drain tries each incompatible host once, where it tried one of them. Lists may lack those settings and details, and have only the latest 10,000 ended moves; any other is still found by its ID.

**Test.** `fleet/src/state/lying_host_tests.rs`: the tests from `a_report_that_lists_a_name_twice_is_rejected` on. `fleet/tests/fake_agents.rs`: `a_host_whose_term_keeps_rising_ends_only_one_term`.

**Still open.** A controller that has never heard a VM's silent host believes a liar's `lost` move, since it looks just like a true one whose source died with the last leader. The VM is shown as `failed`, but is neither cleared away nor booted again (`known_issue_m10_…`). A liar can still claim room that it lacks, and keep a name from being booted (two more `known_issue_m10_…`).

**Second reader.** Read the changes to lists, repairs and witnesses, and ran all seven reproductions again. Found nothing new, and added the tests of what a liar can still claim. A liar has gained [one thing](bug-m7-empty-store-believed.md).
