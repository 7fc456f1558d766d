# L44: QEMU's stream fails if libvirt takes 30 s to start it

**Found by** `checks/findings/libvirt/apparmor.sh stream`, in its one run, in a nested machine that got about half a core. The way there completed. The way back failed with "libvirt's migration sent nothing for 30s", and the guest stayed.

Those 30 s include libvirt's own set-up. The source's libvirtd was still in that: it answered no call for over 10 s, and its `blockdev-add` of the copy's target returned only after the move had failed and the relay's socket had closed.

Where the time went was not traced, and AppArmor's denials were not shown to be the cause: the script printed none. A guess is the compiling of the domain's profile, which libvirt reloads for the relay's socket.

**Open.** A fix would time libvirt's set-up apart from the stream. No test shows it at will.
