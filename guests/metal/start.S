/* Takes every vCPU to 64-bit user mode and calls work(its number).
 *
 * User mode, because some KVM backends run only that at full speed. There are no interrupts and no
 * handlers, so any exception resets the machine. */

#define GIB_MAPPED      72
#define MAX_CPUS        16
#define STACK_SHIFT     12
#define TRAMPOLINE      0x7000
#define APIC_ENABLE     0xfee000f0
#define APIC_COMMAND    0xfee00300
#define ALL_OTHERS      0xc4000
#define OPEN_TO_ALL     0x67            /* present, writable, user, accessed, dirty */
#define HUGE            0x80
#define KVM_PAGES       (6 << 20)       /* as in work.c */
#define KVM_PAGES_SHIFT 13
#define ENABLE          1
#define MSR_KVM_SYSTEM_TIME 0x4b564d01
#define MSR_KVM_STEAL_TIME  0x4b564d03
#define SELECTOR(name)  (name - segments)

/* The PVH note: QEMU's -kernel enters here, in 32-bit protected mode. */
        .section .note.pvh, "a", @note
        .balign 4
        .long   4, 4, 18
        .asciz  "Xen"
        .long   first_cpu

        .text
        .code32
        .globl  first_cpu
first_cpu:
        cld
        mov     $trampoline, %esi
        mov     $TRAMPOLINE, %edi
        mov     $(trampoline_end - trampoline), %ecx
        rep movsb
        movl    $0x100, APIC_ENABLE
        movl    $(ALL_OTHERS | 0x500), APIC_COMMAND                     /* INIT */
        movl    $(ALL_OTHERS | 0x600 | TRAMPOLINE >> 12), APIC_COMMAND  /* start-up */
        lgdt    segment_table

every_cpu:
        mov     $SELECTOR(data), %eax
        mov     %eax, %ss
        mov     %eax, %ds
        mov     $level4, %eax
        mov     %eax, %cr3
        mov     $(1 << 5), %eax         /* physical address extension */
        mov     %eax, %cr4
        mov     $0xc0000080, %ecx       /* EFER: long mode */
        rdmsr
        bts     $8, %eax
        wrmsr
        mov     $0x80010011, %eax       /* paging */
        mov     %eax, %cr0
        ljmp    $SELECTOR(code64), $1f

        .code64
1:      mov     $1, %edi
        lock xadd %edi, cpus_started

        /* KVM itself writes to these two records, through its own mapping of the guest's RAM. */
        mov     %edi, %eax
        shl     $KVM_PAGES_SHIFT, %eax
        add     $(KVM_PAGES + ENABLE), %eax
        xor     %edx, %edx
        mov     $MSR_KVM_SYSTEM_TIME, %ecx
        wrmsr
        add     $4096, %eax
        mov     $MSR_KVM_STEAL_TIME, %ecx
        wrmsr

        mov     %edi, %eax
        shl     $STACK_SHIFT, %eax
        lea     (stacks + (1 << STACK_SHIFT) - 8)(%rax), %rax
        mov     %rax, %rsp
        push    $(SELECTOR(user_data) + 3)
        push    %rax
        push    $2                      /* flags */
        push    $(SELECTOR(user_code) + 3)
        push    $work
        iretq

/* The other vCPUs start in real mode, at a copy of this. */
        .code16
trampoline:
        lgdtl   %cs:(segment_table - trampoline)
        mov     $1, %ax
        lmsw    %ax
        ljmpl   $SELECTOR(code32), $every_cpu
segment_table:
        .word   segments_end - segments - 1
        .long   segments
trampoline_end:

        .data
        .balign 4096
/* Virtual addresses are physical ones. */
level4: .quad   level3 + OPEN_TO_ALL
        .balign 4096
level3: .rept   GIB_MAPPED
        .quad   level2 + (. - level3) * 512 + OPEN_TO_ALL
        .endr
        .balign 4096
level2: .rept   GIB_MAPPED * 512
        .quad   ((. - level2) << 18) + HUGE + OPEN_TO_ALL
        .endr

stacks: .skip   MAX_CPUS << STACK_SHIFT

segments:       .quad   0
code32:         .quad   0x00cf9b000000ffff
code64:         .quad   0x00209b0000000000
data:           .quad   0x00cf93000000ffff
user_data:      .quad   0x00cff3000000ffff
user_code:      .quad   0x0020fb0000000000
segments_end:

cpus_started:   .long   0

        .section .note.GNU-stack, "", @progbits
