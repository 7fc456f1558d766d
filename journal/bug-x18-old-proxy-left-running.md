# X18. After an upgrade the old proxy ran on, unseen, and moved a guest onto another disk

**Showed.** With both agents new and the proxy still 1d217ea's, a move that was left to libvirt got no proof of its disks. The guest moved onto another file of its disk's path, and the call succeeded. Nothing said that the proxy was old.

**Found by** a tester of operations.

**Cause.** The package leaves the proxy running, since a restart breaks its callers' connections. The old proxy passes a move that the engine declines straight to libvirtd.

**Fix.** A proxy's order now says that it asks for an escort. If it does not, the agent fails a move that it would have declined, and says to restart the proxy. The engine's own moves go on.
`decant doctor` fails if the process behind `proxy_socket` runs another program than the doctor's, and the package says so as it upgrades. No test runs that message.

**Cost.** A new optional key in the order, `asks_for_escort`. Until the proxy is restarted, a domain that the engine declines does not move through it.

**Test.** `proxy/outdated-proxy.py` plays the old proxy, and runs the doctor. `proxy/proxy-left-running.py` runs 1d217ea's own; it now restarts the proxy before it asks that a shared disk move.

**Left open then. It needs a release that is no longer served.** The old proxy tells its agent nothing of a call that it does not serve: one that is not peer to peer, copies disks, or has other flags. Nor can it while the agent is down.
Such a move has [L6](bug-l6-guest-moved-onto-another-disk.md) and [L1](bug-l1-fallback-runs-two-copies.md) as before, like one on libvirtd's own socket. None of this release's code takes part in it.
The package could restart the proxy, but the old one has no stand-by, so Nova would record the wrong host for a move that was open ([X6](bug-x6-restart-gives-wrong-host.md)), and it cannot be asked whether one is.
`proxy-left-running.py BINARY untold` shows it, and is expected to fail. `make test` builds 1d217ea for that, beside the first release, which has no proxy.

**A tester** of the fix moved a declined and a served domain back and forth under a current proxy, with restarts of the agents; the doctor passed that proxy, also once the same program was installed again, and only warned of a dead one. `proxy-left-running.py` fails without the fix, and asks as strictly as the first script that the guest stay; unlike that, it does not ask that the old proxy move it with its own disk, which is the cost above.
