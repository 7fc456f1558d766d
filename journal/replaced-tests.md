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
