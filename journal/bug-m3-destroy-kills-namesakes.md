# M3 (L11). `vm destroy` killed two different domains of one name

**Showed.** Two hosts each ran a domain `web`, with different UUIDs. `vm list` showed one, and `vm destroy web` killed both.

**Cause.** libvirt keeps names unique only within a host. The controller's views, requests, registry and reservations went by name.

**Fix.** `state/names.rs` tells VMs apart by name and UUID. Each is listed and registered, so each can be `failed` by itself. A request whose name means two VMs is refused, and `NAME@HOST` chooses; `--if-failed` means the dead one. The planner reserves for a copy, not for a name.

The same listing is the alarm that L1 asked for. A copy that runs on a host which answers is never hidden behind another. Both are noted as `TWO COPIES`, are in `decant_vm_unhealthy` and the events, and can be killed singly.

**Cost.** A domain's entry in the registry has its UUID, and a namesake's key is `NAME/UUID`. An earlier release cannot clear such an entry away. A domain that died with its host stays `failed` when one with a new UUID takes its name elsewhere.

**Test.** `fleet/src/state/domain_tests.rs`: `two_domains_of_one_name_are_both_listed_…`, `a_domain_that_dies_beside_its_namesake_…`, `namesakes_on_two_draining_hosts_…` and `a_domain_that_runs_on_two_hosts_raises_an_alarm_…`.

**Still open.** When a move that decant did not order ends, its destination may report the domain as running before its source's agent has scanned again. `TWO COPIES` is then false until that scan: a moment, unless the source's libvirtd hangs (`known_issue_m3_…`). The alert waits 30 s, but the list and the events do not.

**Second reader.** `NAME@HOST` failed in two ways, both mended. With a held copy on each of two hosts, `vm resolve web@a --discard` discarded the one on `b`; it now takes the named host's, and a bare name is refused (`of_two_held_copies_…`). In mid-move, `vm destroy web@b` also killed a copy on a host outside that move (`a_destroy_that_names_a_host_in_mid_move_…`).
