# A review of the tests that changed after f0f1ece6

Someone who wrote none of the changes read each change to a test or a listed case, up to d250f844, and compared the names of all test functions. Nothing was run. `checks/outsider` is unchanged.

## Weaker

| test | change | verdict, and what makes it as strict |
| --- | --- | --- |
| `autostart_does_not_come_back_for_a_guest_that_has_left` | The proxy's word that a guest was never sent excused autostart. | Weaker, and it hid a bug: that held even if the domain ran on the destination. Exclude that case, in the machine too. |
| `left-behind.py ended`, `unvouched` | The proxy now vouches, and a wait was dropped. | Weaker: the destination's word and record no longer decide. List cases that kill the proxy too, with that wait. |
| `nvram.sh`, `redirected-nvram.sh` | They take a second refusal's words. | Weaker. Take those only for `passed-on`. |
| `barred-copy-stores-bitmaps.sh`, `fallback-qcow2-on-lun.sh refused` | The guest is now given back. | Right, but nothing looked at an image whose old copy ends under a moved guest, which can still happen. `shared-tpm.sh source killed` must find the bitmap unstored. That covers only QEMU's stream. |
| `proxy/soak.py` | An accepted abort of Nova's own need not stop the move. | Right for PX6, but weaker once Nova has started postcopy. Judge it then. |
| `a_call_that_copies_disks_and_allows_postcopy_…` | Deleted, since the stream serves such calls. | Weaker: it also checked that the copies are kept. Assert that in its successor. |

## As strict, or rightly gone

| test | change | verdict |
| --- | --- | --- |
| `api/tests/v1.rs`, `version_1_keeps_its_own_paths`, `a_controller_from_before_the_last_release_…`, `/v1` in `fuzz.py` and `stopped.rs` | Deleted, or moved to `/v2`. | Gone with `/v1`. Its refusal and old records have tests. |
| `proxy/stock.py`, `lost-with-local-disk.sh virsh`, `virsh_too_moves_…` | They ran only stock libvirt. | Rightly gone. Cases that run decant have those harms. |
| `open` to `regressions` | `lost-with-local-disk.sh`, `left-behind.py unattended`. | Stricter. |
| `left-behind.py doubted`, `escorted.py`, `lost-finish.py postcopy`, `declined-job.py`, `shared-tpm.sh source killed`, `with_no_record_of_a_move_…` | Another set-up reaches the same path. | As strict. |
| `prepare-fails.py`, `declined-after-prepare.py`, `the_stream_serves_no_call_…` | A refusal, or the stream, in place of passing the call on. | As strict, for the new rule. |
| `nvram-unseen.sh proxy`, `nvram-side-by-side.sh proxy` | Refused with no agent, then tried with one. | As strict. |
| `uncopied-disks.py` | A disk on another base is copied whole. | As strict: the data is compared. |
| `agent-stays-down.sh`, `killed-at-the-bar.sh` | Call 29 is no longer made. | As strict: kills still fall on both sides of autostart's return. |
| The lab's `kills/relay.rs` | A dropped message closes no connection. | As strict, and nearer to a real death. |
| The lab's `upgrade.rs` | It starts from f0f1ece6. A refusal became two moves. | As strict. libvirtd must now be frozen within the stream's 20 s; a miss fails the test. |
| `a_power_cut_just_after_the_resume_…` | The source must not start on its old disk. | Stricter. |
| `a_new_leader_begins_the_timeout_afresh`, `a_move_that_its_controller_never_sent_…`, `m29_…` | They asserted A5 and HI3. | As strict, for the fix. |
| The fleet's `script.rs` and `index_tests.rs`; the lineage's, the old store's and `verify_served`'s tests | Leaders are built from saved changes alone, each with its own seed. More is asserted. | Stricter. One seed had made two leaders draw the same IDs. |
| `a_drain_outlives_its_token_…` | One login after the expiry, not two in all. | As strict: each move now logs in. |
| `a_rollout_enables_every_service_…` | Its check timeout is 20 s, not 1 s. | As strict. A heartbeat takes three lists, half a second apart. The test's own deadline stands. |
| `facts_are_read`, `l22_a_disk_whose_only_name_…` | `writable_files` is gone. | Rightly gone. `kills/owners.rs` covers the choice of files. |
| `crowds.rs`, the audit's tallies, the proxy's rig, the stand-in cloud, the scripts' libraries | New types and cases. | As strict. |

## New tests that could pass wrongly

| test | as first written, it passed | edit |
| --- | --- | --- |
| `saved-on-arrival.sh`, `lost-though-it-runs.sh` | with a dead guest | The guest must advance. |
| `suspend-in-postcopy.sh`, `two-sets.sh`, `domain-rules.sh renamed` | at any error of the command under test | That fails the set-up. |
| `offer-hangs-domain.sh` | with no refusal | Demand it, and time it. |
| `lost-with-local-disk.sh power-cut` | if autostart had booted the old disk already | The domain must not run. |
| `boot-that-waits-for-storage.py` | if the first boot took over 0.4 s to reach its host | It prints `NOT TESTED`, and still passes. |

## The changes after 41214852

Someone who wrote none of them read each change to a test, a judge or a listed case from 41214852 to aa280207, and six earlier ones, and ran nothing.

| test | change | verdict, and what makes it as strict |
| --- | --- | --- |
| `m12-lease-outlives-term.sh watch` | Deleted, since its long rack is refused, in favour of `a_watch_that_nobody_reads_…`. | Weaker. That test's racks are refused too, so it leaves its loop at once and fills no window. The remaining case's dry run is also refused. Fill the watch with changes that are accepted, and fail at a refusal. |
| `a_source_keeps_a_definition_that_the_destination_refuses`, `unwritable-definition.sh late` | The guest now stays. | Right, but weaker: no move ends with `not-defined` any more (promise 180). Fail the sync after Finish, and assert the warning, the source's definition without autostart, the kept file and its count. |
| `fallback-qcow2-on-lun.sh refused` | The image is compared before the refused copy ends. For that end, a missing line in a log stands in. | Weaker. Hold the source's agent once it has asked for its guest, and compare after that copy has ended. |
| `suspended-in-precopy.sh` | The guest must now stay suspended. | Right for A13, but weaker: it was X9's only line in `regressions`. List a forced suspend there, such as `left-paused.py`. |
| The history check, promise 157 | A move may be missing if a store was lost later, and the report admits a gap. | Right, but weaker than the promise: any `dropped_until_ms` will do. Demand that it covers the move, unless a clock was changed. |
| `declined-job.py` | Both moves now go by the stream. | Weaker: a call that the stream cannot serve is still passed on after Begin, which was X4. Add one. |
| The model's "it has the commit" | It is waived after any refused resume. | Weaker: also once a later resume has succeeded. Assert that a guest that has run is not killed by that message. |
| `precopy_follows_the_brownout_goal_…` | The move with no goal has a slower link. | A little weaker: no two moves on one link show that the goal changes when precopy ends. Assert that the slow link's second move ends for another reason. |
| `a_held_copy_is_needed_…` | The copy is needed in the cut. The look after the cut is gone. | A little weaker. Assert it again once the destination is heard, before the last page. |
| `boot-that-waits-for-storage.py` | It waits until the boot has reached the storage, and passes if the second is refused and nothing runs. | The first is stricter, the second a little weaker. Allow it only after a stall of 15 s. |
| The history check, promises 14 and 20 | An uncordon excuses a reboot. Every freeze since a guest's death counts. | As strict. A host must still be empty until its uncordon, and the 6 s stand. |
| `autostart_is_given_up_only_for_…`, `left-behind.py restarted`, `unheard-success.py`, `define-interrupted.sh`, `held-after-outcome.sh`, `resume-not-taken-back.sh`, `shared-tpm.sh`, `barred-copy-stores-bitmaps.sh`, `a_copy_that_is_resumed_after_…`, the table of kills, the lab's `proxy.rs`, the tests of damaged entries, of units and of the log's queue | Another set-up or step reaches the same check. | They follow a changed behaviour. |
| `io-thread-hangs.sh`, `a_dry_run_changes_nothing_…`, the planted early end of a mirror, the measures of RAM, the OpenStack lab's progress, the files' soak, `distrust` and the other rigs | A race or a mistake of the set-up is gone, or it has what hosts now need. | As strict. |
| `resized-while-preparing.sh`, `offline.sh`, `pauses-on-a-shared-link.py`, `the_proxys_caller_has_a_disk_copied_…`, the lab's verdict, the simulator's stories, the cases that left `open`, the known issues that were fixed, and the other scripts | More cases or assertions. | As strict, or stricter. The simulator's usual draw is unchanged. |
| The controls of stock libvirt and QEMU, `bar-design.sh`, the tests of pivots and of agents of 39a7c91 | Deleted. | Rightly gone: they tested no code that decant still has. |

Three have been restored as the table asks: `a_watch_that_nobody_reads_…`, which now fills its watch with labels, `precopy_follows_the_brownout_goal_…` and `boot-that-waits-for-storage.py`. The other seven followed. Each but the model and the history check was run six times side by side.

| test | as restored |
| --- | --- |
| `a_source_keeps_a_definition_that_the_destination_cannot_sync` | The definition's file is `/dev/null`, so it fails only after Finish. It has the old assertions, and found [a bug](bug-unsynced-definition-hangs-the-move.md). |
| `fallback-qcow2-on-lun.sh refused` | The source is held before its resume, and the image is compared after the refused copy's end. |
| `forced-pause.py`, for X9 | The old fault, with the suspend made by the move's caller. `left-paused.py` rests on timeouts, so it stays in `cases`. `suspended-in-precopy.sh` is listed under A13. |
| The history check, promise 157 | The gap must reach the move, unless a controller's clock was changed. Twenty records still pass, five of them with a gap. `selftest.py` has a gap that ends too soon. |
| `declined-job.py libvirt` | The destination declines both carriers, for an epoch from a clock that was ahead. So the call is passed on after Begin. |
| The model's "it has the commit" | It is waived only until a resume is reported. A guest that has run is never killed by that message. |
| `a_held_copy_is_needed_…` | It looks again once the source serves pages, which are kept back until then. |

Only the first was seen to fail for a bug. No bug was put back to try the others.

## The changes after aa280207

The one who restored those seven read everyone else's changes to a test, a judge or a listed case, up to 834272db, and ran none of them.

| test | change | verdict, and what makes it as strict |
| --- | --- | --- |
| The files' soak | If the destination lost power after the commit or Finish, and the guest does not start, the soak renames the source's files back. | Weaker: a source that wrongly keeps them aside then passes. Such moves are now counted. Allow it only where the destination cannot know. |
| The history check, promise 20 | A VM need not be listed if an old store is from when its host was removed. | Right, but a little weaker: the excuse outlasts `host confirm`, and a removal that failed counts. The check at rest stands. |
| CO4 and CO5, and the four tests of the congestion window | The window is undone. The cases are expected to fail, and the tests are gone. | Right, but CO4's case `drain` is in no list now. Add it to `open`. |
| `a_host_passes_for_empty_only_if_it_is` | The entry's copy is removed first, since the agent can now use that. | A little weaker: nothing covers another boot with that copy intact. Assert that the VM is then listed. |
| `selinux.sh`, `nested.cil` | The hook gets its labels, and libvirtd may run unlabelled files. | The assertions stand, but that rule could hide a gap in the package's policy. Label those files instead. |
| `shared-tpm.sh source killed` | The source loads its bitmap once the guest runs on the destination, which is no longer of 0.2.0. | As strict: the old copy must still be killed, with its bitmap unstored. |
| `a_domain_moves_to_a_newer_qemu_…` | Either of QEMU's two lines of one refusal will do. | As strict: virsh must fail too. |
| `power-cut-leaves-source-definition.sh`, `left-behind.py recorded`, the lab's `proxy.rs`, the weights of the tests of paging, the rigs | A race of the set-up is gone, or it follows a changed path. | As strict. |
| `admission.py header`, `lost-with-local-disk.sh`, `paused-without-libvirtd.sh`, `a_downtime_that_the_source_did_not_measure_…`, the history check's promise 18, the three restored tests | More is asserted. | Stricter. Two waits of the second could time out unnoticed, which is mended. |
| `barred-copy-stores-bitmaps.sh released`, `suspend-is-undone.sh passed-on`, `config-drive.py`, `reported.py libvirt`, `audit-after-refusals.sh`, `known_issue_h13_…` | They must now pass: the first two by a refusal with its cause. | Stricter. |
| `arrival-hangs-libvirtd.sh` | `agent-dies` takes the place of `virsh`. | Stricter: it runs decant. |

Three new cases depend on time. `refusal-that-passes.sh` never checks that the resume was refused, so it can pass untested. `both-lose-power.sh` must cut the power before the source gives up its pause. `cut-off-leader.py` has 1 s of slack, and is only in `cases`.

## A second reader of the restored tests

Someone who wrote none of these compared each with the test that it restores, or with its earlier form. They were read, and no bug was put back.

| test | verdict |
| --- | --- |
| `a_source_keeps_a_definition_that_the_destination_cannot_sync` | As strict. It has every assertion of the test at 41214852, for both carriers, and its domains do have autostart to lose. |
| `fallback-qcow2-on-lun.sh refused` | As strict. The image is compared after the refused copy has ended, while the relay holds the source's resume. A resume that never comes fails the set-up. |
| `forced-pause.py` | As strict as `suspended-in-precopy.sh` was: the same fault and limits. A guest that is not paused in precopy, or a move that does not fail, fails the set-up. |
| The history check, promise 157 | As strict as the promise, but that a change of a controller's clock at any time waives the gap's end. |
| `declined-job.py libvirt` | As strict. It demands the proxy's word that the call was passed on for the destination's refusal, which follows Begin, and then a guest that runs there. |
| The model's "it has the commit" | As strict. The waiver ends once a resume is reported, and the second assertion has none. |
| `a_held_copy_is_needed_…` | As strict. The second look waits for events, and the last pages are kept back until after it. |
| `both-lose-power.sh`, with `--max-downtime 8s` | As strict. Only the set-up changed: the source gives up its pause after 16 s, not 10. If it does so before the power is cut, the set-up fails. |
| `refusal-that-passes.sh` | It could pass untested: if the destination began to read 3 s late, the server was back in time. |

That reader also changed these, which have had no second reader.

| test | change |
| --- | --- |
| `refusal-that-passes.sh` | The server stands still until the destination has given up its read, and the refusal must be in the log. |
| The history check, promise 20 | The excuse ends at `host confirm`, and needs a removal that worked. `selftest.py` has a record for each, which the earlier checker accepted. What is left of it is a host that neither the store nor the operator has named, whose VMs no controller can know. |
| `a_host_passes_for_empty_only_if_it_is` | It first claims another boot with the entry's copy intact, and the VM must be listed. |
| `term-file-on-hung-disk.sh` | It waits until something waits for the disk, not for 3 s, and the killed agent must end. |
| `a_stopping_agent_ends_a_precopy_…` | It failed once, at a load of 73, on a connection that an agent had closed. It made 16 MiB of noise on the thread that answers that agent's pings, which is the likely cause. Another thread now does that. |

## A whole copy onto an overlay

`proxy/admission.py header` asked that a whole copy onto a header which names another disk be refused. Since [CN2](bug-cn2-whole-copy-on-an-old-base.md) a caller that is peer to peer gets a new file there, with no backing file.
The script now asks for the same refusals of a copy of the top image, where the caller is peer to peer. Of the whole copy it asks for a refusal without `--p2p`, and otherwise for a file that lies on nothing.
A second reader found it a little weaker. The whole copies by decant's own two ways are cases again. The refusal without `--p2p` still names only the place, and not `/var/db`.

## Since a call that is passed on has no postcopy

A second reader went through the tests that changed between 97772a54 and ee6b7d33. These are less strict:

- `escorted.py direct`, `unanswered` and `libvirtd`, and `left-behind.py copied`, run only with the proxy of 0.2.0, since no other lets their call enter postcopy.
- `libvirtd-restarts.py switch again` is gone, though its bug remains with that proxy.
- `passed-on-host-lost.py` waits 120 s, not 60, and reboots its host at once. Its case `dark` leaves the host off.

The lab's hosts now avoid the trigger of L21, whose own cases remain. The other tests keep their assertions.

## The changes after 4f8810de

A second reader went through each changed, replaced or deleted script and test of the lab. Of the Rust unit tests, only the authors' notes were read.

| test | change | verdict |
| --- | --- | --- |
| `host/upgrade-soak.sh` | Its later rounds began with the new controller. | Weaker, and restored: each round has a fresh store and the old controller. |
| `newcomer/offline.sh bad-flag` | It still looked for the words of a flag that was gone. | It could not pass, and was mended. |
| `refused-in-prepare.sh`, `unseen-guest.sh emulator`, `served-at-any-port.sh unknown` | They left `open`, and pass if the command says what it has not tried or seen. | Weaker, with their promises: L16, N1 and ST9 are now limits. Every dry run or drain prints that sentence, so they show no detection. |
| `snapshot-before-perform.sh` | Its snapshot came after all checks, and now comes before the first Begin. | Weaker by itself. `files/changed-in-setup.py` and the files soak strike after the proof. |
| `fallback-in-the-clear.sh` | The case in which the stream was readable went with its setting. | Slightly weaker: nothing shows that the listener would know a stream in the clear. It must still hear large packets. |
| Every script of `findings`, in `make test` | Its daemons have one core. | Weaker for races between the engine's threads, since that has one worker. The lab's tests have at least two cores, and the soaks are not pinned. |
| Some 120 scripts | They run without `trust_peers`. | As strict. Of those that pass on a refusal, most match its cause. Seven cases of `other-disk.sh` and `mount-changes.sh` match only "its disks cannot go there": they were run, and each was refused for its own cause. |
| `stale-variables.sh`, `snapshot-before-definition.sh lost`, `late-poll.py` | They kill the destination's QEMU, in place of `virsh destroy`. | As strict. The files soak destroys it, and then tries to start the source's copy. |
| `held-copy.py`, `refusing-cut.py`, `whole-copy-stuck.py`, `soak-lost.py` | A call in doubt waits. | As strict: it must not end before the destination or an operator has spoken, and must end truly then. |
| Sixteen scripts with holds, and six that froze a libvirtd to keep a moment open | A hold or a relay orders the fault. | As strict. No assertion changed. |
| `untested-destination.sh`, `destination-adds.sh` | The stream can no longer be turned off. | As strict: the engine must not carry the guest, and the reason must show. |
| The tests of passed-on calls, of copies to the network, of `fallback_migrate_uri`, and of peers of 0.2.0 | Deleted, or turned to QEMU's stream or to a refusal. | They went with their code. |
| `proxy/soak.py`, `killed-in-prepare.sh`, `slow-link-after-a-fast-move.py drain` | An accepted abort binds, L20's test is back, and the drain must end. | Stricter. |

The files soak's own corrections are in [its entry](files-soak.md#tenants-events). Their author is this reader, so nobody else has read them.

## The first whole run on pinned cores

Five of 2,662 tests failed at 4df14a72, in 22 minutes, beside a soak. Someone who made none of these changes has read them.

| test | cause | now |
| --- | --- | --- |
| `a_destination_whose_daemons_die_in_precopy_deletes_no_tpm_state` | Since SS7, the agent removes a state that Prepare made. | The state is there beforehand, as a shared one is. As strict. |
| `healthy-but-held.sh replaced` | A source that examines its disks under its job sees the replaced ISO, and refuses. | The ISO is replaced at Perform. The old moment is the case `early`, which demands that refusal. |
| `xml_that_is_not_known_to_be_safe_still_needs_consent` | Its rig removed trust by the key's old name. | Mended. |
| `a_run_outlasts_a_power_loss_…` | decant paused a rollout whose `--max-failures` allowed the crash. | Fixed in decant. |
| `outsider/paused-postcopy.py` | `migration show` gave no answer, with 14 agents on one core. Its error was not kept, so starvation is a guess. | The scripts of `outsider` and `history` get four cores. |

The reader found the destination's simulator laxer than the exhaustive model that it had replaced, on needless doubt and on a guest that could stay. That model is back, as `machine/evidence_model.rs`.
The files' soak does not check that `vm resolve` removes a held source's variables and keys.

**`events/hard-reboot.sh`, in precopy,** raced its `virsh start` against the handover of the host that its `virsh destroy` had emptied. It won while the throttled link's queue delayed the controller by 2.5 s.
The congestion window ended that queue, and the rollout then rightly said that a host which was handed over had VMs again. A `gate_hook` now holds the handover until the domain has moved, and the test also demands that handover.
A second reader found it as strict. They found `a_run_outlasts_a_power_loss_…` slightly weaker since 2aec954a: it excuses any failure of the two hosts that it crashes, once they have been back, and not only one for that crash. That is not mended.

**`proxy/admission.py uefi`** failed in about one run of ten under load. OVMF resets a guest of 32 MiB some 8 s after its start, which ended the domain just as the test's last move was forced through.
The guest now has SeaBIOS in its flash, and writes 16 MiB a second against a limit of one. With the switch put off to 50 s, the move lasted until then. No second reader has seen this.

**The way back after a restart** went by digests, and its test is gone with that behaviour ([KS2](keeping-seeds.md#when-an-old-disk-may-be-overwritten)). `without_its_bitmap_the_way_back_goes_by_digests` takes its place, and carries its planted bug.
The seeds' soak no longer demands that a restarted guest's volume needs no zeroing, and demands that its old files stay. No second reader has seen these either.
