# L37: a failed multifd migration aborted the source's QEMU

**Found by** the independent check, in the first two minutes of two runs of the domains' soak at 4c6f21f6 (seeds 182258 and 275166).
The destination's agent was killed in the precopy of QEMU's stream. The source's QEMU, 10.0.13, then ended with
`yank_unregister_instance: Assertion 'QLIST_EMPTY(&entry->yankfns)' failed`, and the guest with it. That breaks promise 3 under the default settings.

## Cause

[The one move](one-move.md) gave `--streams` to QEMU as multifd channels. 39a7c91 used one connection, so no release had this.

QEMU reports `failed` before it has cleaned up. libvirt then resets the migration's capabilities, the cleanup skips the multifd channels since multifd is off, and the assertion finds them.
That order is our reading: it fits the assertion, and QEMU 11's new state `failing`, which comes between the two.

`checks/findings/libvirt/destination-dies-in-stream.sh` kills the destination's QEMU in precopy, up to ten times:

| source | result |
| --- | --- |
| decant at 4c6f21f6, QEMU 10.0.13 | The guest died in round 1. |
| `virsh migrate --parallel` with no decant, QEMU 10.0.13 | It died in round 3. |
| decant at 4c6f21f6, QEMU 11.1 | It survived all ten. |
| decant with the fix, QEMU 10.0.13 | It survived all ten. |

## The fix

decant asks for multifd only from QEMU 11 on. Stock libvirt does the same harm, but only to one who asks for `--parallel`, and here decant chose it.

- **Never use multifd.** As safe, but it gives up the speed where QEMU is sound.
- **Look for `failing` in QEMU's schema.** That would also cover a distribution's backport, but reads the whole schema for each move. QEMU 11.0 has not been run.

An earlier QEMU's stream is thus as slow as at 39a7c91. The proxy still gives QEMU its caller's own `--parallel`, with stock libvirt's risk.

**A call that is passed on** still had its `--parallel`, and the tester of the connectors lost a guest in 3 to 5 tries. The proxy now drops it under such a QEMU. A caller that is not peer to peer has had the destination prepare for multifd already, so it is refused (`proxy/multifd.py`).
