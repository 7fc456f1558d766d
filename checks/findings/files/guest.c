/* A Multiboot guest that writes without end to each store that it has: three virtio disks (slots 16 to 18), the flash that holds
 * UEFI variables, and a TPM's NV index. A store is a row of cells, each with one number. judge.py reads what it prints:
 *     boot
 *     has STORE VALUE...                      every cell, as it is found at boot
 *     COUNT STORE CELL OLD NEW ok|failed      a write. The last word follows once the device has answered, and a disk has flushed.
 *     stopping, panic, reset or off           the power button was pressed, or the guest does as it was told (see `obey`)
 * Numbers are hexadecimal. */
#include "machine.h"

/* What a cell reads as if the device fails, or its block is not all one number. No write has these values. */
enum { UNREADABLE = 1, TORN = 2 };

struct store {
    const char *name;
    /* The cells beyond `writable` keep what the image, or its backing file, had at first. */
    u32 cells, writable;
    u32 (*read)(struct store *, u32 cell);
    int (*write)(struct store *, u32 cell, u32 value);
    struct disk disk;
};

/* A cell is the first 4 KiB of 64, so each has a bit of its own in a checkpoint's bitmap. */
static u32 read_disk(struct store *it, u32 cell) {
    if (!request(&it->disk, READ, cell * 128, 4096)) return UNREADABLE;
    for (int i = 1; i < 1024; i++) if (block[i] != block[0]) return TORN;
    return block[0];
}
static int write_disk(struct store *it, u32 cell, u32 value) {
    for (int i = 0; i < 1024; i++) block[i] = value;
    return request(&it->disk, WRITE, cell * 128, 4096) && request(&it->disk, FLUSH, 0, 0);
}

/* 256 KiB of flash, below as much firmware. A cell is the first word of each KiB. */
enum { PROGRAM = 0x40, READ_ARRAY = 0xff, READY = 0x80 };
static volatile u32 *const flash = (u32 *)0xfff80000;

static u32 read_flash(struct store *, u32 cell) { return flash[cell * 256]; }
static int write_flash(struct store *, u32 cell, u32 value) {
    volatile u32 *word = flash + cell * 256;
    *word = PROGRAM, *word = value;
    u8 status = *word;
    *word = READ_ARRAY;
    return status == READY;
}

/* TPM 2.0 by TIS, with the owner's empty password. A cell is four bytes of one NV index. */
enum { NV_DEFINE = 0x12a, NV_WRITE = 0x137, NV_READ = 0x14e, OWNER = 0x40000001, PASSWORD = 0x40000009, INDEX = 0x01500000, TPM_CELLS = 16 };
enum { ACCESS = 0, STATUS = 0x18, FIFO = 0x24, VENDOR = 0xf00 };
static volatile u8 *const tis = (u8 *)0xfed40000;
static u8 message[64], length;

static void put(u32 value, int bytes) { while (bytes--) message[length++] = value >> 8 * bytes; }
static int command(u32 code, u32 cell, u32 value) {
    length = 0, put(0x8002, 2), put(0, 4), put(code, 4), put(OWNER, 4);
    if (code != NV_DEFINE) put(INDEX, 4);
    put(9, 4), put(PASSWORD, 4), put(0, 4), put(0, 1);
    if (code == NV_DEFINE) put(14, 4), put(INDEX, 4), put(11, 2), put(0x02020002, 4), put(4 * TPM_CELLS, 4);
    else put(4, 2), put(value, code == NV_WRITE ? 4 : 0), put(4 * cell, 2);
    message[5] = length, tis[ACCESS] = 2, tis[STATUS] = 0x40;
    for (u32 i = 0; i < length; i++) tis[FIFO] = message[i];
    for (tis[STATUS] = 0x20; (tis[STATUS] & 0x90) != 0x90;) await_tick();
    for (length = 0; tis[STATUS] & 0x10 && length < sizeof message;) message[length++] = tis[FIFO];
    return length >= 10 && !message[8] && !message[9];
}
static u32 read_tpm(struct store *, u32 cell) {
    return command(NV_READ, cell, 0) ? (u32)message[16] << 24 | message[17] << 16 | message[18] << 8 | message[19] : UNREADABLE;
}
static int write_tpm(struct store *, u32 cell, u32 value) { return command(NV_WRITE, cell, value); }

/* An order comes in the serial port's scratch register. After the power button the guest works on until it is told to power off. */
enum { ORDER = 0x3ff, PM_STATUS = 0x600, PM_ENABLE = 0x602, PM_CONTROL = 0x604, BUTTON = 0x100 };

static void obey(void) {
    if (in16(PM_STATUS) & BUTTON) out16(PM_STATUS, BUTTON), say("stopping\n");
    u8 order = in(ORDER);
    if (order == 'p') say("panic\n"), out(0x505, 1);
    else if (order == 'r') say("reset\n"), out(0xcf9, 6);
    else if (order == 'o') say("off\n"), out16(PM_CONTROL, 0x2000);
    else return;
    for (;;) __asm__ volatile("cli; hlt");
}

void main(void) {
    static struct store stores[5];
    static const char *const disks[] = { "vda", "vdb", "vdc" };
    u32 count = 0;
    __asm__ volatile("rdtsc" : "=a"(seed)::"edx");
    seed |= 1, start_timer();
    out(ORDER, 0), out16(PM_STATUS, BUTTON), out16(PM_ENABLE, BUTTON);
    /* RAM that does not compress, so that precopy and postcopy last. */
    for (volatile u32 *word = (u32 *)(8 << 20); word < (u32 *)(24 << 20); word++) *word = draw();

    for (u32 i = 0; i < 3; i++) {
        stores[count] = (struct store){ disks[i], 288, 256, read_disk, write_disk, { 0 } };
        count += open_disk(&stores[count].disk, i);
    }
    /* A domain has both a TPM and flash, or neither. */
    if (tis[VENDOR] == 0x14) {
        stores[count++] = (struct store){ "flash", 256, 256, read_flash, write_flash, { 0 } };
        stores[count++] = (struct store){ "tpm", TPM_CELLS, TPM_CELLS, read_tpm, write_tpm, { 0 } };
        if (command(NV_DEFINE, 0, 0)) for (u32 cell = 0; cell < TPM_CELLS; cell++) command(NV_WRITE, cell, 0);
    }

    say("\nboot\n");
    for (struct store *it = stores; it < stores + count; it++, say("\n")) {
        say("has "), say(it->name);
        for (u32 cell = 0; cell < it->cells; cell++) number(it->read(it, cell));
    }
    for (u32 writes = 0, first = draw() % 256;; writes++) {
        struct store *it = stores + writes % count;
        u32 cell = (first + writes / count * 37) % it->writable, old = it->read(it, cell), value = draw() | 4;
        digits(writes), say(" "), say(it->name), number(cell), number(old), number(value), say(" ");
        say(it->write(it, cell, value) ? "ok\n" : "failed\n");
        for (int i = 0; i < 6; i++) await_tick();
        obey();
    }
}
