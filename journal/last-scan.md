# The last scan: inside the pause, or after it

## The problem

Once the guest is paused, one more scan of its page tables says which staged pages are still good. That scan takes time in proportion
to memory. The guests that matter most have 256 GB, and we have no machine that holds two of them.

## Options

- **Inside the pause** (`b56eeb1`). The source commits only when every verdict is placed. The guest wakes knowing what is missing.
- **Streamed** (`7f93480`). The guest resumes first. If it touches a page that has no verdict yet, that page is fetched like a missing one.

The two commits differ in nothing else. `quiet.toml` at each size, three alternating runs, on 20 cores of a machine whose other 12 were
busy, which is the likely cause of the scatter:

| guest | pause, ms: inside | streamed | remote faults: inside | streamed |
| --- | --- | --- | --- | --- |
| 1 GiB | 1.9, 1.7, 1.5 | 1.8, 2.1, 2.7 | 2, 2, 2 | 4, 0, 1 |
| 8 GiB | 4.7, 25.9, 13.4 | 1.5, 2.2, 8.4 | 9, 4, 4 | 10, 11, 10 |
| 32 GiB | 13.0, 14.4, 12.6 | 11.2, 7.0, 2.7 | 0, 1, 1 | 3, 3, 3 |
| 256 GiB, 97% holes | 75.4, 98.1, 85.5 | 2.7, 5.7, 2.6 | 8, 27, 55 | 322, 380, 677 |

## Why streamed

The best run at each size puts the scan at about 0.3 ms a GiB, with 16 threads. So **at 256 GB a scan inside the pause costs 75 ms or
more**, where the bar is 10. The empty guest stands in well for a full one, because tracking gives holes page tables too, and the line
through the smaller, full guests (1.5, 4.7 and 12.6 ms) leads to about 90. Streamed, the pause does not follow the size.

## What it costs

The scan's time moves into postcopy, where the VM depends on two hosts. At 256 GiB postcopy lasted 0.10, 0.14 and 0.86 s, against 0.02,
0.15 and 0.17 s. Lost work was 0.02, 0.08 and 0.85 s, against 0.08, 0.23 and 0.27 s. We did not find out why that one run was so slow.
At 1 GiB the loser is slightly ahead, by too little to keep both.

## A wrong guess

We took "streamed" to mean that the pause was free of the scan. But `7f93480` started it as the guest paused, and its threads competed
with the handover's: see the runs of 7 to 11 ms above. Since `8ee0d39` it starts when the guest runs. The median pause is now 2.5 to 3.0 ms
at every size from 1 to 256 GiB, with a worst of 6.9 in 18 runs ([growth.md](growth.md)). Postcopy grew in exchange: at 32 GiB
its median went from 3 to 27 ms, though not in alternating runs.
