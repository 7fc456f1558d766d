# The report for the morning

## The problem

In an operator's trial, a finished rollout was one line. A host forgets its moves when it reboots, which in a rollout it does at once, and the store kept the last 1,000 that no host listed. A zone's night has 177,000.

## Where the moves are kept

| option | writes for each move | why not |
| --- | --- | --- |
| A file on the leader | none in the store | It does not survive a change of leader. |
| A list in the source's record, or the VM's | 1 more, which grows | A host's record decides when it may be rebooted, and each change to it delays that. A VM's goes when the VM does. |
| Records of their own | 2 more | It needs a second proof that each move is written once, whichever leader dies. |
| **The stored events of ends,** with times and downtime added | none more | Chosen. |

Only the last was built. [Those events](events-from-outcomes.md) were written exactly once already, and deleted soon after. They now stay.

- **The bound is in bytes,** 4 MiB and 1 KiB for each VM, since a failure's message can make a record ten times as long. Each record names the one before it, so the oldest tells what was dropped, with no write of its own.
- **A new rollout deletes nothing at its start.** 177,000 deletions are 1,770 transactions in etcd, and its first cordons would wait behind them. Each new end pushes out two old ones.
- **They are in shared chunks of 512,** so a report clones 350 pointers under the fleet's lock, and does the rest outside it.
- **A reader of events still catches up on only 1,000 and one for each host,** since that is done under the lock.
- **A report waits for the ends that are not stored yet.** They are found by a poll, up to a second late, and `host drain a && decant report` must not lack the last.

| run | moves made | in the report | cost |
| --- | --- | --- | --- |
| The simulated zone, seed 31: 4,000 hosts, a leader killed | 177,167 | 177,167 | 4 ms of CPU under the lock, for the hosts; 15 ms outside it, for the totals |
| `decant-lab scale --hosts 1000 --speed 8 --whole`: etcd, two leaders killed | 44,019 completed | 44,019 | `report` 0.60 s, `--csv moves` 0.36 s, `--summary` 0.08 s |
| The same with `--hosts 4000 --vms 12 --speed 4 --seed 41` | 53,466 completed | 53,466 | 0.68 s, 0.41 s, 0.11 s |

Each is one run, on a machine with a load of 50 to 75. No real controller was run through a whole night of 160,000 VMs. The simulator stores no ends by itself, and was patched to for that run.

## Names

The usual guard for CSV puts an apostrophe before a cell that starts like a formula. A spreadsheet that splits at semicolons makes a cell of what follows one, so that is guarded too. No spreadsheet was run.
The controller already refused names with control characters, but not those that reverse the text after them, which would swap a row's two hosts on a terminal.

## The page

- The timeline first had one scale. Beside a patch of 15 minutes the whole drain took a seventh of the width, so the moves got their own.
- The lists were first fetched with the overview. Since a report may wait a second, and the page rests four times as long as it has worked, they got their own loop.
