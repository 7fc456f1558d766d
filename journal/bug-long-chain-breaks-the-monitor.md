# R7-LM2. A dry run broke the monitor of a domain with 25 snapshots

**Found by** an outside test of limits. After a dry run or the doctor, libvirt failed every call on that QEMU, and a restart of libvirtd killed the guest.

**Cause.** The reply to `query-block` nests one level for each backing image. libvirt 11.3 parses 31 levels, and closes the monitor for good at a deeper reply.

**Fix.** `Connection::qmp` counts the chain in the XML before any query that nests, so no caller can forget to. The survey and the set-up refuse such a domain with the same words.

The limit is 20 images and filters on the lowest one. 24 plain images did move, but a bitmap or a LUKS header at the bottom takes three more levels, and one is left for a snapshot between the check and the query.
It holds from libvirt 10.8, which took up json-c, until 12.8, the first that we have seen to set a limit of its own. Others get 100.

To ask only flat queries would not have saved the move: under `virsh migrate`, too, the destination's libvirt fails on such a chain.

**Cost.** Chains of 21 to 24 are refused under those libvirts. Each `query-block` reads the XML first, which is never in a pause that succeeds.

**Test.** `disks/long-chain.sh`.
