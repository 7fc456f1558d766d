# Tests that fail by chance

`make test` failed twice by chance, so we ran its tests and scripts again and again on an overloaded machine: 20 cores, at a load of 100 to 300.

[Pinned cores and held moves](steady-tests.md) answer the two common causes.

## Faults, now mended

- [H1](bug-h1-memory-limit-kills-nfs-writer.md#the-bound-was-not-always-applied) was a real bug, which its test showed in half of its runs.
- [E25](bug-e25-abort-at-exit.md) was one too, and [K49](bug-k49-address-in-a-random-name.md) a fault of the tests.
- Two tests of a revocation in precopy failed in 2 runs of 40. Their copy was meant to take half a minute, but its pages compress, so it could end before the revocation was saved.
  They now copy noise, and assert the same. With the revocation 3 s late, both failed before and both pass now.

A failure's own output was lost in the long log. `make test` now runs all its stages, and ends by repeating the failures.

## What needs a machine that is not overloaded

These failed at a load of 130 or more, none with a wrong page. No limit was changed.

| test | how |
| --- | --- |
| `cgroup_v2_bounds_…`, and its twin for v1 | The guest must fill 144 MiB of swap within 60 s. Watched once, the emulated machine went on steadily at 2 MB/s, and was too late. |
| `paging::`, `swap::`, and five tests `…_on_debians_kernel` | A move in the emulated machine was too slow, or a host there fell silent. We infer that its vCPUs waited for one another. |
| The workload `fault-mtu-on-streams` | Once, its forced postcopy began 4 s late, and ended before the fault. Not traced. |
| The workload `fault-control-alone` | Once, the lab took 1.7 s to make eleven cuts that were due at one moment, and the last two found no stream. |
| `chaos::fifty_runs_keep_every_promise` | Once, at a load of up to 370, nine runs were too slow. In the four whose logs were read the moves went on, at 300 to 440 CPU-s a GiB where that was shown, and no page was wrong. |

The 186 scripts of `make test` passed three times of three at those loads.

## Two failures at 46aa749

- `unlike_domains_are_drained_and_their_hosts_patched`: in the rollout, a move of `uefi2` failed with "the guest's disk I/O did not finish in 10s". See [below](#a-move-that-failed-on-its-disk).
- `unprotected-in-postcopy.sh libvirtd`, which is expected to fail, showed its gap by its second check and not its first: a change got in. Presumably libvirtd was slow to say that the job had gone.
  In that mode either check now gives the stated reason. The script asserts all that it did.
  Of 14 runs side by side, seven showed each. A second reader found the conditions unchanged, but noted that a fault in the agent's takeover would be masked in that mode; the mode with no restart still checks that.

## A move that failed on its disk

The guest stayed, and the rollout finished. The lab's disks are in a tmpfs, so no real disk had stalled.

The test was run 28 more times at a load of 55 to 140, with a watch on each wait for the disks. In ten of those runs each drain was repeated for 120 ms. It passed every time, and the longest wait was 1.3 s.

One cause that fits was found by reading, and is mended: [a standstill of the agent or the machine counted as the disks' time](bug-h14-standstill-blamed-on-the-disks.md).
Nothing shows that this was the cause. A libvirtd or QEMU that did not answer for 10 s would give the same words.

The same test later failed in CI by [a fault of its own](bug-k50-redirect-taken-for-a-failure.md).

## One test in 2,116, each time another

Several whole runs in a row each failed one or two tests. The guess was that the scripts' set-ups read states once where they should wait.

**Waiting for chance is slow,** so the 385 cases of the scripts were run with daemons that dawdle. A library, linked into a copy of `decant`, delayed its start by up to 1.5 s, each log line by up to 250 ms,
and some of its calls to libvirt, renames and new threads by up to 300 ms. A milder version showed the one race that was known, in one of its cases. With that and the first three below mended, all 385 passed, at a load of 60 to 80.
So the guess was mostly wrong: the three races that were then seen were in Rust tests.

| race | found by | now |
| --- | --- | --- |
| An agent could start before its script's relay listened. | reading | `start_agent` waits for the socket. |
| Four more scripts read a daemon's log once, though a queue writes it. | reading | They wait for the same line. |
| A script's power cut made two passes, and did not wait for the deaths. | reading | It stops all, kills all, and waits. |
| `drives_move_with_the_media_…` changed a CD while the BIOS was starting. libvirt found the tray shut that it had just opened, presumably by the BIOS's reset. | 3 runs of 25 | It waits for the BIOS's last line: 0 of 24. |
| The table of kills pauses and resumes each survivor, and then orders its next move. The agent refused that order, since its record of the domain had changed, so the awaited step "never came". | 1 run of 104 | It waits until the controller has shown the pause, and then the resume. |
| `a_delta_that_overtakes_its_base_…` held the base until a delta was refused. A late delta is retransmitted whole, and if that copy came first, none ever was. | 1 run of over 650, by the codec's author; 3 of 4 with each delta 150 ms late | The whole copy is held too: 0 of 20 with late deltas, and 0 of 100 without. |

That a late scan had seen the pause is inferred from the refusal's words. An earlier "it never came" left no such evidence, and did not return in 30 runs of its test; the steps before it are the same.

`pivoted-after-proof.sh late` was no race. It had passed only because [L44](bug-l44-slow-start-of-a-stream.md) failed its move, and so failed once that was fixed.

## A planted bug that did no harm

`a_guest_finds_the_writes_that_a_mirror_misses_…` failed in CI, with every check of the guest's passed. The planted bug ended the copies as soon as they had caught up.
If the RAM was ready by then, the pause followed within milliseconds, and we infer that the guest wrote nothing new in between. The bug now holds the pause back for 10 s. The test is unchanged.

## Two set-ups that raced

| script | race | now |
| --- | --- | --- |
| `io-thread-hangs.sh` | Its guest was empty, so the move that it cancels was over in 0.7 s. | The guest fills 64 MiB, which takes a minute. |
| `boot-that-waits-for-storage.py` | It gave the first boot 0.4 s to reach the storage, and passed if that had not. | It waits until a thread of the host's is blocked there. |

## A forecast that depended on the round

`precopy_follows_the_brownout_goal_…` failed 2 runs of 12 at a load of 70. Its first move has no goal, and had to end with over 200 ms of sending left.
We had guessed that the guest lacked the processor, but its rounds show its full pace. Each round halved what was left, and on a busy machine the policy ended a round later.

That move now has a slower link, on which the rounds do not shrink. It asserts what it did, and also the reason that only a move with no goal can give.

## Two races at a lost guest's end

The table of kills failed with "an older copy runs on a": a late call for the guest that one row had lost sprang the next row's trap. A trap now waits for a call that names its own domain.
`lost-with-local-disk.sh link` found no failed VM: a survey had listed the source's copy while libvirt cleared up after its QEMU. A busy domain whose QEMU has ended is no longer listed.

## A mark that the agent saw late

`virsh_follows_and_steers_a_move_that_the_engine_declines` gives its domain Nova's metadata, and moves it at once. The agent once noticed that during the move's set-up, and refused. The test now waits until the agent reports the mark.

## Paging on busy cores

`paging::huge_pages_survive_…` failed in three whole runs, at a load of about 50. The first had [the congestion window](congestion-window.md). In the second a pause outlasted its bound of 16 s.
In the third the test began after the large workloads, which did not help: seven moves took 21 to 45 s each with their checks, and the eighth had not ended after 60 s.

The emulated machine lacked processor time. Its two tests now run first, and alone, and have since passed. Nothing in them has changed.

## A cause that a publisher overtook

`a_guest_stays_if_its_definition_is_refused_in_the_handover` got "the VMM has exited" for its cause. A Finish that fails ends QEMU before it answers, and a thread that publishes pages can meet that exit first.
An exit during the resume is now left for the resume to report, as one during the load is. `a_resume_that_fails_gives_its_reason_though_the_exit_was_seen_first` failed before.

The test later failed in the same words, so that was not its only cause. The agent refuses this definition before Finish, and had hung up on libvirt by the time that it looked at the domain.
libvirt drops the job first and ends QEMU next. Between the two the domain looked like one that had passed Finish, so the agent offered it back, and the exit then replaced the cause.
The agent now keeps that connection until it has decided. With the look delayed until the job had gone, or for a second, the test failed at once before the fix, and passed after it.

## A power cut in two steps

`power-cut-leaves-source-definition.sh pause` killed the agent and libvirtd, and the rest of the host a moment later. By the code, the agent's guard then has time to take the guest back and lower its start blocker, which is right.
The script called the next start a second copy. It now stops every process of the host first, and asserts what it did.

## A libvirtd that a refusal crashed

`admission.py header` waited for ever in 2 of about 40 calls. The destination ended the waiting QEMU of a passed-on call just as the source's libvirtd began the disk's copy, and that libvirtd died.
The destination now reads the header before any QEMU starts, so the caller gets the cause too, which the script now asks for.

## A refusal in several lines

`a_domain_moves_to_a_newer_qemu_…` looked for a later line of QEMU's refusal. At a load of 100 the move ended with only the first, which names the cause. The test now takes either.

## A first start under Debian testing

In `a_guest_that_is_resumed_by_hand_…_under_debian_testing` the first `virsh start` got "Process exited prior to exec", 10 s after the agents had started. That is when an agent ends [a child of libvirtd that hangs](bug-l21-first-starts-hang-libvirtd.md).
We suspected a healthy child, but one with a single thread that waits on a futex for 5 s is not. One way to it is that libvirt 12.8 refuses the call by which the lab and the agent keep children from GLib's type lock.
With `type-lock.c`, the first child took that lock under Debian testing, and not under Debian 13. So every test under testing was open to this, at each start of a libvirtd.

The lab's libvirtd now has a lockspace to register as it starts. With that no child took the lock.

That was not enough. Of about 4,400 starts in a loop, beside other calls, two hung, both under Debian testing and with that lockspace. The one that was traced waited in `g_source_add_poll`, for a lock that any thread takes to free a `GMainContext`.
No call can keep a child from that lock, or from the one that hung Debian 12, and a run of the tests makes hundreds of starts.

So the lab's libvirtd loads `guests/orphaned-locks.c`, with which a child takes over a lock that nobody is left to release. It does nothing else.
With either lock held at each fork, the first start hung without it: under all three suites for the mutex, and under testing for the other. With it, none of 73 did. The scripts that test L21 do not load it.

## An order that was given twice

The emulated machine once stood still for longer than the API's ping waits, so the answer to an order was lost. `paging::huge_pages_…` repeated the order, which was refused, since the VM was moving.
`Testbed::order_move` now looks for the move first.

## A handover on a slow link

`shutdown-called-lost.sh` met [CO8](bug-co8-long-frames-after-zeros.md), a real bug, to which each script that throttles a move was open.

## Holes that were filled too soon

`an_unarmed_chunk_…_on_debians_kernel` failed at a load of 70, with no wrong page. Its planted bug needs a hole that is filled after its scan. The move took 95 s, and the guest fills all its holes in about 40.

The guest now fills a quarter of them so slowly that they outlast the deadline, and the others as fast as before. With a start 50 s late and a link five times slower, the bug left 2 wrong pages before, and 33 to 43 now.
Nine other planted bugs each left at least 81 wrong pages, in six runs each at a load of 70.

## A test that missed its agent's pings

`a_stopping_agent_ends_a_precopy_…` got a broken pipe at loads of 73 and 130. It made its guest's data on its runtime's only thread, so its client answered no ping for 5 s, and the agent hung up.
Each client of the agent's tests now has a thread of its own.

## The emulated machine's share of the cores

`shared_regions_on_debians_kernel` gave up on its first move after 60 s, at a load of 120. With `sched_autogroup_enabled`, Linux gives each session an equal share of busy cores.
Each VMM that libvirt or an agent starts has a session, while all the tests and their emulated machines had one between them. That move took, side by side at a load of about 85:

| | seconds, two runs |
| --- | --- |
| as it was | 34, 51 |
| `nice -10` | 27, 45 |
| `nice -20` | 7, 12 |
| a session of its own | 6, 12 |

The emulated machine now has its own session, which needs no privilege. No limit has changed.

## A loss that both releases counted

`a_fleet_of_the_last_release_is_upgraded_…` found "too many failed hosts and lost VMs: 3" after the controller's upgrade, where it had been 2. It kills the old controller as soon as two copies are held.
By its code, 0.2.0 stores the count at once, and marks the move only with its next batch of events. Killed between the two, it leaves a store that is the same as one with a loss that nobody has counted.
The next leader must count that, or it could miss a lost VM; the worst that follows is a pause one failure early. The test now waits for both events before the kill, and asserts what it did.

## A reply that overtook a poll's

`a_caller_that_polls_hears_of_a_cancel_before_its_call_returns` once got the call's reply first. The poll forgot the job before it replied, and that is what the cancelled call waits for. It now replies first.

## Two failures in 2,667

- `a_guest_that_is_resumed_by_hand_…_under_debian_testing` had met [L47](bug-l47-slow-to-finish-its-stream.md), a real bug. Each wait of the table of kills now says how the move ended.
- `fallback-qcow2-on-lun.sh qemu9` said that the copy that lost had written the image. We feared lost data, but it was the copy that won. After the resume its agent has QEMU rewrite the directory of bitmaps ([DI7](bug-di7-cancelled-stream-spoils-checkpoints.md)),
  and the script took its first checksum as soon as the guest ran. With that one call 3 s late it failed in the same words. It now waits until that agent lists the guest, with the loser's agent still stopped, and asserts what it did.

`arrivals_do_not_book_the_same_space_…` booked two thirds of what the machine's disk had free, and so failed on a full one. It now has a fixed amount of room.

## Blocks that overtook the first ping

`a_copy_ahead_is_told_of_moves_…` failed in CI: "it takes its own frames for a move's". That was decant's. A flow says in its pings that it is a copy ahead, and its blocks go by other connections.
Those that came first counted as a move's, so the copy yielded to itself for a moment. A flow now counts as a copy ahead until it has pinged. The test holds the first ping until a block is written, and failed at once without the fix.

## Tables of the whole machine

`a_guest_that_holds_its_first_lease_…` failed once at a load of 90: "b does not hold the lease". It read `/proc/locks` in several calls, and Linux finds its place in that table again by counting rows.
So a row is skipped if any other test's QEMU drops a lock between two reads. We infer that cause; the failure was not reproduced. Both readers now ask virtlockd's own `fdinfo`. A unit test that read `/proc/net/unix` has fixed rows.

## Large packets that were dropped too late

`fault-drop-large` failed once, unpinned, at a load of 130. Its guest writes faster than the link, so the handover comes about 1.2 s after the move begins. The fault is due at 0.45 s, and fired at 1.18.
The guest had by then been served 1,312 faults in postcopy, where a path that drops pages only stalls it. The workload still races that step, with 0.7 s to spare on cores of its own. It was not changed.

## Two that showed only on an idle machine

Both had passed ten runs at a load of 60 or more.

- `io-thread-disks.sh local` heard "no VM that would move has a local disk". A disk counts once it holds 1 MiB, and the agent had scanned it before its guest had written that much. The disk now has data from the start, and the message names that size.
  A wrong guess: that the listing was of the domain before its restart. With no restart the test failed every time, which showed the cause.
- `a_partial_copy_gives_way_…` ordered a second move a second after it had cancelled the first, and was refused for space. By the code, the copy was still the cancelled move's. The test now waits until the order is taken.

## A backlog that was barely one

`a_guest_that_outpaces_the_copy_…` failed once in a whole run, and in about half of 40 runs side by side: the move completed, rightly, without slowing its guest. The test let 20 ticks dirty 1.25 MiB while the mirror was held, and a mirror is in step at 1 MiB.
Waiting for 40 ticks failed every time, since the held call then outlasts its connection. The test now dirties 3 MiB itself, at once, in blocks that its guest does not use.

## A flood whose wake-ups nobody paid for

`a_host_that_reports_without_a_break_…` used 2.06 s of 4.02, against a limit of half. That was decant's. Since reports go [through one queue](one-leader.md), each wakes two threads, which the host's share did not count.
Six more runs used 1.5 to 1.8 s, where the share allows 0.9. Each report is now charged 100 µs for that.

## Orders that came too soon

[K54](bug-k54-order-before-the-redial.md) has two races. The 175 cases whose scripts had changed since 9ddefed3 were then read, and run in two more ways, ten or twelve at a time on eight cores.
With agents and controller stopped at random for up to 0.3 s, none failed but seven that were newer than the program. With the scripts' own commands up to 0.8 s late, at a load of up to 220, one showed a race, and two timed out in making their hosts.
Two more, `nova-deletes.py given-up` and `resume-after-a-run.sh completed local`, got "libvirtd at qemu+tcp://b/system has not answered", for 5 and 30 s. That is not traced.

| script | race | found by | now |
| --- | --- | --- | --- |
| `requests.sh suspended` | It ordered a move before the controller had listed the pause, and the agent refused that. | that run | It waits for the list. |
| `backup-behind-a-move.sh` | It read a queued log once. | reading | It waits for the last line. |
| `returned-unseen.sh failed` | libvirt's own migration could meet the job of b's agent. | reading | It waits for that job's end. |
| `import-opens-a-host.sh` | No heartbeat for 0.5 s counted as the bug. | reading | It waits for one, and judges that. |
| `written-in-a-move.sh` | The move could end before the write, if the disk's start were copied last. | reading | The engine's is held before its pause. |

Three older ones stay untraced or open. `proxy/served.py` passed 30 runs of 30, and `twenty_moves_leak_nothing` 16 of 16, at a load of about 100. Six at a time on two cores, the latter gave no verdict in 200 s.
`fault-drop-large` failed once of three on two shared cores at a load of 200, with the guest hung on b, as when its fault comes after the handover. A hold in precopy would order that, but then no page would be in flight at the fault, so it was not changed.
