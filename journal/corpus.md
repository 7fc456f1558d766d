# A corpus of real memory

Every figure so far came from random pages, or from `entropy = 0.25`, which is random words and zeros. No guest holds either. To judge compression
we needed pages that real guests hold, in guests of any size, with every page still checked. [docs/corpus.md](../docs/corpus.md) says what we built.

## Is it representative?

An earlier prototype had dumped six such guests, and the targets for compression were set on those. The corpus was written anew, so it had to come out no
easier. Each cell is the corpus, then the prototype. Sizes are shares of the non-zero pages, from `guests/corpus/measure`, which needs `lz4`.

| dump | non-zero MiB | zstd 1 | LZ4, 64 KiB blocks |
| --- | --- | --- | --- |
| pgshop | 1380 / 1447 | 0.332 / 0.336 | 0.449 / 0.450 |
| redis | 1210 / 1216 | 0.354 / 0.345 | 0.488 / 0.475 |
| jvm | 1227 / 1224 | 0.230 / 0.230 | 0.377 / 0.380 |
| build | 1446 / 1184 | **0.208 / 0.221** | **0.315 / 0.325** |
| nginx | 826 / 792 | 0.813 / 0.793 | 0.843 / 0.825 |
| pgbench | 1403 / 1492 | 0.084 / 0.079 | 0.153 / 0.153 |

`build` is 6% easier under zstd and 3% under LZ4. It holds more, probably source text, since its search now runs to the end. The others are within about 1%, or harder.
Repeated builds of each dump were within 0.007 of each other, but for `pgbench`, whose recipe changed in between (below).

The orders are generated, and one shop's JSON fills three of the six. The guests are minutes old. A fleet with much encrypted or already compressed data
is nearer to `nginx` than to the others.

## Choices

**Whole guests, under emulation.** A core file of PostgreSQL would take seconds, but would lack the page cache, which is nearly nine tenths of that guest.
Emulation needs no KVM, and gives the same dump everywhere. What is slow under it, such as loading tables and unpacking source, is done first in a chroot.

**A set amount of work, not a set time.** The prototype stopped its guests by the clock, so a slow machine got emptier ones.

**A root for each dump.** One shared root would install the base system once, but then the lab could not build one dump without a JDK and Linux's source.
Side by side, the six took 3 min 6 s and 26 CPU-minutes on 32 busy cores, and 14 GB of scratch space at the peak. Alone, `nginx` took 76 s and `pgshop` 110 s.
Of that, about 40 s is installing packages. We have not timed it on a small machine.

**How many transactions.** PostgreSQL is slow under emulation, and every benchmark on a fresh machine waits for `pgshop`. The load on the machine differed between these runs.

| transactions | pgshop: in the guest, zstd 1 | pgbench: in the guest, zstd 1 |
| --- | --- | --- |
| 20,000 | 196 s, 0.330 | 185 s, 0.095 |
| **6,000** | 45 to 82 s, 0.332 to 0.334 | 55 to 89 s, 0.084 |

**Compressed on disk, unpacked for each run.** The cache takes 2.2 GB, where the non-zero pages would take 7.9 GB. The price is a few seconds and up to 1.5 GiB
for each dump in a run. In return no guest waits for a disk, and a dump of the user's own takes the same path.

**The KVM guest of `make bench`** used to check a page by working out its contents again, which real data does not allow. Now the lab writes runs of a dump into its
RAM, and the guest keeps a version and a checksum in each page. A write rotates the page by one word. Copying lines from another page, as a lab guest does, would have
meant reads elsewhere in RAM, and so extra faults in postcopy; copying among the hot pages would have bred duplicates.

**The same cores** means that the vCPUs are moved off them. A QEMU that an agent launches inherits the agent's cores, and six spinning vCPUs would have taken them.

## What went wrong

- **A dump that was wrong and said nothing.** The JVM's recipe took any line of output to mean that the service was warm. In one build of the first two, something else came first,
  and the dump had 283 MiB in place of 1,230. Only the table above showed it. The line was not kept, and seven more runs printed nothing odd, so we do not know whether
  it was a warning or a crash under emulation. Now only the right line counts.
- The two PostgreSQL recipes both listened on port 5432 in their chroots. The first build of all six passed only because they were 17 s apart.
- A minimal Debian has no `mount`. Building `pgshop` in a fresh Debian 13 found that.
- `mmdebstrap` passes a descriptor's number to `dash`, which knows only 0 to 9. So it fails if its caller holds three more open.
