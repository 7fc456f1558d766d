/* A guest with no operating system, which writes at random to the virtio disk in PCI slot 16, at a set pace.
 *
 * Each write follows from its number, so the lab's `qemu/metal/writer.rs` can repeat them all.
 * `hot_pages` is the span of the disk that is written; with 0 the guest only waits. A sweep flushes the
 * disk, and ends the writing. `wrong_pages` counts the requests that failed. */

#include "guest.h"

enum { WRITE_PAGES = 2, WRITE_WORDS = WRITE_PAGES * PAGE_WORDS, DEPTH = 8, QUEUE = 32 };

/* From the virtio specification. */
enum { WRITE = 1, FLUSH = 4, HAS_FLUSH = 1 << 9, HAS_NEXT = 1, DEVICE_WRITES = 2, NO_INTERRUPT = 1 };
enum { DRIVER = 3, DRIVER_OK = 4, FEATURES_OK = 8 };

struct registers {
    uint32_t offered_half, offered, accepted_half, accepted;
    uint16_t vector, queues;
    uint8_t status, generation;
    uint16_t queue, queue_size, queue_vector, queue_enable, queue_doorbell;
    uint32_t descriptors[2], available[2], used[2];
    /* Where QEMU has it. */
    _Alignas(4096) uint8_t unused[2 * 4096];
    uint16_t doorbell;
};

static volatile struct {
    _Alignas(4096) u64 data[DEPTH][WRITE_WORDS];
    struct { u64 address; uint32_t bytes; uint16_t flags, next; } descriptors[QUEUE];
    struct { u64 type, sector; uint8_t status; } requests[DEPTH];
    struct { uint16_t flags, count, ring[QUEUE]; } available;
    struct { uint16_t flags, count; uint32_t ring[2 * QUEUE]; } used;
} *const shared = (void *)(FIRST_PAGE << 12);

static volatile struct registers *attach(void)
{
    /* Where the firmware maps the slot's PCI configuration. */
    volatile uint32_t *config = (void *)(0xb0000000UL + (16 << 15));
    config[1] = 6; /* memory, and DMA */
    volatile struct registers *device = (void *)((u64)config[9] << 32 | (config[8] & ~15U));
    device->status = 0;
    device->status = DRIVER;
    device->accepted_half = 0;
    device->accepted = HAS_FLUSH;
    device->accepted_half = 1;
    device->accepted = 1; /* version 1 */
    device->status = DRIVER | FEATURES_OK;
    device->queue = 0;
    device->queue_size = QUEUE;
    device->descriptors[0] = (u64)shared->descriptors;
    device->available[0] = (u64)&shared->available;
    device->used[0] = (u64)&shared->used;
    device->queue_enable = 1;
    shared->available.flags = NO_INTERRUPT;
    device->status = DRIVER | FEATURES_OK | DRIVER_OK;
    return device;
}

static void describe(u64 at, volatile void *address, u64 bytes, u64 flags, u64 next)
{
    shared->descriptors[at].address = (u64)address;
    shared->descriptors[at].bytes = bytes;
    shared->descriptors[at].flags = flags;
    shared->descriptors[at].next = next;
}

static void enqueue(u64 place, u64 type, u64 sector)
{
    u64 at = 3 * place;
    shared->requests[place].type = type;
    shared->requests[place].sector = sector;
    shared->requests[place].status = 0xff;
    describe(at, &shared->requests[place], 16, HAS_NEXT, type == WRITE ? at + 1 : at + 2);
    describe(at + 1, shared->data[place], sizeof shared->data[place], HAS_NEXT, at + 2);
    describe(at + 2, &shared->requests[place].status, 1, DEVICE_WRITES, 0);
    shared->available.ring[(shared->available.count + place) % QUEUE] = at;
}

/* Waits for that many requests, and returns how many of them failed. */
static u64 submit(volatile struct registers *device, u64 count)
{
    u64 failures = 0;
    shared->available.count += count;
    device->doorbell = 0;
    while (shared->used.count != shared->available.count)
        __builtin_ia32_pause();
    while (count--)
        failures += shared->requests[count].status != 0;
    return failures;
}

/* The writes of one batch never overlap. */
static void enqueue_write(u64 number)
{
    u64 place = number % DEPTH, key = scramble((mailbox->orders.seed + number) * 0x9e3779b97f4a7c15);
    for (u64 index = 0; index < WRITE_WORDS; index++)
        shared->data[place][index] = scramble(key + index * 0x9e3779b97f4a7c15);
    u64 block = key % (mailbox->orders.hot_pages / WRITE_PAGES / DEPTH) * DEPTH + place;
    enqueue(place, WRITE, block * WRITE_PAGES * 8);
}

void work(u64 cpu)
{
    volatile struct orders *orders = &mailbox->orders;
    volatile struct tally *tally = &mailbox->tallies[cpu];
    volatile struct registers *device = attach();
    while (!orders->cpus)
        tally->clock = __builtin_ia32_rdtsc();

    const int64_t pace = orders->ticks_a_write * DEPTH, slack = orders->ticks_of_slack;
    for (u64 due = 0; !orders->sweeps;) {
        u64 now = __builtin_ia32_rdtsc();
        int64_t late = now - due;
        /* The counter may step either way when the guest moves. */
        if (late > slack || late < -slack - pace)
            due = now - slack;
        if ((int64_t)(now - due) < 0 || !orders->hot_pages) {
            __builtin_ia32_pause();
            continue;
        }
        due += pace;
        for (u64 place = 0; place < DEPTH; place++)
            enqueue_write(tally->writes + place);
        tally->wrong_pages += submit(device, DEPTH);
        tally->writes += DEPTH;
    }
    enqueue(0, FLUSH, 0);
    tally->wrong_pages += submit(device, 1);
    for (tally->sweeps = 1;;)
        __builtin_ia32_pause();
}
