# L43: a destination gave up on a source that was still taking its order

**Found by** six attempts in the nested machine, on a busy host. Each failed with "the other host was silent for 10s", and the guest stayed.

The destination's 10 s ran from its Prepare. Only then does the controller order the source, which has 120 s to answer. A domain's source must wait for libvirt's Begin, and attach to its QEMU, before it dials.

**Fix.** Under a controller, a domain's destination waits 120 s for the first word, and 10 s from then on. A source that refuses, fails or restarts costs no more than before, since the controller cancels the destination.
One whose host dies just then holds the destination's room for those 120 s.

The proxy's source begins before it asks the destination, and keeps the 10 s. So does every other VMM.

**Test.** `checks/findings/libvirt/slow-begin.sh`, and `a_slow_start_is_waited_for_only_until_the_sources_first_word`.
