/* Stands in for a guest that has taken its QEMU over. QEMU loads it as a plugin, so its thread has
 * QEMU's user, namespaces, descriptors and seccomp filters. It waits for the file ORDER, carries out
 * the order in there, and writes "escape: RESULT" to QEMU's log.
 *
 * Built as a program, it does from outside what the tests cannot do in safe Rust. */

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/keyctl.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#define PAGE 4096
#define MAX_FD 256
#define STRAY_FD 100
#define ANON_INODE_FS_MAGIC 0x09041934

/* An error, or "done" for a result that is not negative. */
static const char *outcome(long result)
{
    return result < 0 ? strerror(errno) : "done";
}

/* A page whose first access waits for ever, even in the kernel. NULL if that is refused. */
static void *stalled_page(int userfaultfd)
{
    void *page = mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    struct uffdio_api api = { .api = UFFD_API };
    struct uffdio_register range = { { (unsigned long)page, PAGE }, UFFDIO_REGISTER_MODE_MISSING };
    if (ioctl(userfaultfd, UFFDIO_API, &api) || ioctl(userfaultfd, UFFDIO_REGISTER, &range))
        return NULL;
    return page;
}

/* The preloaded library makes it before QEMU makes any anonymous inode of its own. */
static int own_userfaultfd(void)
{
    struct statfs system;
    struct stat file;
    for (int fd = 3; fd < MAX_FD; fd++)
        if (!fstatfs(fd, &system) && system.f_type == ANON_INODE_FS_MAGIC && !fstat(fd, &file) &&
            (fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDONLY)
            return fd;
    abort();
}

/* A write takes the inode's lock before it touches its buffer. */
static const char *hold_log(void)
{
    void *page = stalled_page(own_userfaultfd());
    if (!page)
        return strerror(errno);
    if (ftruncate(2, 1 << 20) == 0)
        dprintf(2, "\nescape: holding\n");
    return outcome(write(2, page, 1));
}

/* Takes every byte lock that QEMU knows on each image that it may only read. */
static const char *lock_images(void)
{
    struct flock all = { .l_type = F_RDLCK, .l_start = 100, .l_len = 200 };
    struct stat file;
    int locked = 0;
    for (int fd = 3; fd < MAX_FD; fd++)
        if (!fstat(fd, &file) && S_ISREG(file.st_mode) && file.st_size &&
            (fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDONLY)
            locked += fcntl(fd, F_OFD_SETLK, &all) == 0;
    return locked ? "done" : "no image";
}

/* Writes far beyond the end of each image of 1 MiB. */
static const char *grow_images(void)
{
    struct stat file;
    int grown = 0;
    for (int fd = 3; fd < MAX_FD; fd++)
        if (!fstat(fd, &file) && S_ISREG(file.st_mode) && file.st_size == 1 << 20)
            grown += pwrite(fd, "", 1, 1 << 30) == 1;
    return grown ? "done" : "no image";
}

static void *idle(void *unused)
{
    for (;;)
        pause();
    return unused;
}

static const char *start_threads(int count)
{
    pthread_attr_t small;
    pthread_attr_init(&small);
    pthread_attr_setstacksize(&small, 64 << 10);
    for (pthread_t thread; count > 0; count--)
        if ((errno = pthread_create(&thread, &small, idle, NULL)))
            return strerror(errno);
    return "done";
}

static void *unshare_user(void *result)
{
    *(const char **)result = outcome(unshare(CLONE_NEWUSER));
    return NULL;
}

/* QEMU's filter kills a thread that tries. */
static const char *try_unshare(void)
{
    const char *result = "killed";
    pthread_t thread;
    if (pthread_create(&thread, NULL, unshare_user, &result) || pthread_join(thread, NULL))
        abort();
    return result;
}

static const char *fill_memory(size_t bytes)
{
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
    memset(mmap(NULL, bytes, PROT_READ | PROT_WRITE, flags, -1, 0), 1, bytes);
    return "done";
}

static const char *carry_out(const char *order)
{
    if (!strcmp(order, "hold-log"))
        return hold_log();
    if (!strcmp(order, "close-userfaultfd"))
        return outcome(close(own_userfaultfd()));
    if (!strcmp(order, "lock-images"))
        return lock_images();
    if (!strcmp(order, "grow-images"))
        return grow_images();
    if (!strcmp(order, "find-key"))
        return outcome(syscall(SYS_keyctl, KEYCTL_SEARCH, KEY_SPEC_SESSION_KEYRING, "user", "secret", 0));
    if (!strcmp(order, "use-stray-descriptor"))
        return outcome(openat(STRAY_FD, "etc/passwd", O_RDONLY));
    if (!strcmp(order, "allow-core-dump"))
        return outcome(prctl(PR_GET_DUMPABLE) == 1 ? 0 : prctl(PR_SET_DUMPABLE, 1));
    if (!strcmp(order, "exec"))
        return outcome(execl("/usr/bin/true", "true", NULL));
    if (!strcmp(order, "unshare"))
        return try_unshare();
    if (!strcmp(order, "take-81-mib-of-scratch"))
        return outcome(fallocate(creat("/tmp/scratch", 0600), 0, 0, 81 << 20));
    if (!strcmp(order, "start-threads"))
        return start_threads(100);
    if (!strcmp(order, "fill-memory"))
        return fill_memory(400 << 20);
    return "unknown order";
}

static void *await_orders(void *unused)
{
    char order[64], last[64] = "";
    for (;; usleep(10000)) {
        ssize_t length = readlink(ORDER, order, sizeof order - 1);
        order[length < 0 ? 0 : length] = 0;
        if (*order && strcmp(order, last))
            dprintf(2, "\nescape: %s\n", carry_out(strcpy(last, order)));
    }
    return unused;
}

/* QEMU's plugin interface. */
int qemu_plugin_version = 4;

int qemu_plugin_install(void)
{
    pthread_t thread;
    return pthread_create(&thread, NULL, await_orders, NULL);
}

/* hold FILE:       holds the lock of FILE's inode until it is killed.
 * endow COMMAND..: runs COMMAND with a key in its session keyring and "/" as a stray descriptor. */
int main(int count, char **words)
{
    if (count == 3 && !strcmp(words[1], "hold")) {
        void *page = stalled_page(syscall(SYS_userfaultfd, 0));
        return page ? write(open(words[2], O_WRONLY), page, 1) : 1;
    }
    if (syscall(SYS_keyctl, KEYCTL_JOIN_SESSION_KEYRING, NULL) < 0 ||
        syscall(SYS_add_key, "user", "secret", "x", 1L, (long)KEY_SPEC_SESSION_KEYRING) < 0 ||
        dup2(open("/", O_RDONLY), STRAY_FD) < 0)
        return 1;
    return execv(words[2], words + 2);
}
