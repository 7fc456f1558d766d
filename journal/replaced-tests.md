# A review of the tests that were replaced after 39a7c91

One move for both carriers, a wider engine and the new postcopy rules changed many tests. Someone who wrote none of that compared every test function and listed case with 39a7c91's, and read the difference of each that survived. The lab's and the outsider's judges were reviewed apart.

## Two faults

**A lost reply to Finish spoiled the bitmaps.** `fallback-locked-file.sh` had been changed to kill QEMU before Finish, since the original failed: the destination gave the guest back after QEMU had opened its images. It now connects again and asks for the state, as a restarted agent always did. The original fault is back in the test. If libvirtd itself dies just then, the bitmaps are still lost, and that case is in `open`.

**QEMU's stream ignored a low `--bandwidth`.** 101 MiB under a limit of 100 Mbit/s took 1.9 s on 16 connections, and 9.1 s on one. `virsh migrate --parallel` took 2.3 s, so the limit is QEMU's to miss, but the 16 connections were decant's default. The numbers fit one packet of 512 KiB for each connection in each 100 ms. So a limit now allows one connection for each 40 MiB/s. That was QEMU 10, which has since been given one connection [in any case](bug-l37-multifd-aborts-the-source.md). Neither QEMU 11 without this rule, nor a limit above 100 Mbit/s, was measured. Every test that held a precopy open with `--bandwidth 8mbit` had been racing.

## Weaker, and restored

| test | what it had lost | now |
| --- | --- | --- |
| `fallback-faults.sh` | `kills::` has no checkpoint, copied disk, frozen agent or second victim | `lost-finish`, `slow-finish`, `agents-die` and `source-frozen` pass |
| `fallback-qcow2-on-lun.sh` | its loser never opened the image for writing, and `lazy` is refused before it starts | `refused` passes |
| `kills::` | an older copy passed if the newer had run for less than a tick | once resumed, it must run on the destination |
| `nvram*.sh`, `redirected-nvram.sh`, `shared-nvdimm.sh`, `base-of-whole-copy.sh` | the proxy serves these calls itself now, so none was passed on | `passed-on` passes, but for `header`, which is stock libvirt's |
| H18's two scripts | waits of 120 and 90 s had become 45 and 12 | both pass with the old waits |
| a TPM whose destination dies | only the engine was tried | both carriers |
| `pivoted-after-proof.sh` | nothing tried a pivot after Begin | `late` passes |
| `killed-in-prepare.sh fallback` | nothing pinned it to the stream | pinned |
| unused RAM after the engine, then the stream | had no test | `after_a_move::` has one |
| a stalled postcopy names the MTU | had no test | the CLI has one |
| C5, with agent and guard killed one by one | deleted, though it still fails | expected to fail again, and a known issue |

## Sound

- `kills::` counts the kills that found their process, and fails if a step never comes. Both hosts append to one console, so a second or older copy repeats a tick, and a frozen guest makes none. It checks definition and autostart on both hosts.
- `lost-finish.py old`, `stale`, `elsewhere` and `dumped` needed a QEMU with no resume blocker. The blocker is tested on three releases of Debian.
- The `local-disk-*.sh` cases changed only where a file now has another name.
- `a_hook_runs_once…` had demanded the bug M15. Its wait of 2 s only spares it the settling time, which unit tests cover.
- `end-told-twice.py` waited 2 s before its kill, and so held only a weaker promise: at least one event, where 39a7c91's API said exactly one. The wait went when [that promise was restored](events-from-outcomes.md).
- The cases of releases before 39a7c91, of the saved silence and of claims by file times went with their code.

## Not quite what it is called

- H1 is fixed by giving such a VM no memory limit, so its test can only show that there is none.
- X6's control kills libvirtd, since stock libvirt has no proxy. The harm is the same; the steps cannot be.
- L12's `doubted` asserts that autostart stays off. That is the safe choice, but it is the old harm, so it is a known issue again.

## After 2e45aee

Network disks, the mirror, the relay and older kernels changed more tests. Again someone who wrote none of that compared every test function, listed case and judge, this time with 2e45aee's.

| weaker | what it had lost | now |
| --- | --- | --- |
| 17 cases of local disks, such as `local-disk-*.sh` and `fallback-overwrites-disk.sh` | Their text was unchanged, but a local disk no longer chooses QEMU's stream. So nothing tried that carrier's refusal to overwrite. | Each also runs `by-stream`, and passes. |
| `fails-in-the-pause.sh` | The guest had 80 s to run again, where it had had 20. | It passes with 20 s. |
| K37, for a QEMU that already has a userfaultfd and no filter | Deleted with its set-up. But 39a7c91 leaves such a QEMU if it has no sandbox, and by reading, a later agent adds no filter. | In K37's line again, with no test. |

These check less, since the product now does something else:

- `fallback-qcow2-on-lun.sh` and the TPM's test in `arrival::` send the stream round the relay, which carries no last page for a frozen agent. By the relay, only the domains' soak kills a TPM's destination.
- `untested-destination.sh` has a disk now, since the engine takes a domain without one to any newer QEMU.
- `unprotected-in-postcopy.sh` lost two open cases, in which `virsh desc` gets in. It still does. The harm was a dead device, and `plugged-in-postcopy.sh` demands a live one at both moments.
- Three tests that old kernels are refused went with the refusal. No test has a kernel that fails the probes which replaced it.
- K27's test waits 60 s, not 1 s, for the thread to run. The agent stays frozen throughout, so it cannot pass by waiting.
- `a_domain_keeps_its_networks_when_libvirt_is_to_carry_it` went because networks are no longer in the settings that this rewrites.

Stricter, or as strict: the lab's judge of a late kill, `end-told-twice.py`, the tests of C19 and C23, `after_a_move::`, vhost-net's kills, which must now fall in the phase that they name, and the scripts that now name their carrier. `started-on-drained.sh` has two assertions reversed, which had demanded the bug E15.

### The cases that left the known issues

A case may leave only if stock libvirt does the same harm on the same steps. The controls are in `stock-faults.sh`.

| case | control | verdict |
| --- | --- | --- |
| C5 | `dies-in-the-pause`. A freeze was claimed and not tried; it is now. | Stock's too, at Finish. Early in the pause stock survives its one kill, and decant does not survive two. |
| W1 | `unreadable-page` | Stock's too. |
| N1 | `other-emulator` | Stock's too. |
| N2 | `full-log`. A stuck log was claimed and not tried; `stuck-log` is new. | Stock's too. |
| K38 | It had none. `any-bridge` is new. | Stock's too. |
| K41 | It had none. `no-limits` is new, and stands in for an escape by QEMU's monitor. | Stock's too. |
| M10 | None can be run, since libvirt has no controller to lie to. The reason given was a login between hosts, which decant does not need. | **A known issue again.** |
| A network disk whose name or address is taken | `virsh_too_moves_a_guest_onto_…` | Stock's too. |

### Reproductions that chose the stream by a device

The engine now takes those devices, so `idle-ram-after-stream.sh`, `green-but-unmovable.sh`, `stream-figures.sh` and `stream-under-newer-libvirt.sh` mark their domains instead. Each keeps its original's limits, asserts more, and passes.

### The definition's probe, the checks of a rollout, and leases

These were read up to 1c1301fe, by someone who wrote none of them, and not run again.

| change | verdict |
| --- | --- |
| The relays of `kills::` and of the scripts let the definition's probe pass | As strict: the fault strikes the domain's own define again. That of `kills::` also lets a TPM's placeholder pass, but none of its guests has a TPM, and it fails if the step never comes. |
| `stream::` waits for the end's event | It demands the same events. It no longer demands the event as soon as the status shows the end, since that [follows the store's write](events-from-outcomes.md). |
| `kills::leases` has a second lease, and one body for three tests | Stricter. Every assertion stays, and a restart and a refused second lease are new. |
| The zone's stand-ins, the fleet's simulator and the state's scripts pass a host's check | No assertion changed. So no simulated night has a check that fails or takes time. `check_tests` answers them by hand. |
| `outlives_agents` aims its own kills | Stricter: each has an exact outcome, and a postcopy must pause. The guest's checks are the same functions. |
| A host without `cachestat` must find its holes, where it was refused | As strict, for what the product now does. `EPERM` is tried by a filter, and a missing call on Linux 6.1. |
| Three scans that had to fail | Without `PAGEMAP_SCAN` they must call every page dirty, which is as safe. With it, one now takes any error, where it demanded `Error::System`; its next line still demands that of `take_dirty`. |
| Merged pages are counted from `kpageflags` | As strict, and only the guest's own pages count. |

## The control of a full log

`stock-faults.sh full-log` failed 13 times of 36, with no decant running: its domain had ended by the time that libvirtd had restarted with its log on `/dev/full`. Why it ends is not traced.
The case now starts the domain after that restart, which asks more of libvirt, and passed 36 of 36. A second reader found it as strict, and noted that `stuck-log` would pass falsely if its domain ended in the same way.

## After 3d2a356

Someone who wrote none of these changes read each against the test that it replaced.

| change | verdict |
| --- | --- |
| The proxy's scripts wait for its log to name the way (`has_served_by`) | As strict: the same value, which the log has only after the call's answer. |
| `local-disk-written-at-once.sh device` gives the source's device data | As strict. A blank device with no name is now refused, and every assertion stays. |
| Garbage frames of three codecs became one of WideLZ; `flip_a_bit` decompresses that | As strict, for the codecs that are left. The outsider counts the new kind as compressed. |
| The choice of codec behind a slow destination | It expects compression where it expected none. That is a policy of speed, and no promise. |
| The fuzz target `compression` | Stricter in that all variants must agree. But its round trip now takes at most a quarter of a full body, and no decompressed one. |
| A frame may have 256 deltas, not 128 | As strict, for the new limit. |
| The store's last 1,000 ends | As strict. The same range is now demanded of a reader under a new leader, and a second test bounds the store in bytes. |
| The planner's tests have paths of 1 MiB/s, not 1 GiB/s | Their assertions stay. They so keep to the four moves at once, and `drain_tests` covers the starts ahead. |
| Drawn fleets' lower bound | Unchanged for decant's own VMs. Only the new test of domains allows for their set-up. |
| `paging::` has a fifth test, and the pages' soak `COMPARED` | The others assert and draw what they did. |
| The judge of `decant-lab scale` | Stricter: the report must have every move. |
| A destination that runs out of threads in the pause | Stricter: that move must now complete, with every page. A new case keeps the old demands for one that fails. The words of that failure are no longer checked there. |

That reader's own changes were read by another.

| change | verdict |
| --- | --- |
| Set-ups that now wait for a relay, a log line, a BIOS or a listed pause; a power cut that waits for its deaths | As strict or stricter. No assertion changed. |
| `pivoted-after-proof.sh late` also passes if libvirt refused the pivot | As strict: the guest must then have its proven file open, and not the other. It had passed only because L44 failed the move. |
| `a_delta_that_overtakes_its_base_…` holds the whole copy too | As strict. It no longer asks in which order the tap saw the two, but the hold now forces the order in which they land. |

The first reader then read the last changes.

| change | verdict |
| --- | --- |
| `monitoring::morning` awaits a line that now has a count | As strict. It takes any count from 1 to 3, so only the simulated test checks the count itself. |
| That new test of the count lets each leader's writes be saved, after a draft that dropped them had failed | It replaces none. So no test counts a rebalance's moves across lost writes. The outsider's `mornings` does kill leaders, and finds every move in the report. |
| The pages' soak gains `BALLOON=3` | Modes 1 and 2 assert what they did. 3 excuses only a discard of a page that may not have come, and still catches W6. |

## After ce84e85

Someone who wrote none of these changes checked them.

| change | verdict |
| --- | --- |
| M34's test, which was expected to fail, became three that pass | Sound. It had wanted an unknown count left out; they want it marked. That was also tried from outside. |
| `pauses-on-a-shared-link.py` has guests that make no burst of writes before their pause | **An easier workload,** with the same goal. No forecast can foresee that burst, and it alone takes the link longer than the goal. The new script still tells the builds apart: 2 of 9 pauses were too long before the fix, and 0 of 9 after. With the burst, all 9 still are, at 180 to 420 ms, so promise 41 stays broken. |
| C18's test in the link's model went | Its replacements were not read. The script above stands for them. |
| The soak on separate machines polls less often above 1,000 hosts, and waits for silent hosts before it demands rest | As strict up to 1,000 hosts. Above that, only a longer silence counts as a fault. The wait is bounded. |
| A record need no longer be written back with `fences` | Sound: only a release before 39a7c91 read that key. A record that has it must still load. |
| `unattended::` expects other words, and checks autostart | Stricter. |
| The choice of codec lost its rule of CPU costs, and one modelled case may now cost 1.02 of raw, not 0.85 | Weaker, by its author's account, but a policy of speed and no promise. |

Three new or changed tests of whole hosts were run eight times at a load of over 100, to look for races. All passed.

## The table of kills, once autostart came before the resume

The step after `SET_AUTOSTART` no longer marked a settled arrival, so it became the step after the destination's announcement, with the source's Confirm held. A second reader found the table weaker by two moments. Both are [back](#as-strict-again):

- Inside `settle`, before `Settled` is recorded. It makes no call of libvirt's there that a relay could hold, so it needs a hold.
- The new calls that lend a domain its autostart. `(Destination, After(SET_AUTOSTART), Committed)` would strike them.

## Looser since 9ddefed3

Two second readings, with no run, found these. They are still looser.

| test | what it lets pass |
| --- | --- |
| `is_compared_after` | Repeated comparisons, and one by a refresh before the move |
| `a_lent_seed_is_taken_back_before_any_other_use` | Its assertion of `Use::Forbidden` is gone, and `Loan::examine` has none. |
| `files/blocks.py` | Zeros over flushed data, for any unflushed write of several blocks among subclusters |
| `files/seeded_move.py` | A failed copy ahead if the destination has a definition or the disk an I/O thread |
| `files/seeds.py`, `files/writer.c` | A domain with a shared device gets no power cut. The guest flushes a quarter as often. |
| `files/state-copies.py lost-power`, `unseen-writes.sh` | The destination is removed first, so its own clean-up is not tested. |
| `late-undefine.sh`, `saved-then-old-disk.sh` | The destination has no hook. |
| `viewer-at-agents.sh`, `copy-places.sh`, `previous-release-state.sh`, `put-back-lacks-checkpoints.sh` | They run 0.3.0, and not the last release. |

## As strict again

Each was seen to fail on a planted fault. Nobody else has read them yet.

| test | demands | planted fault |
| --- | --- | --- |
| `an_old_disk_is_kept_if_the_guests_qemu_has_let_go_…` | After a pivot away and back, `host clean` keeps the old disk. | A lineage ignores `Tenure.image`. |
| The table of kills, after `SET_AUTOSTART` | What every step does | A restarted agent does not lend autostart again. |
| The table of kills, at the new hold `Settling` | The same | `settle` forgets that autostart was lent before it has made that last. A first try, to record `Settled` early, did no harm, since a restarted agent settles again. |
| `files/move.py` | "Is stale" is believed of a guest that has printed nothing only if the destination's Resume had reached the relay. Before a power cut the relay holds that host's calls for up to 2 s, so a Resume that is next still comes. | "It may have run" is synced before Finish. |

The step after `SET_AUTOSTART` found [K55](bug-k55-killed-while-autostart-is-lent.md).

**`a_guest_that_outpaces_the_copy_waits_for_it_and_loses_no_write`** passed only if the mirror chose chunks of 64 KiB, since its guest writes 16 KiB a second. It now adds writes that outpace the link with any chunk, until the agent asks QEMU to block them. No second reader has checked it.
