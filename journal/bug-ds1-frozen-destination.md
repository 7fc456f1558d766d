# DS1. A libvirtd that froze on the destination killed the guest on both hosts

**Showed.** The destination's libvirtd was stopped for 45 to 60 s, from precopy on. At the thaw the guest was dead on both hosts, though it had never left its source: in 3 of 7 rounds by the controller, and 7 of 50 through the proxy.

**Cause.** Three steps, each harmless alone.

1. The destination said "loaded" without asking its libvirtd anything, so the source committed, and the guest stood for the whole freeze.
2. The call before Finish timed out, which closed the job's connection. The agent recorded that Finish had begun all the same, though it could no longer be sent.
3. At the thaw libvirtd ended the waiting QEMU, and for a moment called it "in shutdown". Every state that decant did not list was `Halted`, and `Halted` counted as "has run". So the source discarded its sound copy.

**Fix.** Each of libvirt's states has a variant, and so has an unknown one. "In shutdown" and an unknown state prove nothing, and no state does unless Finish may have been sent.
An agent that settles a `vm resolve --resume` took those two for "runs" too, and now asks again.

The destination also asks libvirtd for the domain's state as it loads the devices. With no answer 5 s after the load, the move fails before its commit.

| where to ask | verdict |
| --- | --- |
| Before "loaded", in turn | One more round trip in the pause. |
| Every second in precopy | A freeze that ends before the pause would fail a move that can succeed, and one that begins after the last question is missed. |
| **Send before the load, and read the answer after it** | The load takes longer than the answer, so the pause waits for nothing. |

A libvirtd that freezes after that answer still holds the guest up, since only it can tell whether Finish took effect. The guest is not lost.

The scripts that first showed this take about 50 s a round, which looked like a slow recovery. It is their own freeze of 45 s or more, and they now run all their 25 rounds.
In a timed round the guest ran again on its source 5.4 s after the freeze began, which is that timeout, and the destination was clear 40 ms after the thaw.

**Tests.** `libvirt/state-is-no-proof.sh` has a relay cut the connection before Finish and then show the state, so nothing is raced. `libvirt/frozen-before-the-load.sh` needs the guest to run on while libvirtd is still frozen. All four cases fail on 4f8810de.
