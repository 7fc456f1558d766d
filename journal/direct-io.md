# Direct I/O: wait for QEMU's disks after each re-protection

The drain chosen here froze guests with slow disks, and is now [only for disks that use Linux AIO](guests-disks.md#waiting-only-for-reads).

## The problem

With `cache=none`, a disk read lands in guest RAM by DMA. The kernel pins the buffer when the read is submitted, and that counts as a
write, so the next scan reports the page and protects it again. If the engine copies the page before the data lands, nothing ever marks it
dirty again, and the guest arrives with the old contents.

We made it happen. `crates/vmm/tests/qemu/tracking.rs` keeps a copy of a Linux guest's RAM by tracking alone while the guest reads its disk:
ten rounds, a pause, a last scan, and a comparison. With no remedy, four runs went wrong at the 2nd, 2nd, 6th and 1st try, by 607, 960, 192 and 130 pages.

## Options

Timed on a busy machine, with a call every 10 ms while an emulated guest reads; three runs of 4 s each.

| option | a call, median | the guest reads | |
| --- | --- | --- | --- |
| Nothing | | 256, 288, 336 MiB/s | Corrupts. |
| Refuse `cache=none` | | | It is what clouds use. |
| Pause and resume the guest, which drains its disks | 6.2-7.9 ms | 144, 192, 256 MiB/s | Timed with the adapter's own pause, which saves device state too; a bare `stop` and `cont` took about 2 ms on a guest with no disk. Stops the vCPUs every round. |
| An empty QMP `transaction`, before which QEMU drains its disks | 0.37-0.41 ms (worst 17) | 272, 256, 352 MiB/s | **Chosen.** |
| Have the preloaded library touch each buffer when its read completes | not built | | It would have to follow `preadv`, Linux AIO and io_uring, whose completions QEMU can read without a call. The library would no longer be tiny. |

With the wait, 400 tries of 400 left no page wrong. A VM with no disk skips the call.

## What it rests on

That `transaction` drains is how QEMU 10.0 behaves, not something that it promises, and a change would corrupt silently. So disks are refused with any
other version, and the test fails both if the wait stops working and if reads stop escaping without it.

## What we got wrong: trusting `cache`

At first the wait was skipped unless a disk said `cache = "none"`. But FUSE in `direct_io` mode pins the buffer of a plain `read`, and so does CIFS without a lease.
With a `writeback` disk on such a FUSE mount, at 5 ms a read, the test above left 768 pages wrong. Now the agent asks QEMU whether it has any disk, and waits if so.
It asks rather than keeps a note, so this also covers VMs that an earlier release launched.
