# Starting, finding and ending VMMs from an agent that may die at any instant

## No VMM without a record

An agent that dies between starting a process and writing down its pid leaves a VMM that nobody knows.

| option | |
| --- | --- |
| Search `/proc` at every start | Slow with 400 agents on a machine, and a guess. |
| The VMM writes its own pid | QEMU would need help, and a successor could look before it has. |
| The child waits on a pipe until its identity is written (**chosen**) | If the agent dies first, the pipe closes and the child exits. It costs one line of shell, and no `unsafe`. |

The identity is the pid, the start time and the kernel's boot id, checked after opening a pidfd, so a reused pid matches nothing. `/proc` is searched in
one case only: a RAM file with no live process on record. If something maps it, the agent refuses to start rather than report an empty host.
A test kills one agent or the other in each of 60 moves, 0 to 29 ms after the first command; each time exactly one copy is left, and no stray file.

## Attaching to a VMM that cannot answer

The plan was for a restarted agent to ask for the userfaultfd again. But the VMM may be frozen, or waiting for a page that only an attached agent can
serve, and treating it as dead would kill a good VM. So after 200 ms the agent takes the descriptor with `pidfd_getfd`. For QEMU that is the only way.

## Ending one

Measured with 4 GiB in small pages, three times, on a busy machine:

| wait until | takes |
| --- | --- |
| Every thread is exiting, so the guest can never run again (**chosen**) | 0.3, 0.4, 2.4 ms |
| The process has gone | 150-169 ms |
| And its RAM file is deleted | another 368-519 ms |

The last two happen on another thread, after the report has changed. A request that needs that very space waits for it instead of being refused.

## Epochs start at the time of boot

A host must refuse stale attempts after the VM has left, so it remembers the VM's epoch. Had epochs started at 0, a new VM with an old name would look
stale to every host that its namesake had visited. An identity in the VM's description would have done too, but the controller could then not tell which
of two namesakes is the newer. So the first epoch is the time in milliseconds. Clocks matter only if they differ by more than the earlier VM's age.
