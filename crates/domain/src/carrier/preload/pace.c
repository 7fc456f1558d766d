/* Keeps a thread that reads all the RAM from getting ahead of the trimmer.
 *
 * A migration, a save or a dump reads a few MiB, and then writes, or wakes the thread that will. It waits
 * there while the trimmer has its pages to give back. Threads that fill no holes do not wait. */

#include "ram.h"

#include <dlfcn.h>
#include <errno.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

/* A wait is bounded, since a child of QEMU's has no trimmer, and a signal's handler may hold it up. */
#define NAP_NS 500000
#define MAX_NAPS 1000

/* How far the files may grow, in blocks of 512 bytes, before a trimmer that is late matters: 64 MiB. */
#define MAX_GROWTH (128 << 10)

_Atomic int is_trimmer_busy;
_Atomic int64_t trimmer_due_ns = INT64_MAX;

int64_t time_ns(clockid_t clock)
{
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1000000000 + time.tv_nsec;
}

static int is_trimmer_behind(void)
{
    if (is_trimmer_busy || time_ns(CLOCK_MONOTONIC_COARSE) < trimmer_due_ns)
        return is_trimmer_busy;
    struct stat file;
    for (struct region *it = regions; it; it = it->next)
        if (!fstat(it->fd, &file) && file.st_blocks > it->seen_blocks + MAX_GROWTH)
            return 1;
    return 0;
}

static int has_faulted_since_last_look(void)
{
    static __thread long faults __attribute__((tls_model("initial-exec")));
    struct rusage usage = { 0 };
    getrusage(RUSAGE_THREAD, &usage);
    long before = faults;
    faults = usage.ru_minflt;
    return before && faults != before;
}

void keep_pace(void)
{
    int error = errno;
    if (is_trimmer_behind() && has_faulted_since_last_look())
        for (int naps = 0; naps < MAX_NAPS && is_trimmer_behind(); naps++)
            nanosleep(&(struct timespec){ 0, NAP_NS }, NULL);
    errno = error;
}

ssize_t write(int fd, const void *bytes, size_t length)
{
    if (is_repeated_wakeup(fd, bytes, length))
        return length;
    keep_pace();
    return syscall(SYS_write, (long)fd, bytes, length);
}

int pthread_cond_signal(pthread_cond_t *condition)
{
    static int (*_Atomic next)(pthread_cond_t *);
    /* Without a version, some glibcs give the function of 2002. */
    if (!next)
        next = dlvsym(RTLD_NEXT, "pthread_cond_signal", "GLIBC_2.3.2");
    keep_pace();
    return next(condition);
}
