/* Preloaded into a stock QEMU. Only a process itself can create a userfaultfd for its memory, and
 * it has to hold that for life: when the last copy closes, threads that wait for a page read
 * whatever is there. The agent takes a copy from outside, and does everything else.
 *
 * The system call would give an unprivileged process a userfaultfd that fails on faults in kernel
 * mode, such as KVM's. So the agent passes /dev/userfaultfd, which has no such limit.
 *
 * It also maps the RAM file and closes it, before QEMU reads any image. With a descriptor, whoever
 * took QEMU over could shrink the file, or grow it until the tmpfs was full. QEMU opens and maps a
 * decoy, and gets this mapping instead.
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
#define DECOY "/dev/decoy"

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

static void *ram;
static size_t ram_bytes;

/* The agent looks for a writable mapping, so a QEMU that never takes this one fails its launch. */
static void map_ram(int fd)
{
    ram_bytes = lseek(fd, 0, SEEK_END);
    ram = (void *)syscall(SYS_mmap, NULL, ram_bytes, (long)PROT_NONE, (long)MAP_SHARED, (long)fd, 0L);
    require((long)ram, "cannot map the RAM file");
    close(fd);
}

__attribute__((constructor)) static void start(void)
{
    unsetenv("LD_PRELOAD");
    require(close_range(atoi(getenv("DECANT_FIRST_STRAY_FD")), ~0U, 0), "cannot close descriptors");
    map_ram(atoi(getenv("DECANT_RAM_FD")));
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

static int is_decoy(int fd)
{
    struct stat file, decoy;
    return fstat(fd, &file) == 0 && stat(DECOY, &decoy) == 0 && file.st_dev == decoy.st_dev &&
           file.st_ino == decoy.st_ino;
}

void *mmap64(void *hint, size_t length, int protection, int flags, int fd, off64_t offset)
{
    if (!(flags & MAP_SHARED) || !is_decoy(fd))
        return (void *)syscall(SYS_mmap, hint, length, (long)protection, (long)flags, (long)fd, offset);

    errno = EINVAL;
    require(ram && flags & MAP_FIXED && length == ram_bytes && !offset ? 0 : -1, "cannot map the RAM that way");
    require((long)mremap(ram, length, length, MREMAP_MAYMOVE | MREMAP_FIXED, hint), "cannot move the RAM");
    require(mprotect(hint, length, protection), "cannot make the RAM writable");
    ram = NULL;
    /* QEMU keeps the number, and must not believe that it can punch holes with it. */
    int null = open("/dev/null", O_RDONLY | O_CLOEXEC);
    require(dup3(null, fd, O_CLOEXEC), "cannot close the decoy");
    close(null);
    return hint;
}
