# Huge pages by size and node

## The problem

A host reported one sum of huge pages, and a domain one flag. So a guest of 1 GiB pages was planned onto a pool of 2 MiB ones, or onto a node with none, and failed in Prepare. A virtio-mem of four times its guest's size booked all of that.

## What was chosen

- **The layout is in the domain's settings,** not among the host's `needs`. So an order carries it: the destination can check it, and the planner counts an arrival before that host has scanned it. `memory_mib` stays the full size, which 0.3.0 compares with the XML.
- **One check for the planner and the admission.** For each set of nodes that some guest is bound to, and for the whole host, all that is bound within it must fit. That is exact for nested sets, and lenient for ones that overlap.
- **Pools, not free pages.** An itinerary or a dry run needs the room of a host as it will be once it is empty. So agents report each pool less what is in use beyond their guests' bookings, which is OVS-DPDK's as a rule.

## What it cannot tell

Where an unbound guest's pages lie. The check takes them to be in nobody's way, so a bound guest can still fail in Prepare, and is then tried elsewhere. Reading `numa_maps` would tell, at the cost of walking every guest's page tables in each scan.
