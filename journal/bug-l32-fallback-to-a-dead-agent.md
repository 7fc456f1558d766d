# L32. libvirt's own migration went on to a host whose agent had died

**Showed.** The destination's agent died early in precopy, and stayed down. libvirt finished, and the guest stayed paused there for as long.

**Found by** the independent check, from the pauses in the domains' soak, which its judge does not time.

**Cause.** Since [L1](bug-l1-fallback-runs-two-copies.md) only that agent resumes the guest. The controller cancelled a move whose destination had given up, but not one whose destination was silent.

**Fix.** It cancels that too, once the destination has not answered for 10 s, and gives that as the cause. The proxy's moves are left to their callers.

**Cost.** Such a move fails, and its VM stays, if only the controller cannot reach the destination.

**Test.** `l32_libvirts_migration_is_cancelled_if_its_destination_stays_silent`; `libvirt/fallback-destination-agent-dies.sh`.

The five `deleted-` cases of `fallback-faults.sh` need the move to go on with no agent, so they now freeze the controller meanwhile. Their assertions are unchanged.

**Left open then, and closed below.** The guest waits for the agent if it arrives before that cancel, or if there is no controller (`libvirt/arrives-with-no-agent.sh`, which is expected to fail).
Once the source's QEMU has ended, only the destination can run the guest, and to let libvirt resume it there is L1.

**A tester** of the fix let the copying finish between 9 and 11.2 s after the death, in 10 moves: each completed or was cancelled, and one copy ran once the agent was back. The expected failure showed in 9 runs of 9, at a load of about 40.

A second reader found those five cases as strict, but that none now has a live controller while the agent is away. With a delay of over 10 s injected, the cancel fails the set-up of `shared-tpm.sh unseen`, whose window is 1.5 s, and lets `fallback-qcow2-on-lun.sh qemu9` pass without its fault.

**Closed** by [one move](one-move.md): without both agents there is no commit, and the guest stays on its source.
