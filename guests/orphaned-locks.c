/* Preloaded into the lab's libvirtd. Between its fork and its exec, the child for a QEMU calls virtlockd, and so takes
 * locks of GLib's. It has one thread, so it would wait for ever for one that another thread had at the fork: about one
 * start in a thousand. Here it takes such a lock over. That bug of libvirt's has its own tests, which do not load this. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/futex.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

/* The C library's function of this name. The first call may come before `start`. */
#define NEXT(name) ({ static typeof(name) *next; next ?: (next = dlsym(RTLD_NEXT, #name)); })

/* The value of a GMutex for which a thread waits. */
enum { CONTENDED = 2 };

static bool is_child;

static void on_fork(void) { is_child = true; }

__attribute__((constructor)) static void start(void)
{
    /* libvirt would pass it on to QEMU. */
    unsetenv("LD_PRELOAD");
    pthread_atfork(NULL, NULL, on_fork);
}

static int take_over(pthread_rwlock_t *lock, int (*try)(pthread_rwlock_t *))
{
    return try(lock) ? pthread_rwlock_init(lock, NULL) ?: try(lock) : 0;
}

int pthread_rwlock_rdlock(pthread_rwlock_t *lock)
{
    return is_child ? take_over(lock, pthread_rwlock_tryrdlock) : NEXT(pthread_rwlock_rdlock)(lock);
}

int pthread_rwlock_wrlock(pthread_rwlock_t *lock)
{
    return is_child ? take_over(lock, pthread_rwlock_trywrlock) : NEXT(pthread_rwlock_wrlock)(lock);
}

/* A GMutex waits by this call. */
long syscall(long number, ...)
{
    long args[6];
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++)
        args[i] = va_arg(list, long);
    va_end(list);
    if (is_child && number == SYS_futex && (int)args[1] == FUTEX_WAIT_PRIVATE && (int)args[2] == CONTENDED && !args[3])
        return *(int *)args[0] = 0;
    return NEXT(syscall)(number, args[0], args[1], args[2], args[3], args[4], args[5]);
}
