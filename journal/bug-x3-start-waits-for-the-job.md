# X3. A start that waited for the move's job booted the domain again on the source

**Showed.** A client called `virDomainCreate` during a move with `--undefinesource`. Both calls succeeded, and the domain ran on both hosts.

**Found by** the reviewer of the proxy, in the review of 1d217ea.

**Cause.** Confirm ended QEMU and the job, which woke the waiter. The undefine was a later call.

**Fix.** Confirm has `UNDEFINE_SOURCE`, so libvirt removes the definition within the job. `kill` no longer confirms, since it does not know whether the VM has moved or is lost; `conclude` does.

**Cost.** The source's paused QEMU ends up to 5 ms later.

**Test.** `checks/findings/libvirt/started-after-confirm.sh` starts the domain in the gap. `proxy/started-again.py` is the first case.

**Second reader.** Since `kill` no longer confirms, a lost VM's old copy stayed paused for good if the move's record was gone too. Recovery now concludes it (`lost-without-record.sh`).

**Second reader, of the fallback.** Its discard of a held copy had no test. `fallback-started-after-confirm.sh` passes, and fails if the undefine is left out of the job. A copy that must be [killed](bug-l1-fallback-runs-two-copies.md) still has the gap.
