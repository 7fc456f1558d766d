/* A Multiboot guest that writes, zeroes, discards and flushes at random all over its virtio disks (slots 16 to 18). blocks.py reads what it prints:
 *     boot
 *     COUNT write|zero|discard|flush DISK BLOCK BLOCKS VALUE ok|failed    The last word follows once the device has answered.
 *     COUNT scanned                                                       `tables` now has the value of every block.
 *     COUNT idle
 * A block of 4 KiB is all zeros, or a value and then words of `pool` that follow from it. Numbers are hexadecimal. */
#include "machine.h"

enum { DISCARD = 11, WRITE_ZEROES = 13, MAY_UNMAP = 1 };
enum { DISKS = 3, WORDS = 1024, SECTORS = 8, SCAN_BLOCKS = 128, HOT_BLOCKS = 24, POOL_WORDS = 1 << 19, TABLE_WORDS = 1 << 14 };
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
    u32 blocks = tables[disk][0] = in32(disks[disk].port + 20) / SECTORS;
    for (u32 first = 0; first < blocks; first += SCAN_BLOCKS) {
        u32 count = blocks - first < SCAN_BLOCKS ? blocks - first : SCAN_BLOCKS;
        int is_read = request(disks + disk, READ, first * SECTORS, count * 4096);
        for (u32 i = 0; i < count; i++) tables[disk][1 + first + i] = is_read ? value_of(block + i * WORDS) : UNREADABLE;
    }
}

static void announce(const char *word) { digits(lines++), say(" "), say(word); }

static void ask(const char *word, u32 type, u32 disk, u32 first, u32 count, u32 value) {
    if (type == WRITE) {
        for (u32 i = 0; i < count; i++) {
            const u32 *words = body(value + i);
            for (int j = 0; j < WORDS; j++) block[i * WORDS + j] = j ? words[j] : value + i;
        }
    } else {
        block[0] = first * SECTORS, block[1] = 0, block[2] = count * SECTORS, block[3] = type == WRITE_ZEROES ? value & MAY_UNMAP : 0;
    }
    announce(word), number(disk), number(first), number(count), number(value), say(" ");
    say(request(disks + disk, type, type == WRITE ? first * SECTORS : 0, type == WRITE ? count * 4096 : 16) ? "ok\n" : "failed\n");
}

/* Some requests fall on a few hot blocks, and so overlap the ones just before. Some are whole clusters, which qcow2 frees and uses again. */
static void work(u8 mode) {
    u32 disk = draw() % disk_count, kind = draw() % 32, shape = draw() % 16, value = draw() >> 2 | 1 << 30;
    u32 first = draw() % (shape < 4 ? HOT_BLOCKS : tables[disk][0]), count = 1 + draw() % (shape == 4 ? 24 : 2);
    if (shape == 5 || (kind < 4 && shape > 10)) first &= ~15, count = 16;
    if (count > tables[disk][0] - first) count = tables[disk][0] - first;
    if (kind < 2) ask("zero", WRITE_ZEROES, disk, first, count, value);
    else if (kind < 4) ask("discard", DISCARD, disk, first, count, 0);
    else if (kind < 6 && mode != NEVER_FLUSH) ask("flush", FLUSH, disk, 0, 0, 0);
    else ask("write", WRITE, disk, first, count, value);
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
            if (mode == FLUSH_ALL) ask("flush", FLUSH, disk, 0, 0, 0);
        }
        if (mode == SCAN || mode == FLUSH_ALL) out(MODE, IDLE);
        if (is_at_work) work(mode);
        else announce(mode == SCAN ? "scanned\n" : "idle\n");
        for (int ticks = mode == HURRY ? lines % 2 : is_at_work ? 3 : 10; ticks; ticks--) await_tick();
    }
}
