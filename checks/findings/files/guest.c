/* A Multiboot guest that writes without end to each store that it has: three virtio disks (slots 16 to 18), the flash that holds
 * UEFI variables, and a TPM's NV index. A store is a row of cells, each with one number. judge.py reads what it prints:
 *     boot
 *     has STORE VALUE...                      every cell, as it is found at boot
 *     COUNT STORE CELL OLD NEW ok|failed      a write. The last word follows once the device has answered, and a disk has flushed.
 *     stopping, panic, reset or off           the power button was pressed, or the guest does as it was told (see `obey`)
 * Numbers are hexadecimal. */
#include "machine.h"
#include "state.h"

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
        define_tpm_cells();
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
