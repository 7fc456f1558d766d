# The independent check of big VMs

A tester that wrote none of the code listed what the docs promise of [QEMU's dirty log](qemus-dirty-log.md), [the devices of big VMs](big-vm-kinds.md) and [late clean lists](full-size.md#a-session-that-reopens). It had forty minutes and two to four cores.

## Method

`libvirt/logged-soak.sh` moves a KVM guest of 384 MiB, which rewrites its pages and knows how many writes it has made. Each move is held at a point and meets one of these:

- A kill of either agent, of both, or of the source's libvirtd. A frozen agent or QEMU. A cut or reset link.
- A suspend, a cancel, `calc-dirty-rate`, or `virsh migrate` or `dump` straight after a cancel.
- An agent that wakes with its log on, in the middle of a dump.
- The loss of the clean lists, and then of the destination's agent, while the guest runs there.

The guest then checks every page. It must run only where the move's answer says, and QEMU's own flag must show the log off. With `LastScanSkipped` planted, the first move fails that.

| promise | evidence | holds |
| --- | --- | --- |
| Under the log no page is stale, and the answer is true | 51 moves on QEMU 10.0, 37 on 7.2 and 29 on 11.1; 27 more on 10.0 after the fixes below | Yes |
| The log stops when the move ends or its agent dies | The same | Yes |
| It leaves QEMU's own migration and `calc-dirty-rate` alone | The same. No dump's contents were checked. | Yes |
| A restarted destination may take a clean list | 11 moves, by both trackers, in which it had 220 to 47,657 of 98,304 pages final as it died. Also `chaos --seed 6601 --runs 30`: 103 moves, 100 faults. | Yes |
| A guest stays if its source's backend dies | `libvirt/backend-dies.sh` | **No: VU2**, now fixed |
| virtio-mem moves while the guest unplugs memory | `libvirt/unplugged-in-precopy.sh` | **No: VM1**, now fixed |
| A hung backend puts no data at risk | `backend-dies.sh bookworm card hung by-stream` | **No.** It stays open under [VU1](bug-vu1-idle-backend-hangs.md). |

Not checked: hugetlbfs, 1 GiB pages, real nested guests, an IOMMU, backends under load, the balloon, hot-plug and a guest's reboot. The guests of `backend-dies.sh` make no request. No guest was large enough for a long last scan.

## What it found

**VU2. QEMU aborts if it cannot tell a backend about the log,** up to 10.0.2. The lab's 10.0.13 does not, so no test saw it. A virtiofsd that died in precopy cost the guest as the failed move stopped the log, and the move said that the VM had stayed. QEMU's stream pauses the guest first, and survived.
A card's backend that hangs as the log starts, and is then killed, did the same on 7.2. The library now catches that abort. Under QEMU's stream the card's case still ends the guest.

**VM1. The log lacks what virtio-mem frees of anonymous RAM.** The sample then found 513 of 1,022 pages wrong, the move failed, and that QEMU's log was doubted for life. Such a domain now does without the log.
The first script passed, since Debian's kernel zeroes each page that it unplugs. It takes `init_on_alloc=0`.

Left as it is: a destination's agent that restarts just before the resume gives the cause "the descriptor is of the wrong kind". The guest stays, as it should.

## Tests that were changed

| change | as strict? |
| --- | --- |
| The domain simulator lets a start come later on an upgraded destination | Stricter |
| It excuses a doubt after an upgrade | **Weaker, for liveness only.** An upgrade ends an agent, so it is a fault like the others that excuse one. But the excuse covers any doubt in such a run, and not only that over a startable definition. |
| The recovery model's undefine | Stricter: a pass may die in every undefine, and the model fails without the stand-in. It has no undefine that libvirt refuses after the file has gone. |
| `kills/mirror.rs`: the outpacing guest, and what may be left | Stricter |
| `kills/mirror.rs`: the frozen QEMU | The same assertion, at the mirror's connection. A destination's QEMU is killed in a seeding, but not frozen. |
| `Kind::VhostUser` is `Kind::Streamed` | The same, but a mark now causes the fallback, and no longer a device. |
| W2 | The refusal's test rightly went with the refusal, and the engine's `w2_` tests remain. `w2-discard.sh` is not in `make test`, and would have passed if the engine refused the domain; it now demands that move, and compares a digest. One run reached its scenario, and the move was lost, with no wrong page. |
| `page_versions` and the fuzzed stage take a clean list after a restart | Looser by design: that guard against a wrong source is gone. A fresh stage still refuses one, and the models have both modes. |
| The longest greeting | Stricter: it is now at the limit. |

A reading of `start_blocker::undefine` found no moment at which a blocked domain can start. One thing is lost: if the agent dies after it has removed the file, and libvirt later refuses the undefine for good, the file is not put back. That domain has left, and its definition goes at libvirtd's next start.

## Found by the whole suite

The test of a planted miss ends with a move by QEMU's stream, which was refused if the vhost-user disk had a request at the pause. Of 14 runs side by side, about half met that at least once, so such a disk was hard to move by the stream while it was in use (VU3). [Its late writes now follow](big-vm-kinds.md#late-requests).
With a card in the disk's place, the move was refused for another cause, in the one run that was made: the destination's backend was not connected at the resume, half a second after the move's start. We guess that DPDK had yet to dial again. The guest stayed.
The destination now waits 2 s for that. The guess is unproven: nine moves of a card by the stream, six of them right after a cancelled one, did not meet it even without the wait.

## The tests of `make big-vms`

One run of its 11 tests, at a load of 50 to 70, without its 40 moves under faults: 9 passed. `make test` runs neither of the others. The first now waits for its backend's exit, and the second counts a changed echo.

| test | what happened |
| --- | --- |
| `a_guest_outlives_the_faults_of_its_cards_backend` | A move completed though a backend had just been killed. We guess that the switch had yet to close its socket: the test does not wait for its exit. |
| `no_backend_moves_right_without_qemus_log` | The planted bug showed as an echo that came back changed, which the test does not count as a catch. |
