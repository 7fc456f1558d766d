/* A Multiboot guest that writes without end to three virtio disks, the flash that holds UEFI variables, and a TPM's NV index.
 * Each store is a row of cells. A write's value is the boot's generation << 24 | the write's number, and that number alone
 * chooses the store and the cell. So stores.py can work out what any read must give. Each line is, in hexadecimal,
 *     KIND BOOT VALUE STORE CELL FOUND SUM
 * KIND is `r` for a cell as the boot finds it, `w` for a write that was answered and flushed, and `f` for one that failed. */
#include "../findings/files/machine.h"
#include "../findings/files/state.h"

enum { VDA, VDB, VDC, FLASH, TPM, STORES, RAM = STORES };
static const u32 cells[STORES] = { 256, 256, 64, 16, 16 };

/* A disk's cell is 64 KiB, which does not compress. */
enum { WORDS = 16384 };
static struct disk disks[3];
static u32 word(u32 value, u32 i) { return value * (i * i * 2654435761u + 1); }
static u32 read_disk(u32 store, u32 cell) {
    if (!request(disks + store, READ, cell * 128, 4 * WORDS)) return UNREADABLE;
    for (u32 i = 1, value = block[0]; i < WORDS; i++) if (block[i] != word(value, i)) return TORN;
    return block[0];
}
static int write_disk(u32 store, u32 cell, u32 value) {
    for (u32 i = 0; i < WORDS; i++) block[i] = word(value, i);
    return request(disks + store, WRITE, cell * 128, 4 * WORDS) && request(disks + store, FLUSH, 0, 0);
}

static u32 read(u32 store, u32 cell) { return store == TPM ? read_tpm(0, cell) : store == FLASH ? read_flash(0, cell) : read_disk(store, cell); }
static int write(u32 store, u32 cell, u32 value) {
    return store == TPM ? write_tpm(0, cell, value) : store == FLASH ? write_flash(0, cell, value) : write_disk(store, cell, value);
}

static u32 boot;
/* A move may part a line between two hosts' logs. The sum tells a whole line from two halves. */
static void tell(const char *kind, u32 value, u32 store, u32 cell, u32 found) {
    say(kind), number(boot), number(value), number(store), number(cell), number(found), number(boot + value + store + cell + found), say("\n");
}

void main(void) {
    __asm__ volatile("rdtsc" : "=a"(seed)::"edx");
    seed |= 1, boot = draw(), start_timer();
    /* RAM that does not compress. Each write also changes one of its pages, which postcopy must then fetch. */
    volatile u32 *const ram = (u32 *)(8 << 20);
    for (u32 i = 0; i < 4096 * 1024; i++) ram[i] = i % 1024 ? draw() : 0;
    for (u32 i = 0; i < 3; i++) open_disk(disks + i, i);
    define_tpm_cells();

    u32 newest = 0;
    say("\n");
    for (u32 store = 0; store < STORES; store++)
        for (u32 cell = 0; cell < cells[store]; cell++) {
            u32 found = read(store, cell);
            tell("r", 0, store, cell, found);
            if (found > newest) newest = found;
        }
    for (u32 n = 1;; n++) {
        /* Three stores are seldom written, so that the guest's own flushes do not soon make up for one that a move has left out. */
        u32 store = n % 128 == 20 ? VDC : n % 128 == 60 ? FLASH : n % 128 == 100 ? TPM : n % 2;
        u32 cell = (n * 2654435761u >> 16) % cells[store], value = ((newest >> 24) + 1) << 24 | n, found = read(store, cell);
        tell(write(store, cell, value) ? "w" : "f", value, store, cell, found);
        volatile u32 *page = ram + n * 37 % 4096 * 1024;
        if (*page != (n > 4096 ? n - 4096 : 0)) tell("f", value, RAM, n * 37 % 4096, *page);
        *page = n;
        for (int i = 0; i < 40; i++) await_tick();
    }
}
