# X4. With no fault, moves that were left to libvirt failed at random

**Showed.** Through the proxy, 10 to 18 of 60 moves of a domain that the engine refuses failed with "another migration job is already running for domain". At libvirtd's own socket none did.

**Found by** the reviewer of the proxy, in the review of 1d217ea.

**Cause.** The agent opens a job in libvirt before it decides. It declined by closing that connection, and libvirtd ends the job only when it notices. The proxy passed the caller's Perform on at once, and libvirt does not wait for another migration's job.

**Fix.** The job is a guard (`vmm/src/libvirt/job.rs`). Dropped before the pause, it ends itself with a cancelled Confirm, and waits for the reply. So every exit is covered. From the pause on it is disarmed, since that Confirm resumes the guest.
The agent ends the job itself before it answers the proxy, because another thread may hold the last reference.

**Cost.** One more call to libvirtd for each move that is declined or fails in precopy.

**Test.** `checks/findings/proxy/declined-job.py`, in which libvirtd never sees a client hang up. With `libvirt` its call is passed on after Begin. `fallback-fails.py` is the case that first showed it.

**Second reader.** The destination had the same fault: an agent that failed after Prepare only hung up, and libvirt's own migration met its QEMU ("domain is already active").
It now ends that QEMU with a cancelled Finish (`proxy/declined-after-prepare.py`, which failed before). A Prepare that times out is still left to libvirtd.
`proxy/declined-job.py` now has a destination that refuses the engine in place of one with no agent, which the proxy no longer sends a disk to. Its assertions are the same, and both moves are still declined after Begin.
It still shows the bug on 1d217ea. By hand, thirteen other moves passed under the escort: peer to peer or not, live or not, tunnelled, parallel, compressed, paused and with postcopy.

**Second reader, of the proxy's refusals.** A caller that is not peer to peer opens the job itself, and sends no Confirm after a failed Perform, which ends that job. A Perform that the proxy refused did not,
so the domain could not be changed or moved until that caller hung up (`proxy/left-behind.py refused`, which failed before). The proxy now cancels the job first, on the caller's own connection.

**Since [refusals are final](refusals-are-final.md),** a Prepare that fails for both carriers fails the call. `prepare-fails.py` asks that the guest stays, and that the next call moves it.
