# A guest that QEMU has stopped is `paused`

## The problem

The agent asked only whether QEMU's process lived. After a moment's ENOSPC on the storage, QEMU stayed in `io-error` for good, `vm list` said
`running`, and no command could resume the guest.

## Events or polling

QEMU announces a stop with an event, but only to a monitor that is connected then, so a restarted agent has to ask in any case. Events would also need
a reader on the one monitor at all times. So the agent only asks: `query-status`, once a second, from a thread for each VM, and never while the
monitor is busy. The retry needs that timer anyway. A stop is reported up to a second late.

## Why a retry cannot start a second copy

`cont` is sent only if QEMU has just said `io-error`, under the monitor's lock. A source that a migration has paused is in `postmigrate`. That is not
enough, because the run state travels with the device state: a destination that has loaded such a guest is in `io-error` too, before the commit. So
a QEMU that has never been told to resume is left alone. `crates/vmm/tests/qemu/stopped.rs` holds both copies in that position, frees the storage,
and polls them.

## Whether to move such a VM

A move might cure a disk error, but it flushes the disk first, and a halted guest cannot be resumed on the destination at all. We refuse to start a
move, and the drain says why and goes on by itself when the guest runs. A guest that stops during a move takes its failed request along; if it has halted,
the pause refuses, since saving would replace its run state and an abort would then revive it.

## Older controllers

They cannot parse a state that they do not know, and would take the whole host for unreachable. A controller that understands `paused` says so in a header.
Any other is told `running`, with the reason, which its `vm list` shows as a note.
