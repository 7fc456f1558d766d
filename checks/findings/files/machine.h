/* What the soaks' Multiboot guests share: the start, a console, a timer, and virtio disks from slot 16 on. */
typedef unsigned u32;
typedef unsigned short u16;
typedef unsigned char u8;
__asm__(".section .text.boot\n.align 4\n.long 0x1BADB002, 0, -0x1BADB002\n"
        ".globl _start\n_start: mov $0x1f0000, %esp\nlgdt gdtr\nljmp $8, $1f\n1: call main\n"
        "irq: push %eax\nmov $0x20, %al\nout %al, $0x20\npop %eax\niret\n"
        ".align 8\ngdt: .quad 0, 0x00cf9a000000ffff, 0x00cf92000000ffff\ngdtr: .word 23\n.long gdt\n.text");
extern char irq[];

static void out(u16 port, u8 n) { __asm__ volatile("outb %0, %1" ::"a"(n), "Nd"(port) : "memory"); }
static void out16(u16 port, u16 n) { __asm__ volatile("outw %0, %1" ::"a"(n), "Nd"(port) : "memory"); }
static void out32(u16 port, u32 n) { __asm__ volatile("outl %0, %1" ::"a"(n), "Nd"(port) : "memory"); }
static u8 in(u16 port) { u8 n; __asm__ volatile("inb %1, %0" : "=a"(n) : "Nd"(port)); return n; }
static u16 in16(u16 port) { u16 n; __asm__ volatile("inw %1, %0" : "=a"(n) : "Nd"(port)); return n; }
static u32 in32(u16 port) { u32 n; __asm__ volatile("inl %1, %0" : "=a"(n) : "Nd"(port)); return n; }
static void await_tick(void) { __asm__ volatile("sti; hlt; cli" ::: "memory"); }
/* Most answers come long before the next tick. */
#define AWAIT(condition) for (u32 spins = 0; !(condition); spins++) if (spins > 20000) await_tick()

static void say(const char *text) { while (*text) out(0x3f8, *text++); }
static void digits(u32 n) { if (n > 15) digits(n / 16); out(0x3f8, "0123456789abcdef"[n % 16]); }
static void number(u32 n) { say(" "), digits(n); }
static u32 seed;
static u32 draw(void) { return seed ^= seed << 13, seed ^= seed >> 17, seed ^= seed << 5; }

/* Legacy virtio, one request at a time. */
struct disk {
    u16 port, queue_size;
    volatile u32 *ring;
};
enum { READ = 0, WRITE = 1, FLUSH = 4 };
static volatile u32 *const header = (u32 *)0x300000, *const block = (u32 *)0x301000;

static int open_disk(struct disk *disk, u32 index) {
    u32 config = 0x80008000 + index * 0x800;
    if (out32(0xcf8, config), in32(0xcfc) != 0x10011af4) return 0;
    out32(0xcf8, config + 4), out16(0xcfc, 7), out32(0xcf8, config + 16);
    u16 port = disk->port = in32(0xcfc) & ~3;
    out(port + 18, 0);
    disk->queue_size = in32(port + 12), disk->ring = (u32 *)(0x200000 + index * 0x10000);
    for (int i = 0; i < 16384; i++) disk->ring[i] = 0;
    disk->ring[4 * disk->queue_size] = 1; /* no interrupts */
    out(port + 18, 3), out32(port + 4, 1 << 9); /* a write-back cache */
    out16(port + 14, 0), out32(port + 8, (u32)disk->ring >> 12), out(port + 18, 7);
    return 1;
}
static int request(struct disk *disk, u32 type, u32 sector, u32 bytes) {
    volatile u32 *ring = disk->ring;
    volatile u16 *available = (u16 *)(ring + 4 * disk->queue_size), *used = (u16 *)(((u32)(available + 3 + disk->queue_size) + 4095) & ~4095);
    header[0] = type, header[1] = header[3] = 0, header[2] = sector, header[4] = 0xff;
    ring[0] = (u32)header, ring[2] = 16, ring[3] = (type == FLUSH ? 2 : 1) << 16 | 1;
    ring[4] = (u32)block, ring[6] = bytes, ring[7] = 2 << 16 | (type == READ ? 3 : 1);
    ring[8] = (u32)(header + 4), ring[10] = 1, ring[11] = 2;
    available[1]++, out16(disk->port + 16, 0);
    AWAIT(used[1] == available[1]);
    return !header[4];
}

/* The timer ticks 1,000 times a second. */
static void start_timer(void) {
    static u32 idt[512];
    for (int i = 0; i < 256; i++) idt[2 * i] = 8 << 16 | ((u32)irq & 0xffff), idt[2 * i + 1] = ((u32)irq & 0xffff0000) | 0x8e00;
    struct __attribute__((packed)) { short limit; void *base; } idtr = { 2047, idt };
    __asm__ volatile("lidt %0" ::"m"(idtr) : "memory");
    out(0x20, 0x11), out(0x21, 0x20), out(0x21, 4), out(0x21, 1), out(0x21, 0xfe);
    out(0x43, 0x34), out(0x40, 1193 & 255), out(0x40, 1193 >> 8);
}
