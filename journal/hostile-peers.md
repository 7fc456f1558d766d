# Hostile peers: what attacking our own ports found

## The problem

Mutual TLS and tickets were there from the first commit, but only the certificates had been tested, in memory. We wrote callers that differ from the true
source in one thing each, and let them loose on real engines while the guest is paused with a page missing. One test shows that the same words from the
true source do end the migration, so the others can fail.

No impostor got a page or changed anything. The faults were elsewhere; we saw each by reading, and the first two then failed as tests.

| fault | who could | remedy |
| --- | --- | --- |
| A refusal quotes the caller's features. 8,000 quotation marks made it too long for its frame, and the assertion in `seal` ended the agent. | a ticket's holder | A peer's words are cut to 500 printable characters. |
| A destination's refusal reached logs and terminals with its control characters. | a destination | The same, as they are decoded, so no later use can forget. |
| One forbidden request made an API connection permanent, so a host could use up the descriptors of any agent, or the controller. | any host | A host's connection never leaves the lobby. |
| The lobby pushed out its oldest caller, so loiterers who came straight back could push out a source in mid-handshake. | anyone | The address with the most callers loses its oldest. |

## Options for the lobby

- **Only a deadline.** With no bound, 2,100 loiterers on each port of an agent that has 2,048 descriptors made the migration fail.
- **A cap for each address.** One source rightly opens 18 connections for each of a dozen migrations at once, so any safe cap is near the whole lobby.
- **Push out the oldest of the busiest address.** Chosen: nothing to tune, and it costs nothing until the lobby is full. The whole test takes about 2 s.

We did not measure how fast a crowd must return to beat the old rule. A crowd with hundreds of addresses still beats the new one. (It took only 64: see [floods](floods.md).)

## A wrong guess

We took "no test panicked" to mean "no engine panicked". An agent aborts on a panic, but in a test only that thread ends, and a connection's thread is not
missed. The engine's tests now abort as an agent does.
