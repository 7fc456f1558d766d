# R7-OP6, R7-OP7. GRUB stays pinned to the old kernel

**Showed.** A host that went back to 0.3.0 within an hour of its patch took the old kernel at its next reboot (OP6). So did a host whose new kernel was waiting, after a rollout with a misspelt `--kernel` (OP7).

**Found by** an outside test of the operator's tools.

**Cause,** as read. `prerm` stops `decant-keep-kernel` only for `remove`, and a downgrade to 0.3.0 deletes the script that this unit is to run. 0.4.0 has that script.
`steps/install` pins before it knows the package, and its trap keeps the pin after a failure.

**Open.** No fix has been tried yet.

**Test.** `packages/way-back-undoes-the-patch.sh` and `packages/pin-outlives-a-typo.sh`, in an emulated machine, are expected to fail.
