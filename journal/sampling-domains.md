# Sampling domains

## The problem

The agent sampled only its own VMs, through their RAM files. A domain has none at its first move, so the planner took every domain for full and idle. It could not keep a hot domain off a slow path,
and [starting ahead](starting-ahead.md) would have counted twice the bytes that a half-empty domain has to send.

## The options

None of the losers was built.

| question | option | |
| --- | --- | --- |
| Who samples? | QEMU's `calc-dirty-rate` | It gives no size, and takes a job of libvirt's for each call. |
| | **The agent, as for its own VMs** | One estimator for both. |
| How is a page read? | `process_vm_readv`, as in a move | It pins the page, so KSM's sharing ends. It also fills holes and swaps pages in, which on hugetlbfs takes a huge page from the pool. |
| | **`/proc/PID/mem`, if `pagemap` shows the page present** | Two calls a page. An absent page counts as zero, and a swapped one as idle data. |
| Where is RAM? | Ask the monitor, as a move does | Exact, but it can wait for a job, and before QEMU 8 it needs a search of the heap. |
| | **The largest writable mappings, up to the domain's size** | It could take a large video memory for a small DIMM. That only bends an estimate. |

Forty guests of 4 GiB or more would be 41,000 reads a second. A host now reads at most 8,192 in the mean: it takes two readings half a second apart, and then rests, for 4.5 s with forty.
Stretching the interval would have been simpler, but a page that is written many times counts once in each, so a full host's hot guests would have looked ten times cooler.

## What it does not do

A domain that is leaving keeps its last estimate, since write-protection marks holes in a way that `pagemap` shows as swapped. A page of a shared file that QEMU has not mapped counts as zero.
Domains that only QEMU's stream can carry are not sampled, since the host's policy may forbid reading them.

Its gain by itself was not timed. On equal links, as in `bench drain`, there is no better placement to find.
