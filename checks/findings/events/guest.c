/* A Multiboot guest with an operating system's life cycle. Its command line is the MiB to fill.
 * It prints "boot", and then "tick" four times a second as it reads its pages. It prints "button" at the ACPI power button, and ignores that.
 * A letter in its serial port's scratch register is an order:
 *   p panics (pvpanic), o powers off, h hangs,
 *   i, t and e start the watchdog ib700, itco or i6300esb (in slot 16), of about 6 s, which it then feeds. */
typedef unsigned u32;
__asm__(".section .text.boot\n.align 4\n.long 0x1BADB002, 0, -0x1BADB002\n"
        ".globl _start\n_start: mov $0x1f0000, %esp\nlgdt gdtr\nljmp $8, $1f\n1: push %ebx\ncall main\n"
        "irq: push %eax\nmov $0x20, %al\nout %al, $0x20\npop %eax\niret\n"
        ".align 8\ngdt: .quad 0, 0x00cf9a000000ffff, 0x00cf92000000ffff\ngdtr: .word 23\n.long gdt\n.text");
extern char irq[];
enum { PM_STATUS = 0x600, PM_ENABLE = 0x602, PM_CONTROL = 0x604, BUTTON = 0x100, TCO = 0x660, SCRATCH = 0x3ff };
#define GENERAL_CONTROL 0xfed1f410
#define NO_REBOOT 0x20
static void out(short port, char c) { __asm__ volatile("outb %0, %1" ::"a"(c), "Nd"(port)); }
static void out16(short port, short n) { __asm__ volatile("outw %0, %1" ::"a"(n), "Nd"(port)); }
static void out32(short port, u32 n) { __asm__ volatile("outl %0, %1" ::"a"(n), "Nd"(port)); }
static unsigned char in(short port) { unsigned char n; __asm__ volatile("inb %1, %0" : "=a"(n) : "Nd"(port)); return n; }
static unsigned short in16(short port) { unsigned short n; __asm__ volatile("inw %1, %0" : "=a"(n) : "Nd"(port)); return n; }
static u32 in32(short port) { u32 n; __asm__ volatile("inl %1, %0" : "=a"(n) : "Nd"(port)); return n; }
static void say(const char *s) { while (*s) out(0x3f8, *s++); }
static void halt(void) { for (;;) __asm__ volatile("cli; hlt"); }

static int page(u32 n, int write) {
    volatile u32 *p = (u32 *)((4 << 20) + n * 4096), x = n * 2654435761u + 1;
    for (int i = 0; i < 1024; i++) {
        x ^= x << 13, x ^= x >> 17, x ^= x << 5;
        if (write) p[i] = x; else if (p[i] != x) return 0;
    }
    return 1;
}

static short esb_config(int offset) { out32(0xcf8, 0x80000000 | 16 << 11 | offset); return 0xcfc; }
static void esb_write(int offset, u32 value) {
    u32 base = in32(esb_config(0x10)) & ~15;
    volatile short *reload = (short *)(base + 12);
    *reload = 0x80, *reload = 0x86;
    if (offset == 12) *reload = value; else *(volatile u32 *)(base + offset) = value;
}

static void start_watchdog(char model) {
    if (model == 't') *(volatile u32 *)GENERAL_CONTROL &= ~NO_REBOOT, out16(TCO + 0x12, 5), out16(TCO + 8, 0);
    if (model == 'e') out16(esb_config(0x60), 3), esb_write(0, 3 << 10), esb_write(4, 3 << 10), out(esb_config(0x68), 2);
    say("armed\n");
}

static void feed(char model) {
    if (model == 'i') out(0x443, 12);
    if (model == 't') out16(TCO, 1);
    if (model == 'e') esb_write(12, 0x100);
}

void main(u32 *info) {
    static u32 idt[512];
    u32 mib = 0, next = 0;
    char watchdog = 0;
    for (char *c = (char *)info[4]; *c; c++) mib = *c >= '0' && *c <= '9' ? mib * 10 + *c - '0' : 0;
    u32 pages = mib * 256;
    say("boot\n");
    for (u32 n = 0; n < pages; n++) page(n, 1);
    for (int i = 0; i < 256; i++) idt[2 * i] = 8 << 16 | ((u32)irq & 0xffff), idt[2 * i + 1] = ((u32)irq & 0xffff0000) | 0x8e00;
    struct __attribute__((packed)) { short limit; void *base; } idtr = { 2047, idt };
    __asm__ volatile("lidt %0" ::"m"(idtr) : "memory");
    out(0x20, 0x11), out(0x21, 0x20), out(0x21, 4), out(0x21, 1), out(0x21, 0xfe);
    out(0x43, 0x34), out(0x40, 59659 & 255), out(0x40, 59659 >> 8); /* 20 Hz */
    out16(PM_STATUS, BUTTON), out16(PM_ENABLE, BUTTON);
    for (u32 tick = 1;; tick++) {
        __asm__ volatile("sti; hlt; cli");
        feed(watchdog);
        if (in16(PM_STATUS) & BUTTON) out16(PM_STATUS, BUTTON), say("button\n");
        char order = in(SCRATCH);
        if (order) out(SCRATCH, 0);
        if (order == 'o') say("off\n"), out16(PM_CONTROL, 0x2000), halt();
        if (order == 'p') say("panic\n"), out(0x505, 1), halt();
        if (order == 'h') say("hang\n"), halt();
        if (order == 'i' || order == 't' || order == 'e') start_watchdog(watchdog = order), feed(watchdog);
        for (int i = 0; i < 4; i++, next = (next + 1031) % pages) if (!page(next, 0)) say("BAD\n");
        if (tick % 5 == 0) say("tick\n");
    }
}
