/* Makes the agent's system calls on the VMs' storage, one for each request on its standard input.
 * It decides nothing. `mod.rs` says why it is a process, and what each operation is for. */

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <poll.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/fsuid.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <stdio.h>
#include <unistd.h>

enum { FIND, FIND_OPEN, STAT, OPEN, READ, SIZE, LOCK, TEST_LOCK, MARK, TAKE, SEND, COPY, CHOWN };

/* A marker must not outlast a move that was never ordered. */
#define IDLE_MS 300000

static struct { int64_t operation, fd, number; char path[4096]; } request;
static struct { int64_t result; uint64_t words[10]; } reply;
static struct marker { struct marker *next; char *path; } *markers;

static long describe(int fd, int flags)
{
    /* Asking for mtime would make NFS write back the whole file first. */
    unsigned mask = STATX_TYPE | STATX_INO | STATX_SIZE | STATX_BTIME | STATX_MNT_ID | STATX_UID | STATX_GID;
    struct statx file;
    if (statx(fd, "", AT_EMPTY_PATH | flags, mask, &file) < 0)
        return -1;
    uint64_t words[] = {
        file.stx_mode,
        makedev(file.stx_dev_major, file.stx_dev_minor),
        makedev(file.stx_rdev_major, file.stx_rdev_minor),
        file.stx_ino,
        file.stx_size,
        file.stx_mask & STATX_BTIME ? file.stx_btime.tv_sec * 1000000000ULL + file.stx_btime.tv_nsec : 0,
        file.stx_mtime.tv_sec * 1000000000ULL + file.stx_mtime.tv_nsec,
        file.stx_mnt_id,
        file.stx_uid,
        file.stx_gid,
    };
    memcpy(reply.words, words, sizeof words);
    return 0;
}

static long mark(const char *path)
{
    int fd = open(path, O_RDONLY | O_CREAT | O_EXCL, 0444);
    if (fd < 0)
        return -1;
    struct marker *marker = malloc(sizeof *marker);
    *marker = (struct marker){ markers, strdup(path) };
    markers = marker;
    return fd;
}

/* Standard output is a socket. The receiver gives `fd` that `number`. */
static long send_descriptor(int fd, int number)
{
    union { char bytes[CMSG_SPACE(sizeof fd)]; struct cmsghdr align; } control = { 0 };
    struct msghdr message = {
        .msg_iov = &(struct iovec){ &number, sizeof number }, .msg_iovlen = 1,
        .msg_control = &control, .msg_controllen = sizeof control,
    };
    struct cmsghdr *header = CMSG_FIRSTHDR(&message);
    *header = (struct cmsghdr){ CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS };
    memcpy(CMSG_DATA(header), &fd, sizeof fd);
    /* QEMU's locks belong to the open file, so a copy here would keep them after QEMU has gone. */
    return sendmsg(STDOUT_FILENO, &message, 0) < 0 ? -1 : close(fd);
}

static long copy(int fd, int64_t limit)
{
    static char buffer[1 << 20];
    long memory = memfd_create("copy", 0), length = 0;
    while (memory >= 0 && limit > 0 && (length = read(fd, buffer, MIN(limit, (int64_t)sizeof buffer))) > 0) {
        if (write(memory, buffer, length) != length)
            return -1;
        limit -= length;
    }
    return length < 0 ? -1 : memory;
}

/* NFS with `root_squash` may let only an image's owner read it. */
static long reopen(int fd, int flags, char *path)
{
    struct statx file;
    sprintf(path, "/proc/self/fd/%d", fd);
    long opened = open(path, flags);
    if (opened >= 0 || errno != EACCES || (flags & O_ACCMODE) != O_RDONLY ||
        statx(fd, "", AT_EMPTY_PATH, STATX_UID, &file) < 0)
        return opened;
    int own = setfsuid(file.stx_uid);
    opened = open(path, flags);
    setfsuid(own);
    return opened;
}

static long serve(int fd, int64_t number, char *path)
{
    struct flock lock = { .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = number, .l_len = 1 };
    struct open_how how = { .flags = O_PATH | number, .resolve = RESOLVE_NO_MAGICLINKS };
    switch (request.operation) {
    case FIND: return syscall(SYS_openat2, AT_FDCWD, path, &how, sizeof how);
    case FIND_OPEN: return open(path, O_PATH);
    case STAT: return describe(fd, number);
    case OPEN: return reopen(fd, number, path);
    case READ: return pread(fd, reply.words, sizeof reply.words, 0);
    case SIZE: return lseek(fd, 0, SEEK_END);
    case LOCK: return fcntl(fd, F_OFD_SETLK, &lock);
    case TEST_LOCK: lock.l_type = F_WRLCK; return fcntl(fd, F_OFD_GETLK, &lock) < 0 ? -1 : lock.l_type == F_UNLCK ? 0 : 1 + (lock.l_start == number && lock.l_len == 1);
    case MARK: return mark(path);
    case TAKE: return (fd = syscall(SYS_pidfd_open, fd, 0)) < 0 ? -1 : syscall(SYS_pidfd_getfd, fd, number, 0);
    case SEND: return send_descriptor(fd, number);
    case COPY: return copy(fd, number);
    case CHOWN: return fchownat(fd, "", number >> 32, (uint32_t)number, AT_EMPTY_PATH);
    }
    errno = ENOSYS;
    return -1;
}

int main(void)
{
    close_range(3, ~0U, 0);
    /* The agent's end is this process's cue to tidy up, however the agent is ended. */
    signal(SIGPIPE, SIG_IGN), signal(SIGTERM, SIG_IGN), signal(SIGINT, SIG_IGN);
    struct pollfd agent = { STDIN_FILENO, POLLIN };
    while (poll(&agent, 1, markers ? IDLE_MS : -1) > 0 &&
           recv(STDIN_FILENO, &request, sizeof request, MSG_WAITALL) == sizeof request) {
        long result = serve(request.fd, request.number, request.path);
        reply.result = result < 0 ? -errno : result;
        if (write(STDIN_FILENO, &reply, sizeof reply) != sizeof reply)
            break;
    }
    /* NFS would only rename a file that is still open. */
    close_range(3, ~0U, 0);
    for (; markers; markers = markers->next)
        unlink(markers->path);
}
