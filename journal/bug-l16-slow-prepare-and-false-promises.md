# L16. A slow Prepare, or a domain that was promised to the engine in vain, kept a drain from ending

**Showed.** A destination that needed 45 s to start QEMU took no domain, by either way. Dry runs gave the engine domains on which it failed at every try, so the fallback was never used; and one with a snapshot, which libvirt refuses.

**Found by** the reviewer of libvirt's domains, in the review of 1d217ea.

**Cause.** Every call to libvirtd had 40 s, and the fallback counted Prepare as a stall. Only the destination checked the layout of the RAM, and a layout that the survey did not know counted as a passing error.

**Fix.** Prepare has 90 s and 1 s for each GiB, in both ways, and the controller waits as much longer. The survey gives the fallback NUMA on an old machine type and any layout that it does not know, and says that a domain with snapshots cannot move.

**Cost.** A destination that hangs in Prepare is given up on later.

**Test.** `a_slow_prepare_is_given_a_time_that_grows_with_the_ram`; `checks/findings/libvirt/slow-prepare.sh engine` and `promised-to-nobody.sh`.

**What libvirt or the destination refuses.** A block job or a host device showed only when the move was tried, and nothing fell back when a destination refused the engine.
The survey now reads block jobs from libvirt's status. For a domain that is left to libvirt, it calls Begin with no job, once for each XML, and so gets libvirt's own verdict.
A host reports whether it can fall back, and which domains the engine cannot bring to it. The controller orders those by libvirt, or else plans no move there, in dry runs too.

*Cost:* two new fields in the report, which older peers ignore. *Test:* `a_domain_goes_by_libvirt_or_stays_if_its_destination_refuses_the_engine`, and `promised-in-vain.sh block-job`, `device` and `destination`.

**A limit.** What a destination learns only from Prepare is no part of a dry run: see [W9](bug-w9-nested-guests.md). `libvirt/refused-in-prepare.sh` shows it, with a hook of the operator's that refuses.
A dry run now also tries the definition, and looks for an old managed save image (`definition-refused-ahead.sh dry-run`). It still calls no Prepare, which relabels the disks, takes the RAM and runs hooks that act.
Two ways were run by hand. A Prepare that was cancelled at once told the operator's hook `migrate`, `prepare`, `start`, `started`, `stopped` and `release`, for a guest that ran on elsewhere. A hook that switches its network or storage would cut it off.
A paused QEMU under another name started, though the hook refused the domain itself, so that promises in vain too.
A hook is any program, so only running it tells its answer, and a dry run that ran it would not be dry. A dry run therefore says what it has not tried, and that script demands it.

**Second reader.** `slow-prepare.sh engine` fails on 1d217ea. Both open parts were reproduced, and marked as expected to fail.

**Second reader.** A destination that refuses the engine, and has another file at the disk's path, refuses the fallback too. The survey's Begin was only read: it takes no lasting job, and a refusal lasts 10 s.
`promised-in-vain.sh device` fails without that Begin, and passes with it. By reading, a paused domain is not asked about, and keeps its last answer.
