# K38. A source could name another VM's disk, or any bridge or tap

**Showed.** From the code, and admitted in docs/libvirt.md.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** Vetting knew nothing of the destination's other domains, or of its networks.

**Fix.** A destination refuses a tap or a file that another running domain has, unless both only read the file, and the NVRAM and logs of any other domain. `interfaces` lists the bridges and taps that a domain may name.
The docs now say whom a host trusts.

**Cost.** Prepare asks libvirt for the XML of each other domain.

**Test.** `an_arriving_domain_takes_no_tap_and_no_written_file_of_another` in `vmm/src/libvirt/offer.rs`; the cases of `interfaces` in `crates/libvirt/tests/xml.rs`.

**That left any bridge.** No destination can keep a host from a disk on storage that the host itself has mounted, or limit a host that may use its libvirtd. `interfaces` allows all until it is set. No narrower default tells a guests' bridge from another: a host that has just been drained has no domain to learn from, and the usual `br0` is none of libvirt's networks and carries the host's own address. Such a default would refuse the ordinary drain onto an empty host. What a host can tell the controller is not changed here.

**Second reader.** Domains with a common bridge, backing file and CD are not refused, and moved past each other. Nothing new was found.

**Second reader, with real domains.** Another domain's log was refused under three spellings of its path, and taken once the check was removed. But a source could name that log's rotated copy, `db.log.0`, and so overwrite it.
Those names are now refused too, and so is a log whose rotation would replace another domain's; the same test has them.
No default for `interfaces` can be right. An honest host whose domain is on some bridge sends the very offer that a liar would, and the controller knows a new domain only from that host. Only the operator knows the difference.

## A default after all

| default | verdict |
| --- | --- |
| Nothing | Refuses every drain after an upgrade. |
| Bridges on which the host has no address | Refuses the usual `br0`, and takes a storage VLAN's that has none. |
| **What the operator has shown to be for guests** | Taken: a network of libvirt's, a bridge that a domain of this host names, or one with a name that distributions give guests' bridges. A tap must not exist yet. |

It binds only a host that does not trust its peers, since any other takes any XML. A fleet whose guests' bridges have other names must set `interfaces`, and so must one whose management bridge is called `br1`.

**Test.** `libvirt/other-hosts-reach.sh bridge`, which failed before, and `by_default_a_domain_joins_only_…` in `domain/src/interfaces.rs`.
