# Saying only what is known

Runs on separate machines found three kinds of false word. None lost a page, and one lost a VM: a script read `failed`, and stopped a healthy guest.

## `unknown`

A VM had moved while no controller ran, and the next controller could not reach its new host. It was called `failed`. A caveat was added to the reason, but only in
`vm list`, and it named the first silent host, which had never had the VM.

| option | why not, or why |
| --- | --- |
| The same caveat in every view | Scripts and alerts read the state, not the reason. Our own checker had to search the text. |
| **A state of its own, decided in one place that all views use** | `failed` then means dead. |
| Also `unknown` for every VM of a silent host | It would page for each restart of an agent. Their last state stands, with a note. |

**Which hosts to name.** We first thought that the source's record settles it: it says "completed to b", so only b can have the VM. It does not. The last controller may
have moved the VM on from b, and died before its disk had the roll. So a move now waits until the VM's place is in the store, which it nearly always is. With that, one hop
is the most that can be missed. With no record of a move, every host that was never heard is named.

**The other way round.** A VM that died in postcopy had the caveat too, since its silent source still listed a copy. Its move is `lost`, so it is now plainly `failed`.

**`vm stop --if-failed`.** The controller decides under its lock, but a command can be late. It therefore sends agents the `release` that they already had, which discards
only a dead or held copy of one epoch. It has a route of its own: an older controller would ignore a query parameter, and kill the VM.

## Final outcomes

An outcome was worked out afresh at each request, from whatever the two hosts had last said. In 35 moves it changed between `lost` and `stayed` after the source died.

| option | why not, or why |
| --- | --- |
| Derive it so that it cannot change | A reboot erases a host's account. `lost` rests on having seen the source's account vanish, which a new controller has not. |
| Fix it in memory | A restart forgets it. |
| Have the agents keep it | They are the ones that reboot. |
| **Fix it in the store, and tell it only once it is there** | One more small write for each move. Drains and the planner do not wait for it; only answers about migrations do. |

Fixing the first outcome seen would have fixed some poor causes. A destination often reports first, and knows only that "the other host gave up". So while a source that answers
has not committed, the outcome waits for its account.

The false cause "its source was never told to start" was a guess by the controller, made because an agent called every cancel an operator's. Operators cancel at the source
and the controller at the destination, so the destination can say who it was, and the guess is gone.

The inquest now records each cause, and fails a run in which a final outcome or its cause changes, unless the store was lost in between. It no longer excuses any `failed`.
Against c4d8218, one run of 150 s with 107 faults showed 28 such changes. Three runs with the fix, 293 faults and 1,659 handovers in all, showed none.
We have not measured what the extra write costs a fleet of 400 hosts on etcd.

## Causes

| it said | why | now |
| --- | --- | --- |
| A drain is blocked, as "host `b` has a copy of it already" | The failed move's copy was still being cleared away. | The drain is not `blocked` until that is gone, and then gives the true reason. |
| "No space left on device" | The error may come from the agent, the engine or a VMM. | The agent looks at its directories after any internal error. The controller names the host in every refusal and cause. |
| No postcopy time | The source reported `completed` before the destination, which has that figure. | A watch waits for the destination, if it answers. |
| "this host has no migration" | The destination was still being prepared. | The move "has not begun yet", exit code 3. |
| A link to the manual of rustls | A killed peer sends no `close_notify`. | Our own words. |
