# E15. `virsh` could start a domain on a drained host

**Showed.** In [the independent check](independent-check.md), by hand: `host drain` said that the host may be rebooted, and `virsh start` then worked there.

**Found by** the list of promises at 1d217ea, as an exception that the documents admitted; then shown by [the independent check](independent-check.md).

**Cause.** A cordon is the controller's record. libvirt asks nobody before it starts a domain.

**Fix.** The package gives libvirt a hook, which refuses a start while the agent holds a lock on `/run/libvirt/decant-drained`. It calls neither libvirt nor decant.
The controller has the agent take that lock once a draining host is empty, and says `drained` only then. The agent locks first and then asks libvirt for its domains, so a start that had passed the hook is seen.
The lock goes when the host is uncordoned or removed, or is sent a domain.

**Cost.** Two routes, one field in the report, a round trip at the end of a drain, and a reload of libvirtd as the package is installed. libvirt runs a shell at each step of a domain's life.
With every controller lost, a drained host starts no domain until that file is removed, as the refusal says.

**Test.** `libvirt/started-on-drained.sh`, which now installs the hook, and `e15_a_host_is_drained_only_once_libvirt_refuses_starts_there`.

**Left open then. The next section fixes the case of a dead agent.** Nothing is refused while the agent is down (`libvirt/unseen-guest.sh agent-down`), or after its restart until a controller has found the host empty again. That is on purpose: a broken decant must not keep a host's domains from starting.
Nor is it without the hook, or before libvirtd has been reloaded. Such a start takes the host out of `drained` at once, as before.

**Second reader.** A restarted agent took its lock again by itself. So a host that had been removed while its agent was down refused every start once that was back, and could not be uncordoned. Only a controller now has it taken; the script ends with that case.
Starts worked after an uncordon with the agent down, a lost store, a reboot with autostart, and the hook's removal with no reload. So did arrivals by both engines, with the operator's own hook and 200 kB of XML.

**Second reader, of that mend.** Found no fault in it. The file that a dead agent leaves has no lock, and so refuses nothing.
But the script failed in 4 of 5 runs side by side, since it took its next step before the hosts had cleared up after a move. Three times `virsh migrate` met the destination's own job, and never reached the hook. Once the second drain
was told that the old source still had a copy. It now waits for both, and asserts what it did: 12 runs of 12 passed, six at a time.

**After a rollback** of the controller, a drained host refused starts even once it was uncordoned, since an earlier controller does not tell an agent of that. A controller now lists `start-lock` in `decant-features`.
An agent drops its lock when a controller of the latest term, which lacks that, begins to follow it. So under an earlier controller nothing is refused, as in that release; a later one has the lock taken again.
`drained-then-rolled-back.sh` shows it, and `e15_…` in `http/tests/fencing.rs` that a deposed controller does not count.

**Second reader, of that.** Saw `e15_…` fail when any term counts, and ran both scripts three times. The script's wait went from 5 s to 60 s, which is as strict: the refusal never ended by itself. A replay was judged by reading only: the agent has seen the term of whoever had it take the lock.

## Fixed: the refusal outlives the agent

The hook now refuses while the file exists, and a new agent takes the file over, so that a controller can lift it. The earlier choice had the harms the wrong way round:
a start that is wrongly refused says what to do, and one that is wrongly allowed loses a guest at the reboot.

The file is in `/run`, so a reboot removes it, and so does the package's removal. The one cost is a host that is removed from the fleet while its agent is down: it refuses until root does as the refusal says.
`started-on-drained.sh` demanded a start in that case and with a dead agent. It now demands the refusal, that its advice works, and that an uncordon reaches an agent that was down. `unseen-guest.sh agent-down` passes.
