# Leads that nobody has followed

Testers and fixers came on these by reading, or saw them once. None has a test.

## A domain and its files

- `virsh destroy` and `start` on the source, just after the commit, may give two copies of a guest with a local disk.
- A slow save on the destination may end just as the resume times out, and the source would then resume too.
- An agent that dies just after its resume may undo a `virsh suspend`. A guest that is suspended in postcopy runs for a moment at its end.
- A guest that is migrated on while its destination's agent is down gets no checkpoints.
- A move says "shut off" of a guest that was saved and restored at once (seen twice).
- Blank files stay after a kill before Prepare. Shared UEFI variables can be left to root.
- A network disk's connections over a Unix socket are not probed.
- A disk's copy has 64 KiB in flight below 32 MiB/s, which was not tried over a long RTT.

## The proxy and the controller

- Under the proxy a guest may wait for ever for a source that has rebooted and starts no agent.
- Other writes to Nova's record of a service may pass for its heartbeat. Hosts with one short name may have the wrong service disabled.
- `vm set` gives parameters to a server of Nova's that is shut off, and they later block its drain. The blocker names the remedy.

## Tests

- `history/stress.py` has run on 14 fresh seeds. Seed 9114 has two breaches that look like the harness's, and are untraced.
- The agent's order in a shutdown (TO1), and `enroll`'s fixes, have not run under a real systemd.
- `io-thread-hangs.sh` has 0.7 s in which to cancel its move. It missed that once, at a load of over 100.
- `boot-that-waits-for-storage.py` says `NOT TESTED`, and passes, if its first boot is slow. `left-behind.py vouched` and `recorded` are in no list.
- The hosts of `hosts.sh` have no cgroups mounted, so no injection works there if the script starts below the top of v1's freezer.
- Under a load of over 100, f0f1ece6 once failed `kills::with_a_local_disk::a_domain_outlives_its_destinations_qemu_until_the_resume` with "an older copy runs on a".
- `cli::precopy_follows_the_brownout_goal_and_a_miss_is_explained` failed once while Clippy ran beside it: its forecast was 89 ms, where it needs 200. Its guest may have lacked the processor.
