/* A Multiboot guest. It counts in each page of 16 MiB, and prints "BAD" if one has not the last count. With an N on its command line,
 * those are the first of its NVDIMM, at 4 GiB. It prints "tick" every 64 passes. */
typedef unsigned u32;
__asm__(".section .text.boot\n.align 4\n.long 0x1BADB002, 0, -0x1BADB002\n.globl _start\n_start: mov $0x1f0000, %esp\npush %ebx\ncall main\n.text");
static void say(const char *s) { while (*s) __asm__ volatile("outb %0, %1" ::"a"(*s++), "Nd"((short)0x3f8)); }
void main(u32 *info) {
    u32 *directory = (u32 *)0x200000, high = 0;
    for (char *c = (char *)info[4]; *c; c++) high |= c[0] == ' ' && c[1] == 'N';
    directory[0] = 0x83;
    for (u32 i = 0; i < 4; i++) directory[1 + i] = (high ? i << 22 | 1 << 13 : (i + 1) << 22) | 0x83;
    __asm__ volatile("mov %0, %%cr3\nmov %1, %%cr4\nmov %2, %%cr0" ::"r"(directory), "r"(0x10), "r"(0x80000011) : "memory");
    for (u32 count = 0;; count++) {
        int wrong = 0;
        for (volatile u32 *p = (u32 *)(4 << 20); p < (u32 *)(20 << 20); p += 1024) wrong |= count && *p != count, *p = count + 1;
        if (wrong) say("BAD\n");
        if (count % 64 == 0) say("tick\n");
    }
}
