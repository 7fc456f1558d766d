# A host that lies

## The problem

A tester edited one host's record to an epoch of 2^64-2. The controller starts each attempt above its destination's highest epoch, so one move later an
honest host remembered 2^64-1, and every move to it wrapped to 0 and was refused. Cleaning the liar and restarting the controller did not help.

That rule was itself [a fix](separate-machines.md), for VMs booted by a slow clock. So the new rule had to tell a lie from a wrong clock.

## Epochs

These were reasoned through, and only the last was built.

| option | why not, or why |
| --- | --- |
| Refuse epochs an hour or a day ahead of the controller's clock | A host whose clock is a year ahead is honest, and its VMs could not move. |
| A fixed ceiling | The liar claims the ceiling. One move later an honest host is above it, and is no longer believed. |
| Agents forget epochs after a while, and the controller never jumps | It weakens the guard against replayed commands, and agents of the last release never forget. |
| **A ceiling that rises with the clock: now, plus 2^44 ms** | Linux's clock ends in 2262, which is below 2^44 ms, so no wrong clock reaches it. It rises by one a millisecond and a move takes longer, so a host that was pushed up to it stays below. |

The controller ignores a remembered epoch above the ceiling. A source's own copy can still carry any epoch, so a destination refuses one that is a further
2^44 above. An agent forgets what is above the ceiling when it starts, which is the way out for a host that is poisoned already. A VM that already has such an
epoch must be stopped and started: lowering it in place would put an old held copy above the live one.

## The rest of the report

We then read every field for what it could do to another host. Each row has a test that failed before the change.

| field | what a lie did | now |
| --- | --- | --- |
| `stamp.term` | From the code: at 2^64-1 every later leader has the same term. Seen: one that kept rising ended every term, and for 30 s the controller never gave an answer that showed the liar as unreachable. | The same ceiling. A host that ended the last term cannot end this one. |
| `migrations` | A third host's view passed for the destination's, so it could complete a move, or have a held copy resumed. | A view must come from a party, and agree on the VM, the epoch and the hosts. |
| an invented migration | It barred a VM for a minute, raised its epoch, or kept a host from being `drained`. | It teaches the planner nothing unless this controller ordered it, or both parties list it. |
| `vms` | A false successor had a held copy discarded. A dead copy with a high epoch made a running VM `failed`. | See [security](../docs/security.md#a-host-that-lies). |
| `memory_mib`, `capacity_mib` | Sums overflowed in the planner. | At most 2^32 MiB. |
| names that come and go | Each stayed on the roll, so the store grew without end. | 1,024 for a host. |
| texts | Any length and any escape code reached terminals and logs. | Cut and blanked. |

`boot`, `clock_us`, `busy` and `stream_port` bear only on the host itself. `saves` can make the store look old, once for each leader; we found no way to tell that
from the truth, since a single witness is all that an honest save may have.

Texts are cut rather than refused because honest agents pass on the words of guests and peers. Refusing them would let a guest make its host unreachable.

## Prices

- A new controller learns nothing from a move that only one party lists. So a VM that was lost with its host during a takeover may not count towards a rollout's failures.
- One refusal at the handshake still rules out all hosts with the same features, until the next `host drain`. A liar can use that against hosts of another release.

## Wrong guesses

Our first fix left two holes, which a second reading found. A liar could add an invented `lost` move to its dead copy, and so still have a running VM called `failed`.
And a destination could blame the guest for writing too fast, which barred the VM from every host for a minute.

The first tester had tried the highest term and found that it "held". It does keep working. But the terms stop rising, and only the deadline is left to fence a deposed leader.

## The rate of reports

Vetting bounded the size of a report, and we took that for a bound on the store. An audit (A6) sent reports that were each within the bounds, without a break:
1,000 invented outcomes in each. Commands hung behind the queue of writes, the controller grew to 2 GiB in a minute, and etcd ran out of space.

| option | why not, or why |
| --- | --- |
| Store only the outcomes of moves that were ordered, or that both parties list | After a takeover, a move whose other host is dead is neither, and its outcome has to stay [final](final-answers.md). It also leaves the roll open to the same flood. |
| Stop reading a host while its changes are unsaved | It bounds the queue, but not the rate: etcd fills as fast as it can write. And a slow disk would make honest hosts unreachable. |
| Charge each report for the writes made while it is handled | A new controller fixes all outcomes at the last host's first report, so an honest host would pay for the liar's. |
| **A token bucket for each host, in bytes, charged for what it says** | 32 KB a second and a burst of 1 MiB, which bounds the queue too. A host in debt is unreachable, which is a state that everything else handles already. |

The bucket does not see reports that change nothing, and a stream of those kept one of the controller's two threads busy. So the task that reads a host also has a
limit on its CPU time. We count CPU time and not wall time, because in a big fleet honest hosts wait for the planner's lock. On the way we found that the search
for the end of a line began again at each frame, which is quadratic in a line of 64 MiB.

With the audit's liar and etcd, commands now take 50 to 60 ms where they hung for over 20 s, and after 30 s the controller has 37 MiB and the store 2 MiB (one run).
