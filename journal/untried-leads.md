# Leads that nobody has followed

Testers and fixers came on these by reading, or saw them once. None has a test.

## A domain and its files

- A guest that is suspended in postcopy runs for a moment at its end.
- A guest that is migrated on while its destination's agent is down gets no checkpoints.
- Blank files stay after a kill before Prepare. Shared UEFI variables can be left to root.
- A network disk's connections over a Unix socket are not probed.
- A disk's copy has 64 KiB in flight below 32 MiB/s, which was not tried over a long RTT.

## The proxy and the controller

- Under the proxy a guest may wait for ever for a source that has rebooted and starts no agent.
- Other writes to Nova's record of a service may pass for its heartbeat. Hosts with one short name may have the wrong service disabled.
- `vm set` gives parameters to a server of Nova's that is shut off, and they later block its drain. The blocker names the remedy.

## Tests

- `history/stress.py` has run on 79 seeds, but never on 40 with one build and one checker. Seed 9114 had two breaches that looked like the harness's, and its record is lost.
- The agent's order in a shutdown (TO1), and `enroll`'s fixes, have not run under a real systemd.
- `io-thread-hangs.sh` has 0.7 s in which to cancel its move. It missed that once, at a load of over 100.
- `boot-that-waits-for-storage.py` says `NOT TESTED`, and passes, if its first boot is slow. `left-behind.py vouched` and `recorded` are in no list.
- The hosts of `hosts.sh` have no cgroups mounted, so no injection works there if the script starts below the top of v1's freezer.
- `cli::precopy_follows_the_brownout_goal_and_a_miss_is_explained` failed once while Clippy ran beside it: its forecast was 89 ms, where it needs 200. Its guest may have lacked the processor.
- A guest that `virsh managedsave` saves on its destination between Finish and the resume is restored paused.
- A passed-on call makes no spare bitmaps, so [SO2](bug-so2-give-back-spoils-checkpoints.md) may hold for it.
- The files' soak has no `decant` on its hosts' path, so the hook `decant-chains` checks nothing there.
- At 41214852, `libvirt faults` once left a domain defined by its live XML, after `virsh migrate` on a destination whose agent was dead. It has not been run since Finish defines the domain.
