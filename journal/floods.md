# Floods: strangers from many addresses, and what one peer can make us write

## Strangers

**The problem.** With 512 silent connections from 64 addresses, 5 of 6 moves failed. The lobby evicted from the address with the most waiting
connections, and a source that dials 16 streams at once is that address. We had written that it would take hundreds of addresses, and had tested one.

The new tests put a whole flood of 1,000 connections between an honest caller's connecting and its first word, so they do not depend on speed.
On the old rule, 64 and 100 addresses evicted the first stream, and 1,000 evicted the control connection itself.

| option | for | against |
| --- | --- | --- |
| Spare addresses that have authenticated | Saves the 16 streams. | The first connection still waits first in, first out among 1,000 addresses. |
| Have the controller name the source's address | The destination hears of each move beforehand. | The controller knows the address of the source's API, which need not be the one that it dials from. It does nothing for the APIs. |
| Put a token from the ticket in the TLS ClientHello | Needs no addresses. | Older sources send none, and the APIs have no ticket. |
| Evict from the address with the most attempts, not the most waiting | A flood has to reconnect to evict anyone, which counts against it. | A source's 16 streams count against it too. |

We chose the first and the last together, since each covers the other's gap. The other two were not built. A hostile host can authenticate, so a name
keeps only 8 addresses, and known addresses are spared only while they hold at most three quarters of the lobby.

What is left: a flood that keeps a lobby's worth of little-used addresses in reserve, and spends them within one handshake, evicts a first connection.

**A host with a certificate** had two more ways in, both found by reading. The ticket of an ended move opened any number of connections, each with a thread, to ask
for the outcome: these now stay in the lobby. And a monitor's connections were never counted: the test held 400 of 400 open.

## Disks

We read every log statement at `info` and above, and everything that the controller keeps from a report.

| a host could | now |
| --- | --- |
| Write two audit lines with each forbidden request, and push operators' commands out of the 4,096 events | 20 an hour |
| Make a line be logged as often as it could break a connection, or change a VM's state | A token bucket for each statement and host |
| Have error messages of 64 MiB logged and kept | Cut at 4,096 |
| Add to its report for ever, and put any number of invented VMs in the store | See [lying hosts](lying-hosts.md) |

The log is limited in one place rather than at each statement, so that a statement added later is covered too. The bucket is for each host, since with one for
each statement a flood would hide the same line about honest hosts. The limit is in bytes, since a line's length is the peer's to choose.
