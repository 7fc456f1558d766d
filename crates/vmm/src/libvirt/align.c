/* Preloaded into the QEMU of an arriving libvirt domain, so that its RAM gets huge mappings.
 *
 * QEMU aligns RAM in a file only to that file system's page size, which is 4 KiB on a tmpfs, and no
 * XML asks for more. It first reserves the range and a guard page, with PROT_NONE, and then maps the
 * file over that. So it is enough to align the reservation. */

#define _GNU_SOURCE
#include <stdint.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#define HUGE_PAGE ((size_t)2 << 20)
#define GUARD_PAGE 4096

void *mmap64(void *hint, size_t length, int protection, int flags, int fd, off64_t offset)
{
    int is_for_ram = !hint && protection == PROT_NONE && fd == -1 && length > HUGE_PAGE &&
                     length % (HUGE_PAGE / 2) == GUARD_PAGE;
    size_t slack = is_for_ram ? HUGE_PAGE : 0;
    char *start = (char *)syscall(SYS_mmap, hint, length + slack, (long)protection, (long)flags, (long)fd, offset);
    if (!is_for_ram || start == MAP_FAILED)
        return start;

    size_t before = -(uintptr_t)start % HUGE_PAGE;
    if (before)
        munmap(start, before);
    munmap(start + before + length, slack - before);
    return start + before;
}
