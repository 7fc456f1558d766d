# TO5. The controller did not see its own drain's move, if the proxy passed it on

**Showed.** Nova permitted postcopy, and the engine declined a server. The drain exited with 3 in a healthy move, the report had no move, and `rebalance back` did nothing and exited with 0.

**Found by** the tester of the operator's tools.

**Cause.** Such a call was passed on, and no agent reports a move that libvirt makes by itself.

**Fix.** QEMU's stream serves it, under decant's own handover, so it is reported like any other. "Start postcopy" lifts the stream's downtime limit.

**Cost.** A domain that the engine declines has no postcopy under Nova. Forcing a busy one pauses it for its dirty memory over the link's rate.

**Test.** `checks/findings/proxy/reported.py`.

**An overcommitted destination** still had Nova's calls passed on, or refused if the domain had a TPM. The cloud has placed the guest, and QEMU's stream needs nothing of the agent's, so its capacity no longer counts there (`declined-job.py`).

**A call that is still passed on,** as `virsh migrate` without `--p2p` is, is listed by its source once it has completed or its guest has stayed (`reported.py libvirt`).
We had feared that the controller would misjudge a move that raises no epoch. But it takes one host's word as hearsay, which it shows in `migration list` and `report`, and does not act on.
So `rebalance back` leaves such a move out. It has no figures but its time.

**One whose copy is held** is listed as in doubt until that is resolved, and one whose QEMU died on the source as lost (`passed-on-reported.py held`, `lost`).

**Still open** for a call that is under way (`passed-on-reported.py moving`, which is expected to fail). Listing it from its start was built, and run under a controller. `migration list` showed it, but gave two new wrong answers:

- The source lost power. A minute later the destination's QEMU was gone, and the move was still `active`. Only the destination's own view ends a move whose source is silent, and it reports none.
- `migration cancel` said that the source had no such migration.

With a view from the destination the move would no longer be hearsay, and the controller would order repairs that a passage cannot carry out. That was not built.

**A forced stream whose pause would last over 30 s fails,** with the guest running on its source. QEMU gives no figures in its pause, so that passes for a stall. A tester found it, and no fix was tried.

**Since [one way to move](one-way.md),** no call is passed on, so what was left of this in such a call is gone, with its tests.
