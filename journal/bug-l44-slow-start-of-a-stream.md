# L44: QEMU's stream failed if libvirt took 30 s to start it

**Found by** `checks/findings/libvirt/apparmor.sh stream`, in its one run, in a nested machine that got about half a core. The way there completed. The way back failed with "libvirt's migration sent nothing for 30s", and the guest stayed.

Those 30 s included libvirt's own set-up. The source's libvirtd was still in that: it answered no call for over 10 s, and its `blockdev-add` of the copy's target returned only after the move had failed and the relay's socket had closed.

Where the time went was not traced, and AppArmor's denials were not shown to be the cause: the script printed none. A guess is the compiling of the domain's profile, which libvirt reloads for the relay's socket.

**The fix.** The stream's 30 s now count from its first byte. Until then libvirt has 5 minutes, and a move that runs out of them says that libvirt did not start.
The guest runs untracked meanwhile, so the wait costs only the drain's time, and shows as a stall. With no limit at all, a libvirtd that hangs would hold the move for ever.

The price: a `fallback_migrate_uri` whose packets are dropped now fails when QEMU's `connect` gives up, about 2 minutes by Linux's default, and no longer after 30 s.

**Test:** `libvirts_setup_of_a_stream_has_its_own_timeout_and_is_not_charged_to_the_stream`, on the state machine's clock. The AppArmor case was not run again.
