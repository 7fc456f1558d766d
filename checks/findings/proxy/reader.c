/* A program for guests/metal/start.S, with work.c's mailbox and one vCPU. Every other change to a page is a read from
 * the virtio disk straight into it, of which many are in flight. So the host's disk writes to the guest's RAM.
 *
 * A ledger says what each page holds. Each page is checked before every change, and all on demand. */

#include "guest.h"

/* The disk is in this PCI slot. Word i of its block b is (512 * b + i + 1) * STRIDE. */
enum { SLOT = 16, BLOCKS = 1024, REQUESTS = 32, RING = 128, FROM_DISK = 1 << 30 };
static const u64 STRIDE = 0x9e3779b97f4a7c15;

static uint32_t ledger[1 << 18];
static uint8_t is_in_flight[1 << 18];

/* Request n has the descriptors from 3n on. */
static volatile struct { u64 address; uint32_t bytes; uint16_t flags, next; } ring[RING] __attribute__((aligned(16)));
static volatile struct { u64 kind, sector, status, page; } requests[REQUESTS];
static volatile uint16_t available[RING + 3], used[4 * RING + 3], *doorbell;
static uint16_t reaped;

/* Virtio 1.0, as QEMU lays it out on a Q35. It uses no port, since user mode may not. */
static void open_disk(void)
{
    volatile uint32_t *pci = (void *)(0xb0000000ul + (SLOT << 15));
    pci[1] = 6; /* memory, and bus master */
    volatile struct {
        uint32_t offered[2], features_word, features, other;
        uint8_t status, generation;
        uint16_t queue, size, vector, is_enabled, doorbell;
        uint32_t ring[2], available[2], used[2];
    } *disk = (void *)(pci[8] & ~15ul);
    disk->status = 0, disk->status = 3, disk->features_word = 1, disk->features = 1, disk->status = 11;
    disk->queue = 0, disk->size = RING;
    disk->ring[0] = (u64)ring, disk->available[0] = (u64)available, disk->used[0] = (u64)used;
    available[0] = 1; /* no interrupts */
    disk->is_enabled = 1, disk->status = 15;
    doorbell = (void *)((u64)disk + 0x3000);
}

static u64 expected(u64 number, u64 index)
{
    u64 entry = ledger[number];
    return entry & FROM_DISK ? (entry % BLOCKS * PAGE_WORDS + index + 1) * STRIDE : word(number, entry, index);
}

static void write_page(u64 number)
{
    for (u64 index = 0, *page = locate(number); index < PAGE_WORDS; index++)
        page[index] = expected(number, index);
}

static void check_page(u64 number)
{
    u64 difference = 0;
    for (u64 index = 0, *page = locate(number); index < PAGE_WORDS; index++)
        difference |= page[index] ^ expected(number, index);
    mailbox->tallies->wrong_pages += difference != 0;
}

static void reap(void)
{
    for (; reaped != used[1]; reaped++) {
        u64 n = used[2 + 4 * (reaped % RING)] / 3;
        mailbox->tallies->wrong_pages += requests[n].status != 0;
        is_in_flight[requests[n].page] = 0, requests[n].page = 0;
    }
    __asm__ volatile("" ::: "memory");
}

/* Returns whether a request was free. The disk is told of eight at a time, since that is slow. */
static int start_read(u64 number)
{
    u64 n = 0;
    while (requests[n].page)
        if (++n == REQUESTS)
            return 0;
    requests[n].page = number, requests[n].sector = ledger[number] % BLOCKS * 8, requests[n].status = 0xff;
    ring[3 * n] = (typeof(*ring)){ (u64)&requests[n], 16, 1, 3 * n + 1 };
    ring[3 * n + 1] = (typeof(*ring)){ (u64)locate(number), 4096, 3, 3 * n + 2 };
    ring[3 * n + 2] = (typeof(*ring)){ (u64)&requests[n].status, 1, 2, 0 };
    available[2 + available[1] % RING] = 3 * n;
    if (++available[1] % 8 == 0)
        *doorbell = 0;
    return is_in_flight[number] = 1;
}

void work(void)
{
    volatile struct orders *orders = &mailbox->orders;
    volatile struct tally *tally = mailbox->tallies;
    while (!orders->cpus)
        tally->clock = __builtin_ia32_rdtsc();
    open_disk();
    for (u64 number = FIRST_PAGE; number < orders->pages; number++)
        write_page(number);

    for (u64 last = 0, draws = 0;; reap()) {
        if (tally->sweeps < orders->sweeps) {
            for (*doorbell = 0; reaped != available[1];)
                reap();
            for (u64 number = FIRST_PAGE; number < orders->pages; number++)
                check_page(number);
            tally->sweeps++;
        }
        if (__builtin_ia32_rdtsc() - last < orders->ticks_a_write)
            continue;
        last = __builtin_ia32_rdtsc();
        u64 number = FIRST_PAGE + scramble(scramble(++draws)) % orders->hot_pages;
        if (is_in_flight[number])
            continue;
        check_page(number);
        ledger[number] = draws / 2 % FROM_DISK;
        if (draws % 2 && start_read(number))
            ledger[number] |= FROM_DISK, tally->writes++;
        else
            write_page(number);
    }
}
