/* A guest's cells in the flash that holds UEFI variables, and in a TPM. Include machine.h first. */
struct store;

/* What a cell reads as if the device fails, or its block is not all one number. No write has these values. */
enum { UNREADABLE = 1, TORN = 2 };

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
/* A new TPM's cells hold zeros. */
static void define_tpm_cells(void) {
    if (command(NV_DEFINE, 0, 0)) for (u32 cell = 0; cell < TPM_CELLS; cell++) command(NV_WRITE, cell, 0);
}
