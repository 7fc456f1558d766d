# Both ports of a bond

## The problem

Sixteen streams already fill a bond that hashes by TCP port, since each port's streams get frames as fast as they take them. But in a long postcopy the pacer keeps only a few frames in flight,
and they all went to the lowest-numbered idle streams. If most of those crossed one port, that port was given more than half, and queued until its streams were all busy. A page fault that crossed it waited there.
The pacer could not know: it sees the sum, and its pings cross only one port.

The lab had no such link, and its kernels lack the bonding driver. A host with `ports = 2` now has a shaper for each port in each direction, chosen by the TCP ports. The host and the switch hash different bits.

## Options

Each is a way to choose among the streams that have the fewest batches in flight. The workload is `workloads/more/bond.toml`, on a Xeon at a load of 45 to 50, in turn. Every run is shown.

| the next frame goes to | fault p99 on a bond, us | p50 | ratio | p99 on one port |
| --- | --- | --- | --- | --- |
| The lowest number, as before | 1,311, 2,047, 4,735 | 89, 223, 559 | 1.22, 1.22, 1.23 | 407, 407 |
| The stream that has been idle longest | 719, 1,311, 3,711 | 91, 93, 151 | 1.24, 1.26, 1.29 | 415, 1,279 |
| The least latency, less half that reading's age | 383, 1,023, 1,695 | 69, 73, 135 | 1.21, 1.24, 1.25 | |
| **The same, less a sixteenth** | **607, 847, 991** | 67, 87, 101 | 1.22, 1.24, 1.29 | 431, 479 |

Taking the streams in turn is not enough. A hash splits sixteen streams evenly only one time in five, and ten to six gives a port 121% of what it can carry.
An acknowledgement's latency shows the queue that its frame met, whichever port or switch that was in, so the source need know nothing of the network. A reading has to fade, or a stream that once met a queue would never be tried again.

It may cost up to 2% of the drain's time, which these runs cannot tell from noise. Faults on a bond still wait twice as long as on one port of the whole rate. So does each frame that they wait behind.

## Not built

A pacer for each port would need to know which streams share one, on both hosts and in between. Ports in no bond would need several addresses for each host.

## The doctor

It warns of every bond that keeps a move to one port, and not only of the bond on the route to some destination, since a host's own check does not know its peers.
Its tests use a directory laid out as sysfs documents it. No real bond or switch has been tried.
