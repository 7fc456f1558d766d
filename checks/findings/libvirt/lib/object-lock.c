/* Preloaded into libvirtd. Whenever it forks while the file $ARMED exists, another of its threads is in the middle of
 * freeing an object, as any of its workers may be. That thread holds the first of GLib's mutexes that this takes. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { G_TYPE_OBJECT = 20 << 2 };

struct meeting { sem_t holds, has_forked; };
static __thread struct meeting *awaited;

void g_mutex_unlock(void *lock)
{
    static void (*unlock)(void *);
    if (!unlock)
        unlock = dlsym(RTLD_NEXT, __func__);
    if (awaited) {
        sem_post(&awaited->holds);
        while (sem_wait(&awaited->has_forked)) {}
        awaited = NULL;
    }
    unlock(lock);
}

static void *free_an_object(void *meeting)
{
    void *object = ((void *(*)(long, ...))dlsym(RTLD_NEXT, "g_object_new"))(G_TYPE_OBJECT, NULL);
    awaited = meeting;
    ((void (*)(void *))dlsym(RTLD_NEXT, "g_object_unref"))(object);
    if (awaited)
        sem_post(&awaited->holds);
    return NULL;
}

static pid_t libvirtd;

/* libvirt passes LD_PRELOAD on to QEMU. */
__attribute__((constructor)) static void start(void)
{
    if (!strcmp(program_invocation_short_name, "libvirtd"))
        libvirtd = getpid();
}

pid_t fork(void)
{
    pid_t (*real_fork)(void) = dlsym(RTLD_NEXT, __func__);
    if (getpid() != libvirtd || access(getenv("ARMED"), F_OK))
        return real_fork();
    struct meeting meeting;
    pthread_t other;
    sem_init(&meeting.holds, 0, 0);
    sem_init(&meeting.has_forked, 0, 0);
    pthread_create(&other, NULL, free_an_object, &meeting);
    while (sem_wait(&meeting.holds)) {}
    pid_t child = real_fork();
    if (child) {
        sem_post(&meeting.has_forked);
        pthread_join(other, NULL);
    }
    return child;
}
