/* Preloaded into a stock QEMU. Only a process itself can create a userfaultfd for its memory, and
 * it has to hold that for life: when the last copy closes, threads that wait for a page read
 * whatever is there. The agent takes a copy from outside, and does everything else.
 *
 * The system call would give an unprivileged process a userfaultfd that fails on faults in kernel
 * mode, such as KVM's. So the agent passes /dev/userfaultfd, which has no such limit.
 *
 * It also takes the RAM file's descriptor from QEMU as soon as that is mapped. With it, a guest
 * that took QEMU over could shrink the file, or grow it until the tmpfs was full.
 *
 * And it drops what QEMU would inherit from whoever started the agent, and forbids a few system
 * calls that QEMU's own seccomp filter allows. */

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/keyctl.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define DEVICE_FD 3
#define IMAGES_FD 4

#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define REFUSE BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM)
#define REFUSE_IF(test, value) BPF_JUMP(BPF_JMP | test | BPF_K, value, 0, 1), REFUSE
#define SKIP_UNLESS(value, count) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 0, count)
#define ALLOW BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)

static struct sock_filter rules[] = {
    /* The 32-bit interfaces number their calls differently. */
    LOAD(arch),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AUDIT_ARCH_X86_64, 1, 0),
    REFUSE,
    LOAD(nr),
    REFUSE_IF(BPF_JGE, __X32_SYSCALL_BIT),
    /* A user's keyring would outlive QEMU, and pass to the next one with the same user id. */
    REFUSE_IF(BPF_JEQ, SYS_keyctl),
    REFUSE_IF(BPF_JEQ, SYS_add_key),
    REFUSE_IF(BPF_JEQ, SYS_request_key),
    /* QEMU only holds its userfaultfd. By using it, QEMU could stall one of its own system calls
     * for ever, with whatever lock the kernel has taken for that call. */
    SKIP_UNLESS(SYS_ioctl, 5),
    LOAD(args[1]),
    BPF_STMT(BPF_ALU | BPF_AND | BPF_K, _IOC_TYPEMASK << _IOC_TYPESHIFT),
    REFUSE_IF(BPF_JEQ, UFFDIO << _IOC_TYPESHIFT),
    ALLOW,
    SKIP_UNLESS(SYS_prctl, 3),
    LOAD(args[0]),
    REFUSE_IF(BPF_JEQ, PR_SET_DUMPABLE),
    ALLOW,
};

static void require(long result, const char *failure)
{
    if (result < 0) {
        perror(failure);
        _exit(1);
    }
}

/* The disk images come from the storage helper, each with the number that QEMU expects it to have.
 * The agent never holds them, since even closing one waits for its storage. */
static void receive_images(void)
{
    for (;;) {
        int number, fd;
        union { char bytes[CMSG_SPACE(sizeof fd)]; struct cmsghdr align; } control;
        struct msghdr message = {
            .msg_iov = &(struct iovec){ &number, sizeof number }, .msg_iovlen = 1,
            .msg_control = &control, .msg_controllen = sizeof control,
        };
        long length = recvmsg(IMAGES_FD, &message, 0);
        if (length == 0)
            break;
        require(length == sizeof number && CMSG_FIRSTHDR(&message) ? 0 : -1, "cannot receive a disk image");
        memcpy(&fd, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof fd);
        require(dup2(fd, number), "cannot take a disk image");
        close(fd);
    }
    close(IMAGES_FD);
}

__attribute__((constructor)) static void start(void)
{
    unsetenv("LD_PRELOAD");
    require(close_range(atoi(getenv("DECANT_FIRST_STRAY_FD")), ~0U, 0), "cannot close descriptors");
    receive_images();
    /* This fails only where there are no keyrings, or a container forbids them. */
    syscall(SYS_keyctl, KEYCTL_JOIN_SESSION_KEYRING, NULL);

    require(ioctl(DEVICE_FD, USERFAULTFD_IOC_NEW, O_CLOEXEC | O_NONBLOCK), "cannot create a userfaultfd");
    close(DEVICE_FD);
    /* A guest that crashes QEMU must not fill a disk with a core dump. */
    prctl(PR_SET_DUMPABLE, 0);

    struct sock_fprog filter = { sizeof rules / sizeof *rules, rules };
    require(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &filter),
            "cannot install a seccomp filter");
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
        require(dup3(null, fd, O_CLOEXEC), "cannot close the RAM file");
        close(null);
    }
    return mapped;
}
