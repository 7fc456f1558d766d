/* Preloaded on a host, it makes the storage finish QEMU's writes out of order: while /run/slow-writes exists, one in ten takes up to 100 ms.
 * While /run/stalled-writes exists, each takes 300 ms, and a flush that does not wait for it comes first. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static void dawdle(void) {
    if (strncmp(program_invocation_short_name, "qemu-system", 11)) return;
    if (!access("/run/stalled-writes", F_OK)) usleep(300000);
    else if (random() % 10 == 0 && !access("/run/slow-writes", F_OK)) usleep(random() % 100000);
}

ssize_t pwrite64(int file, const void *data, size_t bytes, off64_t offset) { return dawdle(), syscall(SYS_pwrite64, file, data, bytes, offset); }

ssize_t pwritev64(int file, const struct iovec *parts, int count, off64_t offset) { return dawdle(), syscall(SYS_pwritev, file, parts, count, offset, 0); }

ssize_t pwritev64v2(int file, const struct iovec *parts, int count, off64_t offset, int flags) {
    return dawdle(), syscall(SYS_pwritev2, file, parts, count, offset, 0, flags);
}
