# L30. A failure at the destination was told as "cancelled by an operator"

**Showed.** In [L29](bug-l29-old-bitmap-bars-return.md), five times in five. The move was `cancelled`, with nothing to do, and the true cause was only in QEMU's log.

**Found by** a tester of libvirt's clients.

**Cause.** When the destination of libvirt's own migration gives up, the controller cancels the source. That came before libvirt's error, and the controller preferred the source's cause.

**Fix.** The controller notes that it cancels for that reason alone, and then tells the destination's cause, which now names the domain's log. After an operator's cancel the destination's QEMU ends too, and that is still told as a cancel.

**Cost.** None. The note is not stored, so a leader that takes over between that cancel and the source's report tells the source's cause. The source's own report and metrics still count a cancel.

**Test.** `l30_that_cancel_is_not_told_as_the_cause_but_an_operators_is`, which failed before.

**A tester** of the fix saw a killed QEMU on the destination told as that, and decant's cancel as a cancel. But `virsh domjobabort` on the source, or the death of its libvirtd, was then told as the destination's failure (`fallback-aborted.sh abort`, `libvirtd`); before, both were a cancel.

**Second fix.** The arriving QEMU ends in the same way whichever host is the cause, and the controller's cancel hides libvirt's error. So that case is now a failure of the kind `host`, as the source would call it, which blames neither host and names both logs.
A cause that the destination knows is still told. After a cancel for [a silent destination](bug-l32-fallback-to-a-dead-agent.md), that host's later report no longer replaces the reason.
It costs precision: `virsh domjobabort` counts as a failure, with a failure's short backoff. The test above and `l32_libvirts_migration_is_cancelled_if_its_destination_stays_silent` have these cases, and failed before.

**A tester** of the fix, the second one, found no fault: after `virsh domjobabort` or the death of the source's libvirtd the destination was not blamed, and decant's cancel was told as a cancel.
