# One ledger for a domain's moves

**Problem.** What a host had to remember of a move across a power cut stood in 21 kinds of file, in two crates. A state was a file's name, so a move had several at once, and each sweep guessed at the others' by looking for theirs.
Twelve source files renamed and seventeen synced, each in its own way. No model saw any of it. [SS7](bug-ss7-variables-left-behind.md) and SS13 were both one sweep that had removed a record which another still needed.

**Now.** One file for each domain ([the format](../docs/ledger.md)), one enum of its changes, one function that writes it, and one function with no I/O that says what is left to do: `machine/recovery/`.
That runs after every move, on every word from the other host, and at every scan. So a boot takes the path that each move has taken.

## How it is written

Milliseconds for one change of 900 bytes: 300 of each in turn, on ext4 on a virtual disk, at a load of 98 on 32 cores.

| | median | 99% | syncs | needs room | |
| --- | --- | --- | --- | --- | --- |
| A rename, as before | 1.1 | 8.8 | 1 | Seldom | It carries one bit. |
| A draft, and a rename | 4.0 | 17.7 | 2 | Yes | The plan's. It would have added a sync to the pause, and failed on a full disk. |
| **A line over spaces** | 1.1 | 9.9 | 1 | No | |
| The same, not synced | 0.04 | 0.25 | 0 | No | |
| An attribute on tmpfs | 0.03 | 0.20 | 0 | No | |

I had expected the line to beat the rename, since it commits no journal. It does not here.

- **Two slots, in turn,** were the first design. Two unsynced writes can tear both.
- **redb** has one writer for the host, so one guest's pause would wait for another's sync. A frozen agent would also keep its guard out.
- **Each line has the whole ledger,** and not the entry. A later release can then rename an entry, and `tail` shows the state.

Syncs of records in the pause, by reading both versions:

| | before | now |
| --- | --- | --- |
| Shared files only: source, destination | 0, 0 | 0, 0 |
| A copied disk | 1, 1 | 1, 1 |
| The source, if libvirt has written the definition again for a copied disk | 3 more | 1 more |
| UEFI variables or a TPM: destination | 2 | 1 |
| The same, where it had a definition already | 4 | 2 |

It costs two syncs before Prepare, where a destination with only shared files had none, and one or two as a source concludes. Neither was timed by itself.

## What changed besides

These were found by reading. None was reproduced on a host.

- **A file's later name is in the ledger before it is renamed.** Before, a crash between the rename and its record lost the file: nothing put it back, and `decant doctor` advised removing it.
- **A word is recorded, and then acted on.** Before, a thread tried for two minutes, and the other host had to say it again.
- **A damaged record is an error.** Before, it named no file, and the start blocker came down.
- **The lock is a domain's.** Before, each move's end swept the whole host under one lock, which storage that hung could hold.
- **A guest that was to stay, and whose QEMU died just then, gets its files back.** Before, its record of the move was dropped, and they stayed aside.

## The model

`machine/recovery/model.rs` visits every state of one host, for 16 kinds of move: 11,578 states in half a second. It has up to two power cuts, which may undo any unsynced entry or blocker, a file system that comes back late, and a pass that dies between a step and its entry.
From each state the host must come to rest with an empty ledger. A second test takes the sync from each entry of the pause in turn, and each loss breaks a promise.

It is not the simulator of [the two machines](one-ledger-one-machine.md). Its moves are a dozen lines each, in the order of their writes, and nothing holds that order to the runners' but the regression cases.
It has no caller of the proxy, no operator who removes a blocker, and no second move of the same domain.

- At first its operator never discarded a source whose guest had not run. The second test showed that: the entry for unwritten variables seemed to need no sync.
- libvirt undefines only while the blocker is down. With a crash at that moment, the old order let a guest start on its stale disk, so the disks are now renamed first.
  That left a moment open for a guest's own variables and TPM, which [a stand-in for the blocker](bug-f5-start-on-a-stale-disk.md) has since closed.

## What stayed outside

| | why |
| --- | --- |
| The attribute on the RAM file | The plan moved it too, as unsynced entries. The table shows no cost on a healthy disk. But a pause with shared disks would then wait for a `/var` that hangs. The guard of 4f8810de writes it during an upgrade, and the engine's step is beside it, with the same life. |
| `decant-owners`, `decant-kept-owners`, `decant-forced-*` | They are in `/run`, and must go with the boot. The proxy of 4f8810de writes the last. |
| `decant-definitions`, `decant-proven-*`, the links in `decant/files` | libvirt and QEMU read the first two. The links outlive every move. |
| `agent/domains/former_moves.rs` | It reads release 0.1's records in `state_dir`, which are of moves and not of domains, and writes nothing. |

## The migration

It runs after the agent has killed the last one's guards, and before it recovers any move. The proxy of 4f8810de writes none of these files.
My first version had no marker. A crash among the removals would then have left `decant-leaving/UUID.json` without `UUID.gone`, and the next start would have taken a guest that was handed over for one that was not.
It also left out `decant-unused-arrivals`. I had listed the releases' files by their constants, and that path was no constant then. An upgraded destination so forgot that a guest never ran, and its source stayed in doubt.
`proxy/both-hosts-reboot.py released=b` shows that.

Its tests are each state of those files, as 39a7c91, f0f1ece6 and 4f8810de wrote them, and two whole hosts of 4f8810de that lose power in the pause: `libvirt/put-back-lacks-checkpoints.sh released`, with and without `aside`.
The plan had a directory from each row of the lab's table of kills. That was not done.

## libvirtd's status file

Eleven files searched it for substrings, and it ends with the domain's XML. So a tenant's `<metadata>` could pass for the seal. `decant_libvirt::Status` now parses only libvirtd's own part.
The domain's XML is still parsed in 57 places. Nearly each has another text, or the same at another moment, so one parse cannot serve them.

## Size

The aim was a crate of under 23,400 lines. It was missed: the ledger added about 1,400. Of those 490 are the model, 400 the migration with its tests, and 330 came from the agent.
