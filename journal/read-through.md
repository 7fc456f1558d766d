# Reading the tree as a newcomer

Everything but `engine` and `protocol`, and the lab's guests, benchmark and inquest, was read from top to bottom, following one drain from
the command to "drained". Gaps that we already knew of were closed first. Those in fencing and hooks are in [fencing](fencing.md).

## A VM that died with its host

It was listed as `failed` only in the memory of the controller that saw the host reboot.

| option | what still vanishes |
| --- | --- |
| Store what a controller saw die | A VM whose host dies while no controller watches. |
| Store each host's copies | A VM that moves, and whose new host dies, while no controller watches. It also takes four writes a move. |
| **Store a roll of the VMs that were booted and not stopped** | Chosen. One write a move, and it is read only for a VM of which no host reports a copy. |

The price: a VM whose host was removed, or whose held copy was discarded, now keeps its name until `vm stop`. The lab's checker used to
excuse a lost VM that was not listed after a crash. It no longer does, and 300 chaos runs that lost 140 VMs were clean.
A rollout of 150 hosts and 1,800 VMs on etcd took the controllers 0.24 cores, and a takeover 4.5 s (one run, on a crowded machine).

Our first roll had three faults, all found by reading and none by a test. It kept each VM's settings, so one VM with 2 MB of them would have
made etcd refuse every leader's write. It read the whole store in one request with a limit of a second, which had been ample for hosts alone.
And a `vm stop` that was refused struck the VM off all the same.

## Other wrong answers that reading found

- `decant certs` made a new key over the authority's old one if only `ca.pem` was missing. The key is the one file that has no copy.
- `vm migrate` ended with "the VM did not move" even when the move was in doubt.
- A host whose hook had been started by a dead controller was shown as "patched". Nobody knows that yet.
- The check for an old store was skipped for a host that missed the leader's first call.

## Three that the inquest found meanwhile

The short inquest in `make test` failed once. Running it 24 times with its logs kept gave three more failures, each with a cause of its own.
The first had left no logs; its words were those of the last two.

- A source whose records were put back, after its VM had left, accepted a `cancel` of that completed move.
- A destination that had loaded the state was not told that the VM had stayed, if the source's agent died before saying so. It held the room, unlisted, until its patience ran out.
- A held copy whose move had no record was never discarded, though its successor had taken the commit and died. The list showed only the dead copy.

Each has a test of its own now. After the fixes, 48 such runs of 48 were clean.

## What misled

| it was | now |
| --- | --- |
| A drain was spread over `requests.rs` and `views.rs`, and the test for "drained", on which a reboot rests, sat under "what operators are shown". | `state/drain.rs` |
| `orders.rs` both gave orders and judged held copies. | `state/repairs.rs` |
| `fleet::fleet::Fleet`; a `Journal` that was not this one; a `Trust` that had nothing to do with certificates; a `Store` in the agent that was not the store. | `state::Fleet`, `Changes`, `Standard`, `Files` |
| The engine pruned its history without knowing which held copies had been released, so it kept them all. | The agent says which moves it needs. |
| Two kinds of mutex, three ways to make a `Problem`, and a VM's spec spelt out in eight tests and models. | One of each. |

A search for unused public items, features and dependencies found two constants that were public for nobody, and no more.

## The engine

`engine` and `protocol` were read apart, following one page from the source's memory to the guest's first read.

| it was | now |
| --- | --- |
| `net/transport.rs` waited for sockets, drove TLS and buffered both directions. | `socket`, `tls`, `records`, `reader`, `parcel` |
| `source/session.rs` dialled, pinged, listened, and also answered fetches. | `source/urgent.rs` answers. |
| Three buffers each had their own way of never shrinking. | `protocol/buffer.rs` |
| `lib.rs` held the engine and the guest. | `guest.rs` |

`source/outbox.rs` is still over 400 lines. It is one state under one lock, seen by three callers, and splitting it would hide that.

## A reading test, 5 January 2027

A reader who knows QEMU and TCP, and had seen neither the code nor its documents, searched `crates/` with `git grep` for QEMU's terms.
The searches were made in one batch, and their output was cut down to module docs, functions and structs.

| where | searches | led there |
| --- | --- | --- |
| dirty pages are scanned | `dirty log`, `dirty bitmap` | the first: `source/dirty_log.rs` |
| downtime is measured | `downtime`, then the same in `core` and `engine`, uncut | the second: `core/src/source/machine.rs`. The first led to the fleet's estimate. |
| the switchover is decided | `switchover` | the first: `source/policy` |
| the link is paced | `rate limit`, `max bandwidth`; `pacing` | the second: `link/pacer.rs`. The first led to the log's rate limit. |
| a page fault is served | `userfault`; `page fault`, `page request`; `fault` | **only the third:** `serve_faults` in `destination/arrival.rs`, whose doc broke its line between "page" and "faults" |

The reader then explained twenty comments, drawn at random, from the comment and the four lines after it, and checked each against the code.
**19 were right, none wrong, and of one the reader could not say:** "The regions of the copy's RAM, unless that is the file". None was found false.
Three of the 19 took a guess: "paths that seem as good", "Addresses in the thread's stack", and "once it is not queued".
Nearby, a comment on sorting floats had drifted from its code, and `TARGET_WASTE` seemed false until the reader had worked out why 0.7 halves a round.

All of these were reworded, and the three places that the first search missed now have the words that were searched for.

### A second reader

Another such reader repeated the test on the mended code. The searches were again made in one batch, and only the first 10 to 25 lines of each were read.

| where | searches | led there |
| --- | --- | --- |
| dirty pages are scanned | `bitmap_sync`, `dirty log`, `dirty bitmap` | the first: `source/dirty_log.rs` |
| downtime is measured | `downtime`, then the same in `core` and `engine`, uncut | the second: `core/src/source/machine.rs`. The first has 140 lines, and began with the agent and the API. |
| the switchover is decided | `switchover`; functions named `switch` or `converge` | the second: `check_convergence` in `source/precopy.rs`, which asks `source/policy`. The first said only that "precopy's policy" decides. |
| the link is paced | `rate limit`, `max bandwidth`, `pacing`; items named `pace` | the first: `link/controller.rs`, which sets the rate. The second: `link/pacer.rs`. |
| a page fault is served | `userfault`, `uffd` | the first: `serve_faults` in `destination/arrival.rs` |

Of twenty fresh comments, each seen with its item's first line, **18 were explained rightly, none wrongly, and of two the reader could not say:**
"Nobody would resolve a copy that was held after a timeout" (which timeout?) and "A group with every default" (of what?). None was found false.
One of the 18 was understood only from its field's name: "Checks that the guest failed" reads as a verb, and is a count. All three were reworded.
The draw was easy: about half were one line on a plain type, field or method, and none came from inside a function.

## Left as it is

- The clients for one server and for several each have a two-line `get` and `post`. Sharing them takes a trait that is longer.
- "Fence" has two meanings, both in published formats. [ARCHITECTURE.md](../ARCHITECTURE.md#qemus-words-and-ours) gives both.
