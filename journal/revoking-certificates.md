# Revoking a certificate

**The problem.** The only answer to one stolen certificate was to replace the authority: three rounds of copying to every machine, and then a restart of
every daemon to end the thief's open connections. None of the options below was measured; each was decided by what it could not do.

## What says that a certificate is revoked

| option | against |
| --- | --- |
| Short-lived certificates | The authority's key would have to be online, and its outage would stop the fleet. |
| OCSP | The same, and on the path of every handshake. |
| A deny list kept by the controller | Cannot revoke the controller. |
| A CRL signed by the authority | Has to reach everyone. |

We chose the CRL. It is signed, so anyone may carry it. It has a number, so the newest wins. It does not expire, for the reason that an expired certificate does
not keep an agent from starting.

**A wrong guess.** We meant to hand the list to rustls. Reading its verifier showed that it takes the first CRL whose issuer's *name* fits, and fails the
handshake if the signature does not. An authority and its successor have one name here, so during a replacement either's list would have refused every certificate of the other.
So we check the signature once, as the list arrives, and look up the serial number after rustls's own checks. Serial numbers are hashes of keys, so one list
can speak for both authorities. That also works with the first release's authority, whose key usage does not name CRL signing.

**Renewal hid a hole.** `--renew` overwrote the only copy of a certificate that stayed valid for up to two years. The authority now records all that it issues, and
`--revoke` takes every certificate that the holder has had.

## How the list travels

The command tells each daemon itself, since the controller may be the one revoked. The leader and each agent also exchange lists, both ways, which reaches those that were down.
A daemon saves the list beside its certificates: `state_dir` does not outlast a reboot, and only a leader reads the store. It uses a file of its own,
or copying an old directory over it and restarting would undo a revocation. An authority that was restored from a backup could sign a higher number with fewer
entries, so daemons refuse a list that drops one, and the command merges in the lists that they have.

What is left: a controller that was down and does not lead learns nothing by itself. It obeys no command meanwhile, but shows its metrics and events. `doctor` names it.

## A migration that is under way

Before the handover, closing the connections costs nothing: the VM stays. After it, closing them kills the VM when its grace ends, and gains little. A revoked source
has chosen all of the guest's memory already, and a revoked destination is running it. A thief also needs the ticket. So a migration whose handover has begun
keeps the connections that it has. It gets no new ones: that would need a second kind of handshake, which accepts revoked certificates.

The first version cut a committed migration all the same, and its test left the VM in doubt. It went by the step that the source had published, and a source
publishes none until it ends.
