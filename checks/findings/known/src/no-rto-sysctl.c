// Preloaded into the lab. The sysctl tcp_rto_max_ms is missing, as it is before Linux 6.15.
#define _GNU_SOURCE
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int statx(int directory, const char *path, int flags, unsigned mask, void *result) {
    if (path && strstr(path, "tcp_rto_max_ms"))
        return errno = ENOENT, -1;
    return syscall(SYS_statx, directory, path, flags, mask, result);
}
