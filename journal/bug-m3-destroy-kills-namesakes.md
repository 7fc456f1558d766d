# M3 (L11). `vm destroy` killed two different domains of one name

**Showed.** Two hosts each ran a domain `web`, with different UUIDs. `vm list` showed one, and `vm destroy web` killed both.

**Found by** the reviewer of the controller, in the review of 1d217ea; also by the reviewer of libvirt's domains.

**Cause.** libvirt keeps names unique only within a host. The controller's views, requests, registry and reservations went by name.

**Fix.** `state/names.rs` tells VMs apart by name and UUID. Each is listed and registered, so each can be `failed` by itself. A request whose name means two VMs is refused, and `NAME@HOST` chooses; `--if-failed` means the dead one. The planner reserves for a copy, not for a name.

The same listing is the alarm that L1 asked for. A copy that runs on a host which answers is never hidden behind another. Both are noted as `TWO COPIES`, are in `decant_vm_unhealthy` and the events, and can be killed singly.

At first that alarm was false as a move ended that decant had not ordered: the destination reported the domain before the source's agent had scanned again. A report now says when its latest scan began, and `TWO COPIES` waits until each host has scanned since both copies were seen (`state/rivals.rs`). Until then both are listed, with a note that says only what is known. If a scan is 30 s overdue, that note raises the alarm.

**Cost.** A domain's entry in the registry has its UUID, and a namesake's key is `NAME/UUID`. An earlier release cannot clear such an entry away. A domain that died with its host stays `failed` when one with a new UUID takes its name elsewhere. The alarm for a domain comes up to 8 s later, and 30 s later from an older agent. Reports have a new field.

**Test.** `fleet/src/state/domain_tests.rs`: `two_domains_of_one_name_are_both_listed_…`, `a_domain_that_dies_beside_its_namesake_…`, `namesakes_on_two_draining_hosts_…`, `a_domain_that_runs_on_two_hosts_raises_an_alarm_…` and `a_move_that_decant_did_not_order_raises_no_alarm_…`.

**Second reader.** `NAME@HOST` failed in two ways, both mended. With a held copy on each of two hosts, `vm resolve web@a --discard` discarded the one on `b`; it now takes the named host's, and a bare name is refused (`of_two_held_copies_…`). In mid-move, `vm destroy web@b` also killed a copy on a host outside that move (`a_destroy_that_names_a_host_in_mid_move_…`).
Read the wait for scans. A silent host or an old agent only delays the alarm.
