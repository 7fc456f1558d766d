# A drop-in under OpenStack and virsh

A cloud keeps its own record of where each VM is, and loses a VM that is moved behind its back. So decant has to make the move that the cloud asks libvirt for.
[docs/openstack.md](../docs/openstack.md) is the result.

## Where to stand

| option | for | against |
| --- | --- | --- |
| **A proxy on a second socket** | One line of Nova's configuration. It serves any caller. | Every call of Nova's passes through it. |
| Taking libvirt's own socket | No configuration. | Every tool on the host then depends on the proxy. |
| A subclass of Nova's driver | Not in every call's path. | It must be installed inside `nova.virt`, overrides private methods, and serves only Nova. |
| A libvirt hook | | It can change the XML or refuse, but cannot replace Perform. |

A prototype in Python, with a toy engine, moved servers over 50 times under an unmodified Nova 31. It taught us three things.

1. **Nova believes the source alone.** When the prototype failed the call because its agent had died in postcopy, Nova rolled back, and the guest ran on the
   destination with no network. So the call stays open however long the agent is away, and at first nothing timed out after the commit ([it does now](bug-x1-lost-host-never-reported.md)).
2. **Nova plugs ports only at the end,** or in a postcopy that it asked for. Eight seconds of postcopy made ping silent for 11.0-11.8 s, against 1.6-3.1 s with stock libvirt.
   A false event cut that to 2.9-4.5 s, but if the guest then died, Nova's rollback deleted its only port binding (3 times in 3). We left the lie out, and hold
   an unasked postcopy to the caller's downtime limit instead.
3. **A proxy that connects as root gives root away,** since libvirtd skips polkit for it: `nobody` ran a monitor command. Ours takes the caller's ids, on a thread that then ends.

## Who decides

The proxy could have done the controller's part. But it would then need the host's key, and could not be left running across upgrades. So it only
translates, and the source's agent draws the ticket and tells the destination.

The engine's own policy ends precopy when rounds stop paying: by postcopy beyond the goal, or by giving up after eight fruitless rounds. libvirt's callers expect to
make that choice, and Nova raises the downtime limit in steps while it waits. A *supervised* move therefore goes on to the last round that the wire format has, the 200th.

## Letting libvirt authorise

Where a call does no harm, libvirtd gets the call itself, and the proxy acts only if it succeeds. That also keeps libvirt's own record of the speed and downtime limits true.
Perform cannot be tried that way, so libvirtd is asked for the migration speed instead, which needs the same right. The prototype passed that call's refusal on, and so
named the wrong function. Now a refused caller's own call is sent after it, and libvirtd refuses that in its own words.

The prototype sent that probe under the caller's serial. A caller could have sent a harmless call with the same serial first, and had its reply taken for the probe's. Ours is random.

## The grant

A destination starts a QEMU from a peer's XML, so the peer must show that libvirt trusts it already. The prototype left an ephemeral secret in the destination's libvirtd.
We built that first, and it failed at once in the lab: the secret driver is a package of its own. It also proved the wrong right. Now the source defines an empty
domain, which needs only the QEMU driver, and the right that matters. The price is a stray definition if the source dies within that second.

## Not built: callers that are not peer to peer

Plain `virsh migrate`, OpenNebula and CloudStack call Prepare and Finish themselves, on the destination's real libvirtd. The prototype served them, with no fault injected.
Their Finish resumes the guest, which defeats the way in which a destination proves that a guest never ran: Finish paused, record, resume.
If the caller or that libvirtd died between Perform and Finish, the destination could only say "lost", and the source would end the one good copy. Stock libvirt keeps that copy.

Serving them safely needs a new outcome in the handover, "dead, and may have run", that leaves the source held for the caller's Confirm. Until then libvirt makes those moves.

## Under faults

Four busy domains went to and fro at once through `virsh`, on a 0.4 Gbit/s link and a loaded machine. In each of 26 rounds, after one without a fault, an agent or a proxy was
killed at a random moment, or every move was aborted. Each answer was held against both libvirtds at the moment that it came.

| virsh said | moves | where the guest was |
| --- | --- | --- |
| success | 61, four of them by libvirt while the destination had no agent | running on the destination, and gone from the source |
| failed, or aborted | 28 and 11 | running on the source |
| nothing, since its proxy had died | 8 | on the source |

No guest's check failed. A second run of 92 moves found a flaw. When the destination's agent died while it was preparing, the source left the move to libvirt, which found
our waiting QEMU in its way, and failed with "domain is already active" (twice). The guest was safe, but the words were no help. Now a move whose request may have reached the destination fails
with its true cause, and is not left to libvirt. The same seed then gave 104 true answers in 104 moves.

## Two bugs

A caller outside the proxy's PID namespace has the PID 0, which rustix's `socket_peercred` cannot express. The proxy hung up on it, with the error "Success". It now asks nix.

A controller cancels a move that only its destination knows of. A move that the proxy orders looks like that for a few milliseconds, so a controller that was
only watching could have cancelled it. It now leaves alone a move of a VM that it could not have ordered.
