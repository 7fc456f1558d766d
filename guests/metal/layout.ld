/* Everything lies between 1 MiB and the mailbox at 4 MiB. */
ENTRY(first_cpu)

PHDRS {
    all PT_LOAD;
    note PT_NOTE;
}

SECTIONS {
    . = 1M;
    .note : { *(.note.pvh) } :all :note
    .all : { *(.text*) *(.rodata*) *(.data*) *(.bss*) } :all
    ASSERT(. <= 4M, "the guest overlaps its mailbox")
    /DISCARD/ : { *(.note*) *(.comment) }
}
