# One move, two carriers

## The problem

A domain that the engine refused went by libvirt's peer-to-peer migration. There libvirt decides which copy runs, so the agents watched it from outside, with a second
handover of their own and branches for it in the controller. Only the engine's handover was in the model check and the simulator, and most bugs that ran two copies,
lost a definition or froze a guest were in the other ([L1](bug-l1-fallback-runs-two-copies.md), [L2](bug-l2-fallback-leaves-autostart.md),
[L32](bug-l32-fallback-to-a-dead-agent.md), [H18](bug-h18-stop-in-libvirts-precopy.md)).

## The decision

Each agent makes libvirt's calls on its own host, as `virsh migrate` without `--p2p` does for both. Between Perform and Finish libvirt resumes neither copy, and our commit falls there.

| step | the engine | QEMU's stream |
| --- | --- | --- |
| source, at the start | Begin | Begin |
| destination | Prepare | Prepare. Its cookie and port go back as an `Invitation`. |
| memory | The engine's rounds, and then a pause | Perform, in which QEMU pauses when it likes |
| the state that is handed over | QEMU's devices | Perform's cookie |
| commit | the same | the same |
| destination | Finish, paused; the check of its disks; resume; define | the same |
| source | Confirm; undefine | the same |

`Carrier` in `core` is the whole difference for the handover. The model check, the simulator and the model of libvirt's calls run both.
So does [a table of tests](../crates/lab/tests/lab/kills/mod.rs) that kills each real process at each of libvirt's calls.

Since QEMU pauses by itself, the source records that it may be paused before Perform, and the guard covers the whole stream. To resume, it first aborts libvirt's job, because Perform outlives its caller.

## What it costs

- The stream no longer survives an agent: the guest stays, and the copying is repeated. Before, it went on, to a host where nobody could resume it.
- The pause has one more round trip between the agents, and their syncs.
- Finish opens the images for writing. A destination that gave the guest back after that used to kill its QEMU, lest a write come after an operator had resumed the source, and so left persistent bitmaps marked as in use.
  But it holds the commit then, and was about to run the guest, so a clean exit risks nothing more. It now sends SIGTERM first if the cause is libvirtd's death. A QEMU that has a wrong file open is still killed.

## Left out

QEMU's postcopy would need the commit before Perform returns. A tunnel through the agents' TLS would spare QEMU its certificates, and needs only another address in the `Invitation`.
