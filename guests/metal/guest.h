/* What work.c, replay.c and disk.c share: the mailbox, and pages that carry a checksum.
 *
 * The host gives its orders and reads the tallies in the mailbox, which the lab's `qemu/metal` mirrors. */

#include <stdint.h>

typedef uint64_t u64;

enum { PAGE_WORDS = 512, FIRST_PAGE = 2048, FIRST_HIGH_PAGE = 1 << 20 };

/* The words of a preloaded page. */
enum { VERSION, CHECKSUM, DATA };

struct orders {
    u64 cpus;           /* written last; vCPU n owns every page whose number is n modulo this */
    u64 pages;          /* all of RAM */
    u64 low_pages;      /* those of them below the hole under 4 GiB */
    u64 hot_pages;      /* those that are rewritten, from FIRST_PAGE on */
    u64 ticks_a_write;  /* for each vCPU */
    u64 ticks_of_slack; /* how far a vCPU that has fallen behind catches up */
    u64 sweeps;         /* raise it to have every page checked */
    u64 parts;          /* a write changes the version, and one of this many parts of the page; a power of two */
    u64 reads;          /* for each write, this many pages are read, anywhere in RAM */
    u64 preloaded;      /* the pages hold the host's data; then parts must be 1, and reads 0 */
    u64 script_steps;   /* replay.c: the operations in each vCPU's script */
    u64 first_data_page; /* replay.c: the first page after the scripts */
    u64 seed;           /* disk.c: of its writes */
    u64 unused[3];
};

struct tally {
    u64 clock; /* the time stamp counter, until the orders come */
    u64 sweeps;
    u64 writes; /* replay.c counts every operation */
    u64 wrong_pages;
    u64 kvmclock_version; /* the last that this vCPU saw */
    u64 steal_time_version;
    u64 longest_stall; /* in ticks, between two looks at the clock; the host clears it */
    u64 nonzero_pages; /* replay.c */
    u64 unused[8];
};

static volatile struct {
    struct orders orders;
    struct tally tallies[];
} *const mailbox = (void *)(4 << 20);

static u64 scramble(u64 x)
{
    x = (x ^ x >> 31) * 0xbf58476d1ce4e5b9;
    return x ^ x >> 29;
}

static u64 *locate(u64 number)
{
    u64 low = mailbox->orders.low_pages;
    return (u64 *)((number < low ? number : number - low + FIRST_HIGH_PAGE) << 12);
}

static u64 word(u64 number, u64 version, u64 index)
{
    return scramble((number << 38 | version << 9 | index) * 0x9e3779b97f4a7c15);
}

static inline u64 checksum(u64 number)
{
    const u64 *page = locate(number);
    u64 sum = word(number, page[VERSION], 0);
    for (u64 index = DATA; index < PAGE_WORDS; index++)
        sum += scramble(page[index] + index * 0x9e3779b97f4a7c15);
    return sum;
}

static inline void stamp_preloaded(u64 number, u64 version)
{
    locate(number)[VERSION] = version;
    locate(number)[CHECKSUM] = checksum(number);
}
