# One way to move

## The problem

The proxy [passed on to libvirt](passthrough.md) each migration that decant could not make. That needed a second handover, with its own record, its own watch on the destination and its own proof of disks.
Nine open bugs existed only there: L6, RD6, CA3, RD7, CA1, RD2, L12, L1 and TO5. Of the 271 bug files since 0.2.0, 40 named it. Each fix had left a narrower case, because no agent has a turn in the pause of libvirt's own migration.

## Options

| option | verdict |
| --- | --- |
| Go on patching | L1 cannot be ended: libvirt's client fails a call whose second connection breaks, whatever the source says. |
| Make the caller peer to peer | libvirt's client picks its path from its own flags, before it asks any server. |
| Have both proxies answer the five calls, round decant's own move | A prototype of under 100 lines moved guests by the engine. But the destination's URI must then name a proxy, which CloudStack's and OpenNebula's never do, and a broken second connection still fails a call whose guest has moved. |
| **Refuse, at the first call** | Taken. It removes about 5,000 lines of Rust and C. |

## What is served

| caller | sends | now |
| --- | --- | --- |
| Nova | Live and peer to peer, with XML, `migrate_uri`, `migrate_disks`, and flags for TLS, a tunnel, postcopy, auto-converge and multifd | Served, as before. |
| Nova's main branch | `destination_name` | Served if it is the domain's own ([FR1](bug-fr1-own-name-passed-on.md)). |
| OpenNebula, with local disks | `--suspend` | Served. The source marks the state as it does for a guest that [someone has suspended](bug-a13-suspend-undone.md), so a destination of the last release needs nothing new. The mark is not recorded: only the agent that began a move saves its state, and a guest that stays must run. |
| Nova, with `plaintext = true` and TLS or a tunnel | | Refused. The guest's memory would go unencrypted. |
| Nova, with an NVDIMM | | Refused. Neither carrier moves a file that is mapped as memory. |

No caller that we know of sends the other options, so they are refused by name. To ignore one, such as `--listen-address`, would be a wrong answer.

## Upgrades

- **An older proxy** runs on beside a new agent. The agent answers any request that it does not know with an error, which that proxy shows its caller. To hang up would have read "the agent does not answer".
  The agent also fails a move that neither carrier takes, where it used to decline it, so the caller still hears the cause.
- **An older source** announces a passed-on call to its destination. A new destination that only ignored the field would let that call run with no admission, so it refuses.
- **An open record** may stand for a guest that is barred from resuming, or that has run on both hosts. To judge it takes the whole deleted machine, so the agent refuses to start, and names the step.

## What it costs

- A caller without `--p2p` must add it, and root on its source must then reach the destination's libvirtd. CloudStack cannot, and is not served.
- A destination refuses an attempt whose epoch is below one that it has seen for that name. After a host's clock was far ahead, libvirt used to make that move. It now waits until the clocks have caught up (`proxy/declined-job.py both`).

## Tests

`proxy/refused.py`, also with `released=proxy` and `released=a`; `proxy/served.py`; `proxy/open-call.py`.
A script whose fault can also strike decant's own move now aims it at QEMU's stream. Those that broke libvirt's own connection between the hosts are gone, since no move has one.
