/* A guest with no operating system, which repeats a script of reads and writes at a set pace.
 *
 * The host makes the script from a workload's guest, and preloads the runs of pages that hold data.
 * A page is all zeros, or has a version and a checksum, so a torn or misplaced page shows by itself.
 * Each vCPU keeps the sum of its pages' checksums, from which a stale or wrongly zeroed page departs.
 * Every page is checked before each operation on it, and on demand. */

#include "guest.h"

enum { RUN_PAGES = 512, LINE_WORDS = 8, PAGE_LINES = 64 };

/* A step of the script is a page's number, above one of these or the number of lines to write. */
enum { READ = 0, ZERO = PAGE_LINES + 1, REST, KIND_BITS = 7 };

/* The vCPUs' steps alternate. */
static const uint32_t *const script = (void *)(FIRST_PAGE << 12);

/* For each run, whether the host has filled it. */
static const uint8_t *const is_filled = (void *)(5 << 20);

/* Returns the page's checksum, which is 0 for a zero page. */
static u64 check(u64 number, volatile struct tally *tally)
{
    const u64 *page = locate(number);
    u64 difference = 0;
    if (page[CHECKSUM])
        difference = page[CHECKSUM] ^ checksum(number);
    else
        for (u64 index = 0; index < PAGE_WORDS; index++)
            difference |= page[index];
    if (difference)
        tally->wrong_pages++;
    return page[CHECKSUM];
}

/* A page of a run that the host has filled, of which there is at least one. */
static const volatile u64 *draw_donor(u64 draw)
{
    while (!is_filled[draw % mailbox->orders.pages / RUN_PAGES])
        draw = scramble(draw + 1);
    return locate(draw % mailbox->orders.pages);
}

/* Real memory takes the same lines of another page, so it stays as easy to compress. */
static void write_lines(u64 number, u64 lines, u64 draw)
{
    u64 *page = locate(number);
    u64 from = draw % (PAGE_LINES - lines + 1) * LINE_WORDS, to = from + lines * LINE_WORDS;
    u64 version = page[VERSION];
    const volatile u64 *donor = mailbox->orders.preloaded ? draw_donor(draw) : 0;
    for (u64 index = from; index < to; index++)
        page[index] = donor ? donor[index] : scramble(draw + index * 0x9e3779b97f4a7c15);
    stamp_preloaded(number, version + 1);
}

static void zero(u64 number)
{
    /* Volatile, or the compiler would call a memset that is not there. */
    volatile u64 *page = locate(number);
    for (u64 index = 0; index < PAGE_WORDS; index++)
        page[index] = 0;
}

/* Takes one step, and returns what that adds to the sum of the checksums. */
static u64 take(u64 step, u64 draw, volatile struct tally *tally)
{
    u64 number = step >> KIND_BITS, kind = step & ((1 << KIND_BITS) - 1);
    if (kind == REST)
        return 0;
    u64 before = check(number, tally);
    if (kind == ZERO)
        zero(number);
    else if (kind != READ)
        write_lines(number, kind, draw);
    u64 after = locate(number)[CHECKSUM];
    tally->nonzero_pages += !before - !after;
    return after - before;
}

/* The script's pages are never written, and have no room for a stamp. */
static u64 sum_script(u64 cpu)
{
    u64 sum = 0;
    for (u64 number = FIRST_PAGE + cpu; number < mailbox->orders.first_data_page; number += mailbox->orders.cpus)
        sum += checksum(number) + locate(number)[VERSION] + locate(number)[CHECKSUM];
    return sum;
}

void work(u64 cpu)
{
    volatile struct orders *orders = &mailbox->orders;
    volatile struct tally *tally = &mailbox->tallies[cpu];
    while (!orders->cpus)
        tally->clock = __builtin_ia32_rdtsc();

    const u64 cpus = orders->cpus, pages = orders->pages, first = orders->first_data_page + cpu;
    const u64 steps = orders->script_steps;
    const int64_t pace = orders->ticks_a_write, slack = orders->ticks_of_slack;
    u64 expected = sum_script(cpu);
    for (u64 number = first; number < pages; number += cpus) {
        if (is_filled[number / RUN_PAGES]) {
            stamp_preloaded(number, 0);
            expected += locate(number)[CHECKSUM];
            tally->nonzero_pages++;
        }
    }

    for (u64 done = 0, due = 0;;) {
        if (tally->sweeps < orders->sweeps) {
            u64 sum = sum_script(cpu);
            for (u64 number = first; number < pages; number += cpus)
                sum += check(number, tally);
            if (sum != expected)
                tally->wrong_pages++;
            tally->sweeps++;
        }

        u64 now = __builtin_ia32_rdtsc();
        int64_t late = now - due;
        /* The counter may step either way when the guest moves. */
        if (late > slack || late < -slack - pace) {
            due = now - slack;
        } else if (late < 0) {
            __builtin_ia32_pause();
            continue;
        }
        due += pace;
        expected += take(script[done % steps * cpus + cpu], scramble(expected + done), tally);
        tally->writes = ++done;
    }
}
