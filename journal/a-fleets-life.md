# A fleet's life

**Problem.** An operator who followed the docs for an hour found that decant stopped at "drained". `enroll` took 6 to 17 s a host, one after another. Nothing set up etcd, and a follower did not say who leads.
Whoever might see the page could destroy any VM. Renewal was a loop of `scp`. `reboot` killed 3 of 3 guests, and `purge` left the host's key.

## The leader's address

It rides in the value of etcd's key `leader`, which followers read four times a second anyway. So it comes and goes with the lease, and a refusal waits for no call to etcd.
A redirect was left out: the address is the leader's own idea of its name, and a browser needs the name in the certificate.

## A viewer (VW1)

| option | verdict |
| --- | --- |
| An operator's certificate with a read-only extension | A daemon of 0.3.0 would ignore the extension, and obey. |
| Let monitors read | Every Prometheus would get the VMs' settings. |
| A role of its own | Chosen. 0.3.0 finds no role that it knows, and closes the connection. |

"Any `GET`" would have been wrong: a drain's dry run is a `GET`, and it marks disks and makes RBD snapshots. So each route names the role.

## Importing a store

The import goes through the API, one call for each host and rule, so a fault late in the file left half of it. The command now plays the whole file on an empty `Fleet` first, which runs the controller's own checks.
"Empty" means that the store holds nothing that the file lacks, so an import that was cut short can be repeated.

## Three controllers

etcd gets its own authority, since it obeys any certificate of the one that it trusts, and so would obey a host. It gets its own ports and unit, since a cloud's controllers often run an etcd already.
A member that starts with an empty disk keeps its ID, and could vote. Its unit refuses that start, and `enroll` removes the member and adds a new one.

## Renewal

`key.pem` and `cert.pem` are two files, and a crash between their renames would leave an agent that cannot start.

| option | verdict |
| --- | --- |
| Keep the key, and replace only the certificate | Atomic, but the key that `enroll` has copied from the authority would serve for ever. |
| Both in one file | 0.3.0 and the operators' scripts read two. |
| `key-next.pem` first, `cert.pem` as the commit, and the loader takes the key that fits | Chosen. |

The command talks to each daemon itself, so the authority's key stays off the controllers. It carries no `ca.pem`, or an operator's certificate could give an agent another authority.
It first takes up the authority's and the controllers' revocation lists, or a stolen certificate could be traded for a fresh one. The serial is random, since rcgen's default is a hash of a key that the daemon chooses.

## Holding a reboot

| option | verdict |
| --- | --- |
| Drain in a unit's `ExecStop` | A host's certificate would have to command the controller. A drain that is blocked would hang a half-stopped host until systemd's 30 minutes are up. |
| logind's inhibitor | It has a message, but root ignores it before systemd 257. |
| `RefuseManualStart` on `reboot.target` | It binds root, but its message does not name decant, and it needs a reload. |

The package uses the inhibitor everywhere, and the refusal before 257. `decant host drain a && ssh a reboot` must not meet the hold, so an empty host reports itself busy until the unit has stopped.

## Not built: moving shut-off domains

A move copies disks through a running QEMU. So a shut-off domain would have to be started paused, moved, and destroyed on its destination. A kill between those leaves a paused guest that nothing marks as shut off, and that anyone may resume. A start also consumes a managed save.
To be safe, that needs a stored intent in the controller and a state in both ledgers, with their model check and soak. A drain goes on naming the domains that it leaves.
