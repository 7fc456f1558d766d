# The independent check of the ledger, remnants and canaries

**Problem.** A domain's records, the engine's retries and a rollout's trials were all rewritten since d0e448f2, and only their authors had tested them.

**Method.** Someone who wrote none of it listed the documents' promises, and tried each from outside on a debug build of e2abc78d3. The machine was running `make test` meanwhile, so nothing here is a timing.
The moves with files used the hosts, guest and judge of [the files' soak](files-soak.md): local and shared disks, checkpoints, UEFI variables and a TPM, and a power cut that forgets what was not synced.
The first three bugs were suspected by reading, and then shown. No kill or power cut at a drawn moment found any.

## What was found

| | what | now |
| --- | --- | --- |
| 1 | **A canary whose guests die was refilled, and then proven.** Each VMM was killed a second after it got there, as a broken KVM would. The trial itself sent it all 12 VMs of the fleet, and the rollout ended with "4 of 4 hosts patched, 0 failed". | Fixed in 7f740f499. `fleet/canary-loses-its-guests.sh` passed four times since, and a domain that was killed failed its canary too. Guests that die on a proven host are still not counted. |
| 2 | A healthy canary that was sent a suspended domain failed with "no move to it has worked", though that move had completed. The rollout paused. | Fixed in 7f740f499. `libvirt/paused-guest-on-a-canary.sh` passed four times since. |
| 3 | 0.3.0's `decant-unused-arrivals` was not taken over. A source that had lost power stayed in doubt for ever, if its destination was upgraded before it came back. With that host left on 0.3.0 it settled. | Fixed in 15db8e10d, and seen to settle. `proxy/both-hosts-reboot.py timeout=5 released=b` has it. |
| 4 | A `virsh suspend` during Prepare fails the move with a false cause: "libvirt has paused it, for a migration that is not decant's". The guest stays, paused. | Reworded in 3f5976559; not run again. |
| 5 | A damaged `ledger/outcomes` bars every arrival on its host. The refusal names the file. `decant doctor` names no damaged ledger. | 61997d60b drops such a list; not run again. The doctor is as it was. |

Smaller, and left as they are:

- `rollout start` exits with 0 for a host that is "back on the same kernel", though the status does not count it as patched. This is from reading.
- A revoked host's kept streams were still open 0.3 s after `certs revoke` had returned. No move began on them.
- A rollout that 0.3.0 began tries its canary again under the new controller.
- `target/released` is built with no optimisation, and overflows its stack as a controller when it drains process VMs, among its own agents too. `RUST_MIN_STACK=16000000` avoids that.

## The promises

| promise | tried | verdict |
| --- | --- | --- |
| Moves work both ways with 0.3.0, and an upgrade in mid-move loses nothing | 88 moves by the engine, QEMU's stream and the proxy's two ways, with 0.3.0 on one host or both. In most, those hosts' agents were killed or lost power at a drawn moment, and came back as this release. Hosts went back to 0.3.0 between moves. | Holds: 52 moved, 17 stayed, and 19 died with their host and started again with every confirmed write. In five of those both hosts had lost power after the commit, and the files were renamed back by hand. |
| What 0.3.0 stored opens whole | Those moves; its word on a proxied move; its controller's store in mid-rollout | **Was broken** (3). The rest holds. |
| A power cut of both hosts loses no write, variable or key, and starts no stale copy | 20 such moves, with `virsh start` before the agents were up | Holds. Three needed the files renamed back by hand. One run ended early, since the checker could not reach a host that had just booted. |
| A source's QEMU that dies in the handover loses no write | 24 moves by both carriers, on a build that had e6c075430's change | Holds: 14 moved, and 10 died and started again. |
| A damaged ledger bars its domain's moves, and harms nothing | Garbage on each side, zeros, and an empty file | Holds, but see 5. An empty file counts as no ledger. |
| A full source disk loses no checkpoint | Filled at Prepare, Perform and Finish of the stream, and at Prepare and the pause of the engine | Holds: three stayed and two moved, and each incremental backup was right. |
| The set-up's job ends with its move, and a tenant's command is not undone | In Prepare, by both carriers: an abort, a suspend, a cancel, a reset, a dry run, a second order, and the death of libvirtd or the controller | Holds, but see 4. A cancel is refused until Prepare has ended. |
| A guest sees no page of a remnant that differs from its own | A retry of the same guest; of a new one with its name and UUID; with another UUID; and after two failures. RAM was dumped on both hosts. Then a new guest in postcopy, whose destination's agent was killed. | Holds. The dumps were equal, and none of the old guest's bytes were left. Another UUID resumed nothing. |
| Remnants cause no refusal, expire, and are not kept after a cancel | A host with room for one VM: a retry, another VM's move, and a start | Holds. |
| A kept stream outlives no agent and no certificate | The next move straight after a restart of either agent, a cut, and a revocation | Holds. Only the revoked host's move was refused. |
| One copy, with the right pages, when moves share the pool | 140 moves of four domains at once, with kills of agents and libvirtd, cancels, and 31 remnants | Holds: none lost or in doubt, and no bad page. |
| Each step runs once for a handover, and no host reboots with a VM | Four hosts with stand-in steps, one of which fell back twice, while the controller and an agent were killed | Holds, in one run. |
| Who is exposed; history, reports, `rollout retry` and `rebalance back --rollout` across a controller's restart | The same night, and its retry | Holds. |
| A shut gate hands no host over, under a leader that lacks the hook too | Shut in mid-drain | Holds. |
| `--selector` and `--max-fill` | A rollout, dry runs and bad values | Holds. A new VM is not bound by `--max-fill`, and a blocked host's reason does not name that flag. |
| A canary must carry its guests, and a bad kernel costs only its few | Guests that die; a suspended guest | **Was broken** (1, 2). |

The table was not run again on the later commits, among them the bound on a session's bytes in flight.
Not tried: a real kexec or the packaged steps, etcd and several controllers, the waves after a canary, `--max-vcpu-ratio`, a balloon between two attempts, and any guest under KVM or over 128 MiB.

## The changed tests

| test | as strict as at d0e448f2? |
| --- | --- |
| `libvirt/fallback-qcow2-on-lun.sh` | Yes. The added wait could let the loser end before the first checksum. In a run of the plain case its QEMU was still there. |
| `events/ends-under-the-stream.sh` | **Not in one point.** The old script still fails: the stopped image's bitmaps are broken until the domain runs again and its agent mends them. The new one is stricter after that start, where it counts each bitmap's bytes. |
| `space.rs`: `arrivals_do_not_book_…` | Yes for bookings. It no longer asks the real disk for more than 0 bytes. |
| `libvirt/resized-while-preparing.sh` | **No.** It takes any failure of `virsh blockresize` for libvirt's refusal, and so for a pass. |
| `steps/model.rs`, deleted | **Not wholly.** It tried every state; the simulator that replaces it draws seeds. That is shown to catch a call that is left out, but no longer two that are swapped. |
| `healthy-but-held.sh early`, `unproven.sh`, `mount-changes.sh`, `suspend-outlasts-failure.sh`, `changed-in-setup.py` | Yes. The job now opens earlier, so the fault has moved, or the guest may arrive where it was refused. |
| `slow-begin.sh` | Yes for the destination. Its source is now 0.3.0. |
| `both-lose-power.sh`, `shared-tpm.sh`, `unmounted-never-put-back.sh`, and the proxy's `both-hosts-reboot.py`, `never-ran-for-its-source.py` and `power-cut.py` | Yes. They read the ledger in place of the old files. |
| `put-back-lacks-checkpoints.sh`, `variable-store.sh`, `state-copies.py`, `move.py`, `failed-tpm.py`, `mixed-releases.sh`, `snapshot-before-the-resume.sh`, `suspended-in-the-pause.sh`, `offline.sh`, `leaks.rs` | Stricter, or with new cases. |
| `lab/rollout.rs` | The limits are the same. The model and its floor have changed under them, and the canaries' time is left out. |
| The canaries' tests in `crates/fleet` | Yes. They look at `proven_ms` in place of the stage. |
| The tests of `cores.rs`, `plan/caller.rs`, `own_files.rs` and `premises.rs`, and one each in `tracking.rs` and `xml.rs`, deleted | By their names, each has a successor or went with its rule. |
| The other changed tests and rigs | Yes: additions, new signatures, paths and words. |
