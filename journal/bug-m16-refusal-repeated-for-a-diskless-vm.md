# M16. A refusal for disks was repeated for a VM that has none

**Showed.** In `host/upgrade-soak.sh` from c4d8218, a VM with no disk was refused with "the source has disks that nothing has proven to be shared". It ran on.

**Found by** a run of that soak.

**Found by** the soak of upgrades. Who ran it is not recorded.

**Cause.** A new source refuses an old destination in the handshake, if no controller has had the disks proven ([L6](bug-l6-guest-moved-onto-another-disk.md)).
It called that a difference of formats, of the kind `incompatible`. Between hosts whose features differ, a controller of any release took that kind for a fact about the hosts, and gave its words for every VM on that way.

**Fix.** The controller is the old party here, so the source has to change: its refusal is now of the kind `host`, which every controller holds against that VM alone. The refusal is never sent, so the wire is as it was.
A new controller had the same fault for two other refusals that are about one VM: of its RAM's size, and of its regions. It now rules a way out only if the message says that the stream formats differ, as that of every release does.
An old controller still repeats those two. They need hosts that disagree about one VM's RAM; only domains have regions, and an old controller moves none to or from a new host.

**Cost.** An old controller's drain tries such a VM again after 0.5 to 16 s, and each try launches a QEMU on the destination.

**Test.** `host/m16-diskless.sh`, since only the old controller itself shows the first, and `m16_only_a_refusal_of_the_hosts_formats_binds_other_vms`. Both failed before.
`one_hosts_refusal_does_not_rule_out_…` now gives its refusal the real words, or it would no longer reach the code that it tests.

**A tester** of the fix drained such a host under the old controller: the VM with no disk moved, and the other stayed. Both earlier releases have the words that the controller looks for, and the changed test asserts what it did.
