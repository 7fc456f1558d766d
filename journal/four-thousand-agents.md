# Four thousand real agents

## The question

[A zone of 4,000 hosts](one-leader.md) holds with stand-ins for agents, which move no memory and whose "power loss" is a flag. One machine of 32 cores holds only
[about 400 real agents](four-hundred-agents.md), and nothing has run on [separate machines](separate-machines.md) since the handover and the controller's core were rewritten.

**Does the zone hold with thousands of real agents and real moves, when machines lose power or are cut off at the peak?**

Sixty hosts on one machine gave the size. With five tiny guests, a host costs 0.016 cores at rest, 50 threads and 45 MiB. So 4,000 need 64 cores before anything moves, and 200,000 threads.
Twenty machines of 8 cores leave as much again for the moves and for slower processors. Three more run the controllers and etcd, and one records.

A second question needs only thirteen small machines: **does the rewritten handover keep its promises for busy guests, when kernels and clocks are really separate?**
