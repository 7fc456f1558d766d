# SK11. A move of a busy local disk failed as outpaced

**Found by** [the soak of seeds](seeds-soak.md), in 6 of 20 moves under QEMU 7.2 with slow storage. There one write in ten takes up to 100 ms. With only that story, 7 of 8 moves failed, and on 9ddefed3 none of 8.

**Causes.**

1. The relay let no request pass one that waited. Since [SD10's fix](bug-split-cluster-corrupts-qcow2.md) a zero write waits for its whole cluster, so one slow write stopped the stream far more often.
2. Nothing slowed a guest whose QEMU cannot make its writes wait. So any guest that outpaced its copy there could never move.

**A wrong guess:** that the first was all. An image with clusters of 4 KiB failed too, in 4 of 4 moves, though that fix does nothing there. Why 9ddefed3 was quicker with such an image was not traced.

**Fixes.**

1. A short change that has to wait is parked, and later requests pass it (`protocol/write_back`). It is not answered meanwhile, so its client knows of no order between them. None passes a parked request whose cluster it shares, and no flush does.
2. Where writes cannot be blocked, the vCPUs are throttled. Their speed is halved for each window in which the guest outpaces the copy, and doubled for each in step (`mirror/machine.rs`). `--max-throttle` bounds that.

| not chosen | why |
| --- | --- |
| Send short zeros as data | A disk with `detect_zeroes` makes a zero write of them again. |
| Start the job in `write-blocking` mode, which 7.2 has | A held job still passes those writes on, so the copy would have two writers in the last pass. |
| An I/O throttle | It outlives an agent that dies, and collides with `<iotune>`. |

**Gain.** Four moves in each row, on a busy machine. No block was wrong.

| clusters | with | moved | each one's highest throttle |
| --- | --- | --- | --- |
| 64 KiB | Neither | 1 | |
| | The throttle | 4 | 0, 0, 50 and 50% |
| | And parking | 4 | None |
| 4 KiB | Neither | 0 | |
| | The throttle | 4, in about 40 s each | About 90% |

**Cost.** A guest with idle time catches up between its stops, so its writes slow only near 99%. It then hardly runs for some seconds, where its move used to fail. The relay keeps up to 16 MiB for each disk.

**Tests.** `disks/outpaced-under-an-old-qemu.sh`, and the tests named `sk11_`. The relay's property test parks too. The soak no longer excuses this ending.

**The throttle outlasted the writes.** An outside test had a guest burst during the bulk copy of a disk with an I/O thread. It was still throttled by 94 to 97% after 45 s, since only a mirror in step eased that.
A window in which the guest writes under a quarter of what is copied now eases it too. The test is `the_throttle_eases_in_the_bulk_copy_once_the_guest_writes_little`.
