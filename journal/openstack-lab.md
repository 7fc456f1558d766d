# A real OpenStack in the lab

`virsh` shows that the proxy answers libvirt's calls. Only Nova can show what Nova makes of the answers. [docs/openstack-lab.md](../docs/openstack-lab.md) has the results.

## Choices

| question | chosen | instead of, and why |
| --- | --- | --- |
| How to install it | `mmdebstrap`, with the packages' scripts: 1.7 GB, 4 min 44 s on a busy machine | Unpacking, as for libvirt alone, makes no users and no database, and compiles no Python. |
| How hosts see it | In place of `/usr` | An overlay would mix in the machine's own Python packages. |
| How the guest reports | Over a second TCP connection | Nova gives the console's log `append="off"`, so it cannot hold one numbered record across moves. |
| Where OpenStack's own traffic goes | Over the rig's bridge | On the throttled link, slowing a move would also slow Nova's messages. |
| How long an agent stays dead | 8 s, which is 16 of Nova's polls | With a restart at once, Nova might never poll the proxy while the agent is away. |

## What it found

- **Nova's XML needed two more entries** in the engine's list: `<interface type='ethernet'>` and virtio video. Until it had both, the proxy left the move to libvirt, and said why.
- **A controller that only watched cancelled the first move that reached the engine,** 2 ms after the destination had begun. That is [the bug found by reading](proxy.md#two-bugs); this build did not have the fix yet.
- **After a migration ends in `error`, the server cannot be moved to that host again,** under either mover. Nova has not rolled back, so the port keeps its binding there,
  and the next request fails with "No valid host". We first reused such servers, and lost the postcopy rows of a run to it. Now each kill has a server of its own.
- **The source's agent counts no remote faults;** the destination does. The first run reported 0 for a postcopy of 2.5 s. The report now takes the controller's record, which has both.

## A tap that stayed down

In one run the guest was never heard from after its first move, though Nova and decant had both completed it. The guest was running, and writing its disk.
Its tap at the destination was promiscuous but down, and `ip link set up` brought the guest back.

libvirt makes the tap and raises it in Prepare, and decant never touches an interface's flags. Open vSwitch in user space, which was already waiting for a device of that name,
adds the promiscuous flag by reading the flags and writing them back. We take it that it read them before libvirt raised the tap, and wrote them after.
The machine's load was over 150. That was [reproduced later](bug-k43-tap-stayed-down.md), with no decant.

The lab at first raised such taps itself. The destination's agent now does.
