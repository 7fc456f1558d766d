# Leads that nobody has followed

Testers and fixers came on these by reading, or saw them once. None has a test.

## A domain and its files

- A guest that is suspended in postcopy runs for a moment at its end.
- Blank files stay after a kill before Prepare. Shared UEFI variables can be left to root.
- A network disk's connections over a Unix socket are not probed.
- A disk's copy has 64 KiB in flight below 32 MiB/s, which was not tried over a long RTT.
- A `virsh resume` that QEMU refuses, while the agent is dead, passes for a run, so the next agent skips its checks. sanlock leaves no such trace at all.
- A record of `decant-chains` outlives its domain's departure, and may refuse a later `virsh migrate`. The check for a blank device may miss writes through a device below it.
- An idle NFS client drops its connection, so its server may be called drained.
- The tmpfs for each domain, the preloaded library and the new hook have not run under AppArmor or SELinux.
- Kills leave a bitmap `decant-written` or a node `decant-sample-*` in QEMU until the next move. A destination's next agent stops no NBD server that was left.
- A `<readonly/>` network disk that another guest writes may fail the comparison of samples.
- An agent that is killed as it compares blocks before a passed-on call may leave its NBD server in the running QEMU, until the next move.
- From a source that is not trusted, a `<serial type='file'>` in `/var/log/libvirt/qemu` is refused, and so are qcow2 variables with the raw template that libvirt fills in (each seen once).

## The proxy and the controller

- A move that waits for a stopped VMM seems to keep its link's reservation for up to 10 s (the outsider's `never`, seed 653156).
- An aborted passed-on call is reported as failed, not cancelled, and advises `decant vm migrate`. Such moves show 0 KiB of memory and 16 streams.
- A late abort of a passed-on call once succeeded, though the guest moved.
- A revocation list of over 1.5 MiB, which etcd refuses, would reach the other controllers only through the agents.
- A VM that is booted afresh where it was lost may be sent "back".
- A leader of f0f1ece6 would list a vanished domain as `failed`.
- Under the proxy a guest may wait for ever for a source that has rebooted and starts no agent.
- `vm set` gives parameters to a server of Nova's that is shut off, and they later block its drain. The blocker names the remedy.
- A failed passed-on call without `--p2p`, a restart of libvirtd, and `virsh destroy` within 0.3 s left no autostart (2 runs of 2).
- A passed-on call whose held copy was discarded stays `in-doubt` in the report.
- When etcd was put back within the leader's lease, with the controllers left running, the leader did not notice for 60 s.
- A restore that a leader of 0.2.0 notices marks no gap in the history. `host remove` and `host add` reopen a host that a restore has closed.
- `virsh create` probably bypasses the start blocker. A thawed agent may restore an autostart that an operator had disabled.

## Tests

- Seed 9114 of `history/stress.py` had two breaches that looked like the harness's, and its record is lost.
- `enroll`'s fixes have not run under a real systemd.
- The hosts of `hosts.sh` have no cgroups mounted, so no injection works there if the script starts below the top of v1's freezer.
- A guest that `virsh managedsave` saves on its destination between Finish and the resume is restored paused.
- At 41214852, `libvirt faults` once left a domain defined by its live XML, after `virsh migrate` on a destination whose agent was dead. It has not been run since Finish defines the domain.
