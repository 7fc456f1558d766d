# Hosts as operators have them

Public reports, tried on decant, gave hosts between which `virsh migrate` works and a drain did not. `libvirt/ordinary-hosts.sh` has the cases that need real hosts.

| ID | what blocked the drain | cause | fix |
| --- | --- | --- | --- |
| FR2 | An emptied host refused guests on `br-lan`, after every dry run had passed. | A bridge counted as the guests' only while one of the host's domains named it. | The agent notes each bridge that a guest has run on. The doctor's warning, which we considered, would still have left the night blocked. |
| FR5 | A host was ruled out for a CPU feature that the guest had disabled. | `host-passthrough` stood for all of its host's features. | Those with `policy='disable'` are left out. |
| FR6 | Under the modular daemons, a rebooted host was ruled out for libvirt's networks. | They start at the first call about a network, and the agent only read their directory. | It makes such a call whenever it asks for QEMU's capabilities. Debian has no `virtnetworkd`, so a relay plays that in the test. |
| FR8 | A server that was stuck in BUILD held a drain for good. | Only the first list had a limit on its age. | The lookups by ID have it too. |
| FR11 | With `/var` mounted `noexec`, each move failed, though the doctor passed. | QEMU could not map the library that gives it shared RAM. | The library then goes where a confined host has it, in `/usr/lib`. If that is no good either, the engine is refused beforehand. |
| FR12 | Each drain read all shelved servers. | The age was checked only after the list had come. | Nova is given `changes-since`. |
| FR9 | A caller could not give the destination Ceph's present monitors. | The hosts had to have a monitor in common, and the caller's definition counted as naming a further image. | Other monitors pass for an image that has a proof in the pause. The destination's QEMU must still be connected to one of the source's OSDs. We first dropped the rule on the destination, but then a dry run passed where one name led to a second cluster. |
| FR10 | A volume that libvirt's hook activates could not move. | The proof came before Prepare, and so before the hook. | On a host with a hook, a missing device is proven after Prepare. A waiting QEMU writes nothing. An untrusted source's qcow2 header must be vetted before libvirt reads it, so that stays refused. |
| | A missing CD with `startupPolicy='optional'` was refused. | Every image needed a proof. | The destination empties the drive itself. Left to libvirt, a file that turned up after the check would have been opened. |

## FR3: `migrate_tls_force`

Begin, Prepare and Perform refuse to work without libvirt's flag for TLS. With it, Prepare makes QEMU expect TLS, for the stream and for its NBD server.

| option | outcome |
| --- | --- |
| Give only Begin the flag. | The dry run passed, and the move failed in Prepare. |
| Give Prepare the flag, and clear `tls-creds` in the new QEMU. | Not possible: libvirt keeps that monitor until Finish. The preloaded library could rewrite the command, but would defeat a setting that an administrator has chosen. |
| Have the engine speak TLS to the waiting QEMU, with QEMU's keys. | Not tried. The loader and both NBD clients would each need it. It is the way to give such hosts the engine. |
| QEMU's stream, with QEMU's own TLS inside the relay. | Chosen. It needs nothing that `virsh migrate --tls` does not. |

A Unix socket has no host's name to check a certificate against. The destination's name may be a guess too, since Nova checks an address. So the destination reads a name from its own certificate, and sends it with Prepare's cookie.
The first try with a local disk failed with "NBD migration with TLS is not supported over UNIX socket". Only the source's libvirt has that rule, so the source puts a loopback port in front of its socket.

## A suspended server of Nova's

[PX3](bug-px3-resume-on-a-drained-host.md) made such a server block its host's drain, since Nova deletes its RAM if a resume is refused. The only way on was to resume a tenant's server.

A flag to ignore it would have brought the loss back. An administrator's lock makes Nova refuse the resume instead, at no cost. Nova does not show who has locked a server, and an owner can lift their own lock, so only a lock with the reason `decant` counts.
A tag would have needed no newer API, but outlasts the lock. The controller tells the agent which servers are locked, and the agent still refuses for any other.

**NS1.** On a real Nova, the dry run just after both servers were locked still named the first. Nova's fresh list had neither as a blocker. By the code, the line is `ComputeHost::parked`, left from the drain before, which `drain_plan_with` adds and only the next round clears. `Fleet::add_parked` now drops it. `openstack drains` then passed whole, on a release build.
