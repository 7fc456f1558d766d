/* Preloaded into a stock QEMU. Only a process itself can create a userfaultfd for its memory, and
 * it has to hold that for life: when the last copy closes, threads that wait for a page read
 * whatever is there. The agent takes a copy from outside, and does everything else.
 *
 * The system call would give an unprivileged process a userfaultfd that fails on faults in kernel
 * mode, such as KVM's. So the agent passes /dev/userfaultfd, which has no such limit.
 *
 * It also takes the RAM file's descriptor from QEMU as soon as that is mapped. With it, a guest
 * that took QEMU over could shrink the file, or grow it until the tmpfs was full. */

#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define DEVICE_FD 3

__attribute__((constructor)) static void hold_userfaultfd(void)
{
    unsetenv("LD_PRELOAD");
    if (ioctl(DEVICE_FD, USERFAULTFD_IOC_NEW, O_CLOEXEC | O_NONBLOCK) < 0) {
        perror("cannot create a userfaultfd");
        _exit(1);
    }
    close(DEVICE_FD);
    /* A guest that crashes QEMU must not fill a disk with a core dump. */
    prctl(PR_SET_DUMPABLE, 0);
}

/* RAM is the only file with a name that QEMU's user owns and maps shared. */
static int is_ram(int flags, int fd)
{
    struct stat file;
    return (flags & MAP_SHARED) && fstat(fd, &file) == 0 && S_ISREG(file.st_mode) &&
           file.st_nlink > 0 && file.st_uid == getuid();
}

void *mmap64(void *hint, size_t length, int protection, int flags, int fd, off64_t offset)
{
    void *mapped = (void *)syscall(SYS_mmap, hint, length, (long)protection, (long)flags, (long)fd, offset);
    if (mapped != MAP_FAILED && is_ram(flags, fd)) {
        /* QEMU keeps the number, so that must not go to another file. */
        int null = open("/dev/null", O_RDONLY | O_CLOEXEC);
        if (null < 0 || dup3(null, fd, O_CLOEXEC) < 0) {
            perror("cannot close the RAM file");
            _exit(1);
        }
        close(null);
    }
    return mapped;
}
