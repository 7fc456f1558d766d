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

## With faults of some connections, and silences of any length

Those 500 clean runs were of an engine with eight ways to lose a VM. Chaos could not draw them, and the checker [excused two](lab-checker.md#excuses-that-the-promises-do-not-make).

Longer silences alone would not have helped. An agent dialled a new session after 3 s, and with a grace of 4 s the checker excuses any silence of over 3 s. So one run
in five now has a grace of 8 s, one VM with a long postcopy, and network faults alone. We did not mix those faults with the rest: one that spares two
connections, and another that happens to reset both, add up to a true silence, and the checker would have to follow every connection to know it. The price is
that no run has a crash together with a fault of all connections but some.

Another run in five has a guest that must be throttled, which used to take `--throttled`. The test in `make test` grew from 40 runs to 50, so that as many as before have faults of every kind.

| engine | seed | runs | throttled VMs | result |
| --- | --- | --- | --- | --- |
| a9b7608 | 2102 | 100 | 22 | Two runs failed: a VM was lost as in A1, and a postcopy crawled for 31 s as in A5. |
| `b800098`, which closes a connection only once its replacement has delivered | 880417 | 150 | 32 | No violation, no hang. |
| The same, with `--network` | 553901 | 120 | 0 | No violation, no hang. |
| `f68e9ab`, with `--throttled` | 730155 | 30 | 26 | No violation, no hang. |

We expected more of the 20 network runs to fail. Slowing their links from 0.5 to 0.3 Gbit/s, in case faults came after the postcopy had ended, did not help: three of
these 100 runs failed before. So the fleet files remain the sure test of each known bug.

Those clean runs did not show that the engine was right. Run 31 of seed 1 passed once and then lost its VM, and did so again in 10 of 40 replays on a busy machine. Only its
urgent connection carries large packets, and a cut of 3.4 s stalls them all. Traces showed two causes. The destination closed the old urgent connection as soon as a
replacement greeted it. And the old control connection was trusted again for a pong whose ping had gone before its stuck batch, and became the only carrier.

Chaos slows a connection for 1 s at most. Files that slowed some for 45 s or more found two faults of `b800098` that it cannot draw. With every bulk stream at 1% of
the link, a postcopy crawls for as long as that lasts while the control and urgent connections idle, as at a9b7608. And with those two at 100 kbit/s, a guest
waited up to 13 s for a page beside a healthy stream. Neither lost a VM.

## What chaos found earlier

- The controller took its own cancelling of an orphaned attempt for an operator's, and parked the VM for 60 s.
- A tmpfs that filled just after the commit killed the VM. The destination now waits for room, up to the grace.

It did not find the stalled link that [400 hosts](four-hundred-agents.md) did, nor the faults that need a fleet with a past, which the
[independent check](independent-check.md) did. Its runs are short, and each begins afresh.
