# EV1. A guest that fell asleep under QEMU's stream could not be woken

**Showed.** The move failed, and QEMU stayed in `postmigrate`, where neither `dompmwakeup` nor `resume` works.

**Found by** the tester of domains' everyday life.

**Cause.** QEMU sends a sleeping guest to the end. The source then refused to hand it over, and resumed nothing.

**Fix.** Such a guest is handed over, and woken on its destination, since libvirt there takes it for running.
If the move fails after all, the source wakes it by a reset, as a PC does. A plain `cont` was tried first: QEMU aborts, since it has no way from `postmigrate` to `suspended`.

**Test.** `checks/findings/libvirt/asleep-in-stream.sh`, and with `fails`.
