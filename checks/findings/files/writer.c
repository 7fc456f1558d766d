/* A Multiboot guest that writes, zeroes, discards and flushes at random all over its virtio disks (slots 16 to 18). blocks.py reads what it prints:
 *     boot
 *     COUNT REQUEST... ok|failed    Those are in flight at once. The last word follows once the device has answered all.
 *     COUNT scanned                 `tables` now has the value of every block.
 *     COUNT idle
 * A request is write|zero|discard|flush DISK BLOCK BLOCKS VALUE.
 * A block of 4 KiB is all zeros, or a value and then words of `pool` that follow from it. Numbers are hexadecimal. */
#include "machine.h"

enum { DISCARD = 11, WRITE_ZEROES = 13, MAY_UNMAP = 1 };
enum { DISKS = 3, WORDS = 1024, SECTORS = 8, SCAN_BLOCKS = 128, HOT_BLOCKS = 24, POOL_WORDS = 1 << 19, TABLE_WORDS = 1 << 14 };
enum { DEPTH = 12, MOST_BLOCKS = 24, LARGEST_CLUSTER = 128 };
/* The guest only reads these blocks, which are for another writer. */
enum { STRANGERS_FIRST = 1024, STRANGERS_BLOCKS = 32 };
/* What a block reads as if the device fails, or if no write has made it. */
enum { UNREADABLE = 1, TORN = 2 };
/* The serial port's scratch register holds the guest's mode. A scan ends in IDLE. */
enum { MODE = 0x3ff, SCAN = 's', IDLE = 'i', FLUSH_ALL = 'f', WORK = 'w', NEVER_FLUSH = 'n', HURRY = 'h' };

static u32 *const pool = (u32 *)(8 << 20);
/* For each disk, its number of blocks and then their values. */
static volatile u32 (*const tables)[TABLE_WORDS] = (void *)(16 << 20);
static struct disk disks[DISKS];
static u32 disk_count, lines;

static const u32 *body(u32 value) { return pool + value * 1021 % (POOL_WORDS - WORDS); }

static u32 value_of(volatile u32 *words) {
    const u32 *wanted = body(words[0]), mask = words[0] ? ~0 : 0;
    for (int i = 1; i < WORDS; i++) if (words[i] != (wanted[i] & mask)) return TORN;
    return words[0];
}

static void scan(u32 disk) {
    volatile u16 *available = (u16 *)(disks[disk].ring + 4 * disks[disk].queue_size);
    u32 blocks = tables[disk][0] = in32(disks[disk].port + 20) / SECTORS;
    for (u32 first = 0; first < blocks; first += SCAN_BLOCKS) {
        u32 count = blocks - first < SCAN_BLOCKS ? blocks - first : SCAN_BLOCKS;
        /* That request is in the first slot. */
        available[2 + available[1] % disks[disk].queue_size] = 0;
        int is_read = request(disks + disk, READ, first * SECTORS, count * 4096);
        for (u32 i = 0; i < count; i++) tables[disk][1 + first + i] = is_read ? value_of(block + i * WORDS) : UNREADABLE;
    }
}

static void announce(const char *word) { digits(lines++), say(" "), say(word); }

/* One of the requests that are in flight at once. A write of the value 0 has zeros for its data. */
struct job { u32 disk, type, first, count, value; };
static struct job jobs[DEPTH];

static int clears(const struct job *job) { return job->type != FLUSH && (job->type != WRITE || !job->value); }

static void offer(u32 slot) {
    const struct job *job = jobs + slot;
    struct disk *disk = disks + job->disk;
    volatile u32 *head = header + slot * 8, *data = block + slot * MOST_BLOCKS * WORDS, *ring = disk->ring + slot * 12;
    volatile u16 *available = (u16 *)(disk->ring + 4 * disk->queue_size);
    int has_data = job->type == WRITE;
    for (u32 i = 0; has_data && i < job->count; i++) {
        const u32 *words = body(job->value + i);
        for (int j = 0; j < WORDS; j++) data[i * WORDS + j] = !job->value ? 0 : j ? words[j] : job->value + i;
    }
    if (!has_data) data[0] = job->first * SECTORS, data[1] = 0, data[2] = job->count * SECTORS, data[3] = job->type == WRITE_ZEROES ? job->value & MAY_UNMAP : 0;
    head[0] = job->type, head[1] = head[3] = 0, head[2] = has_data ? job->first * SECTORS : 0, head[4] = 0xff;
    ring[0] = (u32)head, ring[2] = 16, ring[3] = (slot * 3 + (job->type == FLUSH ? 2 : 1)) << 16 | 1;
    ring[4] = (u32)data, ring[6] = has_data ? job->count * 4096 : 16, ring[7] = (slot * 3 + 2) << 16 | 1;
    ring[8] = (u32)(head + 4), ring[10] = 1, ring[11] = 2;
    available[2 + available[1] % disk->queue_size] = slot * 3, available[1]++;
}

/* Makes the first `count` jobs. */
static void ask(u32 count) {
    announce("");
    for (struct job *job = jobs; job < jobs + count; job++) {
        say(job->type == FLUSH ? "flush" : job->type == DISCARD ? "discard" : clears(job) ? "zero" : "write");
        number(job->disk), number(job->first), number(job->count), number(job->value), say(" ");
    }
    for (u32 slot = 0; slot < count; slot++) offer(slot);
    for (struct disk *disk = disks; disk < disks + disk_count; disk++) out16(disk->port + 16, 0);
    for (struct disk *disk = disks; disk < disks + disk_count; disk++) {
        volatile u16 *available = (u16 *)(disk->ring + 4 * disk->queue_size), *used = (u16 *)(((u32)(available + 3 + disk->queue_size) + 4095) & ~4095);
        AWAIT(used[1] == available[1]);
    }
    u32 errors = 0;
    for (u32 slot = 0; slot < count; slot++) errors |= header[slot * 8 + 4];
    say(errors ? "failed\n" : "ok\n");
}

/* Some requests fall on a few hot blocks, and so overlap the ones just before. Some are whole clusters, which qcow2 frees and uses again.
 * Some fall in the cluster of an `earlier` request, so that a copy gets data and zeros for one cluster at once. */
static struct job draw_job(u8 mode, struct job earlier) {
    u32 disk = draw() % disk_count, kind = draw() % 64, shape = draw() % 16, value = draw() >> 2 | 1 << 30;
    u32 first = draw() % (shape < 4 ? HOT_BLOCKS : tables[disk][0]), count = 1 + draw() % (shape == 4 ? MOST_BLOCKS : 2);
    if (shape == 5 || (kind < 12 && shape > 10)) first &= ~15, count = 16;
    if (shape == 6 || shape == 7) disk = earlier.disk, first = (earlier.first & ~15) + draw() % 16, count = 1, kind = clears(&earlier) ? 63 : kind % 8;
    if (first >= tables[disk][0]) first = 0;
    if (count > tables[disk][0] - first) count = tables[disk][0] - first;
    if (kind == 12 && mode != NEVER_FLUSH) return (struct job){ disk, FLUSH, 0, 0, 0 };
    if (kind < 6) return (struct job){ disk, WRITE_ZEROES, first, count, value };
    return (struct job){ disk, kind >= 8 && kind < 12 ? DISCARD : WRITE, first, count, kind < 12 ? 0 : value };
}

/* Requests that overlap have no order. And most QEMUs lose a write whose cluster another request clears meanwhile, with no move at all. */
static int collide(const struct job *one, const struct job *other) {
    u32 unit = clears(one) || clears(other) ? LARGEST_CLUSTER : 1;
    if (one->disk != other->disk || !one->count || !other->count) return 0;
    return one->first / unit <= (other->first + other->count - 1) / unit && other->first / unit <= (one->first + one->count - 1) / unit;
}

static void work(u8 mode) {
    u32 count = 0;
    for (u32 tries = 1 + draw() % DEPTH; tries || !count; tries -= !!tries) {
        struct job job = draw_job(mode, jobs[count]);
        int is_barred = job.first < STRANGERS_FIRST + STRANGERS_BLOCKS && STRANGERS_FIRST < job.first + job.count;
        for (u32 slot = 0; slot < count; slot++) is_barred |= collide(&job, jobs + slot);
        if (!is_barred) jobs[count++] = job;
    }
    ask(count);
}

void main(void) {
    /* Half of the pool compresses. */
    seed = 1;
    for (u32 i = 0; i < POOL_WORDS; i++) pool[i] = draw() & (i < POOL_WORDS / 2 ? ~0 : 0xf);
    __asm__ volatile("rdtsc" : "=a"(seed)::"edx");
    seed |= 1, start_timer(), out(MODE, SCAN);
    while (disk_count < DISKS && open_disk(disks + disk_count, disk_count)) disk_count++;
    for (say("\nboot\n");;) {
        u8 mode = in(MODE), is_at_work = mode == WORK || mode == NEVER_FLUSH || mode == HURRY;
        for (u32 disk = 0; disk < disk_count; disk++) {
            if (mode == SCAN) scan(disk);
            if (mode == FLUSH_ALL) jobs[0] = (struct job){ disk, FLUSH, 0, 0, 0 }, ask(1);
        }
        if (mode == SCAN || mode == FLUSH_ALL) out(MODE, IDLE);
        if (is_at_work) work(mode);
        else announce(mode == SCAN ? "scanned\n" : "idle\n");
        for (int ticks = mode == HURRY ? 2 : 10; ticks; ticks--) await_tick();
    }
}
