# TO5. The controller did not see its own drain's move, if the proxy passed it on

**Showed.** Nova permitted postcopy, and the engine declined a server. The drain exited with 3 in a healthy move, the report had no move, and `rebalance back` did nothing and exited with 0.

**Found by** the tester of the operator's tools.

**Cause.** Such a call was passed on, and no agent reports a move that libvirt makes by itself.

**Fix.** QEMU's stream serves it, under decant's own handover, so it is reported like any other. "Start postcopy" lifts the stream's downtime limit.
To report libvirt's moves as well was not built: they raise no epoch, and the controller goes by epochs to tell which copy is stale.

**Cost.** A domain that the engine declines has no postcopy under Nova. Forcing a busy one pauses it for its dirty memory over the link's rate.

**Test.** `checks/findings/proxy/reported.py`.

**An overcommitted destination** still had Nova's calls passed on, or refused if the domain had a TPM. The cloud has placed the guest, and QEMU's stream needs nothing of the agent's, so its capacity no longer counts there (`declined-job.py`).

**Still open.** A call that is still passed on, as `virsh migrate` without `--p2p` is, is in no report (`reported.py libvirt`). Of a drain's own moves, that leaves a guest that is stopped on an I/O error, and TLS with `plaintext = true`.
