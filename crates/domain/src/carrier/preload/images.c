/* Holds a QEMU that libvirt brings by itself to the images that were proven.
 *
 * QEMU opens each image's path as it starts, and again as it takes the disks over, just before the guest runs.
 * No agent has a turn in between, and a mount may have given the path another file by then. So until the guest
 * runs, a path is opened again by way of the descriptor that QEMU has for it. */

#undef _FORTIFY_SOURCE
#include "ram.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

/* As long as an agent waits for the domain that it has admitted. A dead one leaves its list behind. */
#define LIST_LIFETIME_S 600

/* A file or block device that QEMU has opened. It may have closed that since. */
struct image {
    struct image *next;
    int fd, access;
    struct stat file;
    char path[];
};

static struct image *_Atomic images;

/* Set from the start of an incoming migration until the guest runs. */
static _Atomic int is_arriving;

/* Has the links 0, 1 and so on, each to `DEVICE INODE PATH` of a proven image. See `disks/pins.rs`. */
static char list[128];

__attribute__((constructor)) static void read_arguments(int count, char **all)
{
    for (int i = 1; i + 1 < count; i++) {
        is_arriving |= !strcmp(all[i], "-incoming");
        if (!strcmp(all[i], "-uuid"))
            snprintf(list, sizeof list, "/run/libvirt/decant-proven-%s", all[i + 1]);
    }
}

static int is_same(const struct stat *file, unsigned long device, unsigned long inode)
{
    return S_ISBLK(file->st_mode) ? file->st_rdev == device && !inode : file->st_dev == device && file->st_ino == inode;
}

static int is_image(const struct stat *file, const struct image *image)
{
    const struct stat *own = &image->file;
    return S_ISBLK(own->st_mode) ? is_same(file, own->st_rdev, 0) : is_same(file, own->st_dev, own->st_ino);
}

/* Whether the agent has proven another file at that path. */
static int is_unproven(const char *path, const struct stat *file)
{
    struct stat made;
    if (stat(list, &made) || time(NULL) - made.st_mtime > LIST_LIFETIME_S)
        return 0;
    for (unsigned number = 0;; number++) {
        char link[sizeof list + 16], entry[PATH_MAX] = "";
        unsigned long device, inode;
        int start = 0;
        snprintf(link, sizeof link, "%s/%u", list, number);
        if (readlink(link, entry, sizeof entry - 1) < 0)
            return 0;
        if (sscanf(entry, "%lu %lu %n", &device, &inode, &start) == 2 && !strcmp(entry + start, path))
            return !is_same(file, device, inode);
    }
}

/* QEMU's descriptor for a path that now leads elsewhere, if this open is to change its access. Otherwise -1. */
static int find_displaced(const char *path, int access)
{
    struct stat file;
    for (struct image *it = images; it; it = it->next)
        if (it->access != access && !strcmp(it->path, path) && !fstat(it->fd, &file) && is_image(&file, it))
            return !stat(path, &file) && is_image(&file, it) ? -1 : it->fd;
    return -1;
}

static int open_image(const char *path, int flags)
{
    char own[32];
    int access = flags & O_ACCMODE, displaced = find_displaced(path, access);
    snprintf(own, sizeof own, "/proc/self/fd/%d", displaced);
    int fd = syscall(SYS_openat, (long)AT_FDCWD, displaced < 0 ? path : own, (long)flags);
    struct stat file;
    if (fd < 0 || fstat(fd, &file) || !(S_ISREG(file.st_mode) || S_ISBLK(file.st_mode)))
        return fd;
    struct image *image = is_unproven(path, &file) ? NULL : malloc(sizeof *image + strlen(path) + 1);
    if (!image) {
        fprintf(stderr, "decant: `%s` has changed since it was proven\n", path);
        close(fd);
        errno = ESTALE;
        return -1;
    }
    *image = (struct image){ .next = images, .fd = fd, .access = access, .file = file };
    strcpy(image->path, path);
    while (!atomic_compare_exchange_weak(&images, &image->next, image))
        ;
    return fd;
}

/* QEMU always passes a mode for an image, so it never calls glibc's fortified variant for one. */
int open64(const char *path, int flags, ...)
{
    va_list rest;
    va_start(rest, flags);
    long mode = va_arg(rest, unsigned);
    va_end(rest);
    /* In a move by the engine, the agent checks the files before the guest runs. */
    if (is_arriving && is_being_prepared())
        is_arriving = 0;
    if (is_arriving && *path == '/' && !(flags & (O_CREAT | O_TMPFILE | O_PATH)))
        return open_image(path, flags);
    return syscall(SYS_openat, (long)AT_FDCWD, path, (long)flags, mode);
}

void on_message(const void *bytes, size_t length)
{
    static const char resume[] = "\"event\": \"RESUME\"";
    if (is_arriving && memmem(bytes, length, resume, sizeof resume - 1))
        is_arriving = 0;
}
