/* A Multiboot guest that is small enough to run under two emulators. It fills 32 MiB, and then checks and
 * rewrites some of those pages, lap after lap. It prints "tick" after each lap, or "FAIL".
 *
 * With "nest" on its command line, all of each lap is the work of an inner guest, which it runs by AMD's SVM. */

#include <stdint.h>

#define FILLED_PAGES 8192
#define WRITTEN_PAGES 512
#define PAGE_WORDS 1024

__asm__(".text\n.align 4\n.long 0x1BADB002, 0, -0x1BADB002\n"
        ".globl _start\n_start: mov $0x1f0000, %esp\npush %ebx\ncall main");

static volatile uint32_t *const pages = (uint32_t *)(4 << 20), *const vmcb = (uint32_t *)0x300000;
static volatile uint32_t turn, wrong;

static void say(const char *text)
{
    while (*text)
        __asm__ volatile("outb %0, %1" ::"a"(*text++), "Nd"((short)0x3f8));
}

/* A page's first word counts its laps, and its others follow from its number. */
static uint32_t word(uint32_t index)
{
    return index % PAGE_WORDS ? (index ^ index >> 7) * 2654435761u : 0;
}

static void work(void)
{
    for (int i = 0; i < 8; i++, turn++) {
        uint32_t first = turn % WRITTEN_PAGES * (FILLED_PAGES / WRITTEN_PAGES) * PAGE_WORDS;
        wrong += pages[first]++ != turn / WRITTEN_PAGES;
        for (uint32_t at = first + 1; at < first + FILLED_PAGES / WRITTEN_PAGES * PAGE_WORDS; at += 64)
            wrong += pages[at] != word(at);
        for (volatile int spin = 0; spin < 20000; spin++) {}
    }
}

static void inner(void)
{
    work();
    __asm__ volatile("vmmcall");
}

/* The offsets are those of the VMCB, in volume 2 of AMD's manual. */
#define VMCB(offset) vmcb[(offset) / 4]
#define EXIT_VMMCALL 0x81

static void prepare_inner(void)
{
    /* KVM allows VMRUN only with paging. These are pages of 4 MiB, each at its own address. */
    volatile uint32_t *directory = (uint32_t *)0x302000;
    for (uint32_t i = 0; i < 1024; i++)
        directory[i] = i << 22 | 0xe3;
    __asm__ volatile("mov %0, %%cr3; mov %1, %%cr4; mov %2, %%cr0" ::"r"(directory), "r"(16), "r"(0x80000011));
    /* EFER.SVME, and VM_HSAVE_PA. */
    __asm__ volatile("wrmsr" ::"c"(0xc0000080), "a"(1 << 12), "d"(0));
    __asm__ volatile("wrmsr" ::"c"(0xc0010117), "a"(0x301000), "d"(0));

    for (int i = 0; i < PAGE_WORDS; i++)
        vmcb[i] = 0;
    /* It intercepts a shutdown, VMRUN and VMMCALL, and has address space 1. */
    VMCB(0xc) = 1u << 31, VMCB(0x10) = 3, VMCB(0x58) = 1;
    /* ES, CS, SS and DS are flat. */
    for (int i = 0; i < 4; i++)
        VMCB(0x400 + 16 * i) = i == 1 ? 0xc9b << 16 | 8 : 0xc93 << 16 | 16, VMCB(0x404 + 16 * i) = -1;
    /* EFER, CR0, DR7, RFLAGS and PAT. */
    VMCB(0x4d0) = 1 << 12, VMCB(0x558) = 0x11, VMCB(0x560) = 0x400, VMCB(0x570) = 2;
    VMCB(0x668) = VMCB(0x66c) = 0x70406;
}

static void run_inner(void)
{
    /* RIP and RSP. */
    VMCB(0x578) = (uint32_t)inner, VMCB(0x5d8) = 0x1e0000;
    __asm__ volatile("pusha; vmrun; popa" ::"a"(vmcb) : "memory");
    wrong += VMCB(0x70) != EXIT_VMMCALL;
}

void main(uint32_t *multiboot)
{
    int nests = 0;
    for (const char *word = (char *)multiboot[4]; *word; word++)
        nests |= word[0] == ' ' && word[1] == 'n';
    for (uint32_t i = 0; i < FILLED_PAGES * PAGE_WORDS; i++)
        pages[i] = word(i);
    if (nests)
        prepare_inner();
    for (;;) {
        (nests ? run_inner : work)();
        if (turn % WRITTEN_PAGES == 0) {
            say(wrong ? "FAIL\n" : "tick\n");
            wrong = 0;
        }
    }
}
