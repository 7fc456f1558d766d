# Cold memory first, without asking the guest anything twice

## The problem

The baseline sent memory in address order and then repeated. On `hot` it sent 12.6 to 13.0 GB for 8.6 GB of memory, in six or seven
rounds: the hot quarter went early, and was all stale by the end of the first pass.

## Options

| option | against |
| --- | --- |
| Watch the guest before sending. | The link idles, and the drain's clock is running. |
| Count writes for each page over repeated scans. | Each scan that protects pages again costs the guest 1.2 to 2 us for every page that it then writes. |
| **Survey without protecting, while sending.** | The first few megabytes go blind. |

A scan that protects nothing is free for the guest. What it shows is cumulative: the pages written since tracking began. That saturates
for single pages, but the count in a 2 MiB chunk tells hot from cold within milliseconds. The first survey comes after 16 MiB, the gaps
double up to a thirty-second of memory, and each one sorts the chunks that are left. Tying surveys to bytes sent, and not to time, makes
their cost the same share at any size, and nothing for a migration that is waiting its turn.

A chunk is protected again just before it is sent. With `hot`'s 2 GiB rewritten at 2 GB/s, a pass over them takes 0.7 s; protecting them
all at its start would leave 47% stale by calculation, and protecting each as it goes leaves 26%.

`hot` then sent 9.5 to 9.7 GB, and 9.1 to 9.2 with the [earlier switchover](switchover.md).

## Allocating ahead

The destination first allocated the whole guest at once, on four threads. We had guessed that sooner was simply better. The link ran at
1.3 to 2.2 GB/s for the first 300 ms, about the time that zeroing 8 GiB takes, and on a drain every waiting migration did the same.
Allocation now keeps 64 MiB ahead and gains two pages for each that arrives. The cost is that a full tmpfs is found later.
