# RC3. A guest that stayed has its only disk left set aside

**Found by** the tester of the record on etcd. The source lost power in the pause. Before it was back, the destination rebooted and the controller restarted.

**Cause.** The source asks the controller what became of the VM. Only the destination's own report could answer that it never left.

**Fix.** The stored outcome answers too. One that is `lost` now stores whether the guest never ran on the destination.

**Test.** `a_source_that_asks_is_told_that_its_vm_never_left_though_only_the_store_knows`.

**Beside it,** the same tester read that the answer ignored the warning `not-defined`, so that a source could drop the only definition. The outcome now stores that, and such a source gets no answer
(`a_source_is_not_told_to_drop_a_definition_that_the_destination_has_refused`). A lost VM that is listed on its source now names the host on which it last ran.

**Under the proxy** the destination's reboot was enough, as a reader suspected and a tester then showed (RQ2, RQ5). There the source asks the destination's agent, whose records were in `/run`.
That agent now syncs a list of the last 1,024 moves whose guests never ran there, in `/var/lib/libvirt/decant-unused-arrivals` (`proxy/both-hosts-reboot.py`).
