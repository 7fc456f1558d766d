# A retry sends only what differs

## The problem

A precopy that failed at 90% started again from nothing. At 25 Gbit/s that is 80 s for a VM of 256 GB, after a cut of ten seconds or a restart of an agent.

## Who compares

| | for | against |
| --- | --- | --- |
| The source goes on from its own account of what was acknowledged | No hashing. | That account dies with its agent, the guest is not tracked between attempts, and the destination's copy may be torn. It would have to be trusted. |
| The destination hashes what it has, and sends the digests back | No page is offered in vain. | A new flow of 16 bytes a page against the stream, with its own losses and order; a store for them on the source; and nothing can be skipped until they have come. |
| **The source sends each page as a delta with no blocks** | It needs one message, which lists what is held. The check, the refusal, the retransmission and the fence are those of deltas, which the model check covers already. | A page that differs is read twice, and waits a round trip. |

The third trusts nothing that was kept: a page counts only if the bytes that are in the new RAM have the digest of the bytes that the source has just read, under the new attempt's key.
So the rule about who may use a remnant (the same name, UUID, source host and regions, and a later epoch) guards privacy and memory, and no page's correctness rests on it.

## Where the pages wait

The retry has a new VMM, with a new RAM file, and under libvirt QEMU makes that file itself. Giving it the old file would need a way for each VMM.
So the engine keeps the old file open, and copies each chunk when the new one is first allocated: read, punch, allocate, write. Both files together never take more than the VM's size, so a retry needs no more room than a first attempt.
A retry that fails early leaves two remnants with no chunk in common, and the third attempt uses both.

**Booking.** If remnants counted as used, the controller would have to know of them, and a drain could be refused for a cache. They take only room that no VM has booked, and each new entry of the agent's evicts the oldest until that holds again.
A domain that someone starts through libvirt evicts them once the agent has found it.

**Where the retry goes.** The planner used to avoid the host of a failed move. It now goes back once, if that host is open and says that it has 8 GiB or more. The threshold is a judgement, and was not measured: a path that is still cut costs another ten seconds.

## Two traps

- A page that was never staged used to hold zeros, so a zero marker wrote nothing. Under a remnant it holds old data. `Sabotage::RemnantPassesForZeros` brings that back, and the simulator finds it.
- A zero marker may come before its chunk is allocated, and leaves a hole. Copying the whole chunk later would undo it. So only pages with no version are copied.

`Sabotage::RemnantTrusted` skips the digest, and a guest in the lab finds its stale pages.

## What stays

- A remnant has no name in any file system, so it can never be left behind, and it ends with the agent. A waiting QEMU of libvirt's ends with the agent too. So if the *destination's* agent restarts, only decant's own VMs resume.
- A page that fits still costs the destination a copy, a hash and a second store. Where the cores are the limit, and not the link, a retry saves little time.
