/* A guest with no operating system, which fills its RAM and then rewrites pages at a set pace.
 *
 * A page's contents follow from its number and version, so a torn, misplaced or missing page shows
 * by itself. A stale page is whole, but has lost writes: the versions of a vCPU's pages then no
 * longer add up to the writes that it made. Every page is checked before each rewrite, and on demand.
 *
 * The host may instead preload RAM with real memory. A page then holds its version and a checksum,
 * and a write rotates the rest, which changes every line and leaves the page as easy to compress.
 *
 * KVM writes to RAM too: each vCPU has a kvmclock record and a steal time record, on pages that the
 * guest only reads. KVM raises a record's version from what it finds there, so a stale one goes back. */

#include "guest.h"

/* One for each vCPU, which start.S has told KVM of. */
static const volatile struct kvm_pages {
    uint32_t kvmclock_version, rest_of_page[1023];
    uint32_t steal_time[2], steal_time_version, rest_of_next_page[1021];
} *const kvm_pages = (void *)(6 << 20);

/* Word 0 of a page is its version, so the first part is a word short. */
static void write_words(u64 number, u64 version, u64 from, u64 to)
{
    u64 *page = locate(number);
    page[0] = version;
    for (u64 index = from ? from : 1; index < to; index++)
        page[index] = word(number, version, index);
}

/* A page's versions go through its parts in turn. */
static void write_page(u64 number, u64 version, u64 parts)
{
    u64 part = (number + version) & (parts - 1), words = PAGE_WORDS / parts;
    write_words(number, version, part * words, (part + 1) * words);
}

/* Returns the page's version. */
static u64 check_page(u64 number, u64 parts, volatile struct tally *tally)
{
    const u64 *page = locate(number), words = PAGE_WORDS / parts;
    u64 version = page[0], difference = 0;
    for (u64 part = 0; part < parts; part++) {
        u64 age = (number + version - part) & (parts - 1);
        u64 written = age < version ? version - age : 0;
        for (u64 index = part ? part * words : 1; index < (part + 1) * words; index++)
            difference |= page[index] ^ word(number, written, index);
    }
    if (difference)
        tally->wrong_pages++;
    return version;
}

/* Reads two words only: the version, and the last word that was written with it. */
static void read_page(u64 number, u64 parts, volatile struct tally *tally)
{
    const u64 *page = locate(number), version = page[0];
    u64 index = (((number + version) & (parts - 1)) + 1) * (PAGE_WORDS / parts) - 1;
    if (index && page[index] != word(number, version, index))
        tally->wrong_pages++;
}

static void write_preloaded(u64 number, u64 version)
{
    /* Volatile, or the compiler would call a memmove that is not there. */
    volatile u64 *page = locate(number);
    u64 first = page[DATA];
    for (u64 index = DATA; index < PAGE_WORDS - 1; index++)
        page[index] = page[index + 1];
    page[PAGE_WORDS - 1] = first;
    stamp_preloaded(number, version);
}

/* Returns the page's version. */
static u64 check_preloaded(u64 number, volatile struct tally *tally)
{
    if (locate(number)[CHECKSUM] != checksum(number))
        tally->wrong_pages++;
    return locate(number)[VERSION];
}

static void check_version(u64 version, volatile u64 *last, volatile struct tally *tally)
{
    if (version < *last)
        tally->wrong_pages++;
    if (version != *last)
        *last = version;
}

void work(u64 cpu)
{
    volatile struct orders *orders = &mailbox->orders;
    volatile struct tally *tally = &mailbox->tallies[cpu];
    while (!orders->cpus)
        tally->clock = __builtin_ia32_rdtsc();

    const u64 cpus = orders->cpus, pages = orders->pages, first = FIRST_PAGE + cpu;
    const u64 hot = orders->hot_pages / cpus, parts = orders->parts;
    const u64 own = (pages - FIRST_PAGE) / cpus, reads = orders->reads, preloaded = orders->preloaded;
    const int64_t pace = orders->ticks_a_write, slack = orders->ticks_of_slack;
    for (u64 number = first; number < pages; number += cpus) {
        if (preloaded)
            stamp_preloaded(number, 0);
        else
            write_words(number, 0, 0, PAGE_WORDS);
    }

    for (u64 writes = 0, due = 0, before = 0;;) {
        u64 sweeps = orders->sweeps;
        check_version(kvm_pages[cpu].kvmclock_version, &tally->kvmclock_version, tally);
        check_version(kvm_pages[cpu].steal_time_version, &tally->steal_time_version, tally);
        if (tally->sweeps < sweeps) {
            u64 versions = 0;
            for (u64 number = first; number < pages; number += cpus)
                versions += preloaded ? check_preloaded(number, tally) : check_page(number, parts, tally);
            if (versions != writes)
                tally->wrong_pages++;
            tally->sweeps++;
        }

        u64 now = __builtin_ia32_rdtsc();
        if ((int64_t)(now - before) > (int64_t)tally->longest_stall)
            tally->longest_stall = now - before;
        before = now;

        int64_t late = now - due;
        /* The counter may step either way when the guest moves. */
        if (late > slack || late < -slack - pace)
            due = now - slack;
        else if (late < 0)
            continue;
        due += pace;

        u64 draw = scramble(scramble(writes * cpus + cpu + 1)), number = first + draw % hot * cpus;
        for (u64 read = 1; read <= reads; read++)
            read_page(first + scramble(draw + read * 0x9e3779b97f4a7c15) % own * cpus, parts, tally);
        if (preloaded)
            write_preloaded(number, check_preloaded(number, tally) + 1);
        else
            write_page(number, check_page(number, parts, tally) + 1, parts);
        tally->writes = ++writes;
    }
}
