# Two thousand chaos runs, three times

`decant-lab chaos` drains a small random fleet under random faults, many of them aimed at one step of the handover. The bar is 2,000 runs on
fresh seeds with no violation and no hang. It took three tries, all on a heavily loaded machine.

| seed | runs | faults | moves | result |
| --- | --- | --- | --- | --- |
| 20270104 | 2,000 | 4,709 | 7,641 | One violation, which was the checker's. |
| 412023 | 250, then stopped | 591 | 916 | No violation, but two runs spoilt by the lab. |
| 412026, at `6336a21` | 2,000 | 4,858 | 7,505 | No violation, no hang. 1,042 VMs were lost, each with a host or process that it depended on. |

**The violation.** A destination was crashed as it loaded the device state. The lab noted the crash, the guest reported its state loaded 0.17 ms later,
and it died 4 ms after that. The source had committed by then, and rightly held its copy. The checker saw a crash *before* the load, which is no
excuse. It now allows for a crash that is still landing; a second reader [checked that](independent-check.md).

**The spoilt runs.** Two frozen agents died of `SIGHUP` in the same instant. The shell that had started the lab had exited, and the kernel hangs up
on an orphaned process group that has a stopped member. Each daemon now has a group of its own.

## With the faults of promise 8

Chaos now also draws `no-connect`, `drop-large`, faults on the urgent and control connections, a connection that stays cut for good, and pairs in which something
breaks while no new connection can be made. So a seed no longer draws the runs that it drew above.

| engine | seed | runs | result |
| --- | --- | --- | --- |
| The first release's | 7002 | 100 | No violation. |
| The same | 7003 | 150 | Five runs failed. Four lost a VM when one connection broke and could not be dialled again. One hung, with its urgent connection cut. |
| `f16575d`, which goes on with whichever connections work | 180430 | 500 | No violation, no hang. It was interrupted after about 300 runs, and resumed from the first that had not ended. |

Only one run in 50 catches the old engine, so the 40 runs of `make test` would often miss these bugs. The `fault-*.toml` files and the engine's own tests aim at them directly.

## What chaos found earlier

- The controller took its own cancelling of an orphaned attempt for an operator's, and parked the VM for 60 s.
- A tmpfs that filled just after the commit killed the VM. The destination now waits for room, up to the grace.

It did not find the stalled link that [400 hosts](four-hundred-agents.md) did, nor the faults that need a fleet with a past, which the
[independent check](independent-check.md) did. Its runs are short, and each begins afresh.
