/* Preloaded into libvirtd. A child of it that wants one of GLib's read-write locks before its exec
 * would hang if another thread had held that lock at the fork. Here such a child always fails. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <unistd.h>

static pid_t libvirtd;

/* libvirt passes LD_PRELOAD on to QEMU. */
__attribute__((constructor)) static void start(void)
{
    if (!strcmp(program_invocation_short_name, "libvirtd"))
        libvirtd = getpid();
}

static void take(const char *name, void *lock)
{
    if (libvirtd && getpid() != libvirtd)
        _exit(1);
    ((void (*)(void *))dlsym(RTLD_NEXT, name))(lock);
}

void g_rw_lock_reader_lock(void *lock) { take(__func__, lock); }
void g_rw_lock_writer_lock(void *lock) { take(__func__, lock); }
