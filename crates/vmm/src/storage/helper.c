/* Makes the agent's system calls on the VMs' storage, one for each request on its standard input.
 * It decides nothing. `mod.rs` says why it is a process, and what each operation is for. */

#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <poll.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/fanotify.h>
#include <sys/fsuid.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

enum { FIND, FIND_OPEN, STAT, OPEN, READ, SIZE, LOCK, TEST_LOCK, LOCK_TO_WRITE, TEST_WRITE_LOCKS, MARK, TAKE, SEND, COPY, CHOWN, CACHES_WRITES, KEEP, WATCH, EVENTS, LEASE, WATCH_USERS, NEXT_USER, COUNT_USERS };

/* A marker must not outlast a move that was never ordered. */
#define IDLE_MS 300000
#define KEEP_INTERVAL_MS 250

static struct { int64_t operation, fd, number; char path[4096]; } request;
static struct { int64_t result; uint64_t words[11]; } reply;
static struct marker { struct marker *next; char *path; int image, handle; } *markers;

static long describe(int fd, int flags)
{
    unsigned mask = STATX_TYPE | STATX_INO | STATX_SIZE | STATX_BTIME | STATX_MNT_ID | STATX_UID | STATX_GID;
    struct statx file;
    /* Asking the server for mtime would make NFS write back the whole file first. */
    if (flags & AT_STATX_DONT_SYNC)
        mask |= STATX_MTIME | STATX_CTIME;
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
        file.stx_ctime.tv_sec * 1000000000ULL + file.stx_ctime.tv_nsec,
    };
    memcpy(reply.words, words, sizeof words);
    return 0;
}

/* NFS with `root_squash` lets only QEMU's user at an image. With -1 it is root again. */
static void act_as_owner_of(int fd)
{
    struct statx file = { .stx_uid = getuid(), .stx_gid = getgid() };
    int error = errno;
    if (fd >= 0)
        statx(fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_UID | STATX_GID, &file);
    setfsgid(file.stx_gid), setfsuid(file.stx_uid);
    errno = error;
}

static int open_beside(int image, const char *path, int flags)
{
    int fd = open(path, flags, 0444);
    if (fd < 0 && errno == EACCES && ((flags & O_ACCMODE) == O_RDONLY || flags & O_EXCL)) {
        act_as_owner_of(image);
        fd = open(path, flags, 0444);
        act_as_owner_of(-1);
    }
    return fd;
}

/* Makes a file that is removed when this process ends. */
static int make_beside(int image, const char *path, int flags)
{
    int fd = open_beside(image, path, flags | O_CREAT | O_EXCL);
    if (fd < 0)
        return -1;
    struct marker *marker = malloc(sizeof *marker);
    *marker = (struct marker){ markers, strdup(path), image, -1 };
    markers = marker;
    return fd;
}

static long mark(int image, const char *path)
{
    int fd = make_beside(image, path, O_RDONLY);
    if (fd < 0)
        return -1;
    close(fd);
    return markers->handle = open(path, O_PATH);
}

static long caches_writes(int image, const char *path)
{
    enum { CACHESTAT = 451 };
    struct { uint64_t cached, dirty, in_writeback, evicted[2]; } pages = { 0 };
    int fd = make_beside(image, path, O_WRONLY);
    if (fd < 0)
        return -1;
    /* A write-back can come between the two calls. */
    for (int tries = 3; tries && !pages.dirty && pwrite(fd, "", 1, 0) == 1; tries--)
        syscall(CACHESTAT, fd, (uint64_t[2]){ 0, 0 }, &pages, 0);
    close(fd);
    return pages.dirty != 0;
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
    static char buffer[64 << 10];
    long memory = memfd_create("copy", 0), length = 0;
    while (memory >= 0 && limit > 0 && (length = read(fd, buffer, MIN(limit, (int64_t)sizeof buffer))) > 0) {
        if (write(memory, buffer, length) != length)
            return -1;
        limit -= length;
    }
    return length < 0 ? -1 : memory;
}

/* The results are those of `Locked`. */
static long test_lock(int fd, int64_t byte)
{
    struct flock lock = { .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1 };
    if (fcntl(fd, F_OFD_GETLK, &lock) < 0)
        return -1;
    return lock.l_type == F_UNLCK ? 0 : lock.l_start == byte && lock.l_len == 1 ? 2 : 1;
}

static long lock_to_write(int fd, int64_t byte)
{
    struct flock lock = { .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1 };
    return fcntl(fd, F_OFD_SETLK, &lock);
}

static long test_write_locks(int fd, int64_t first)
{
    struct flock lock = { .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = first };
    return fcntl(fd, F_OFD_GETLK, &lock) < 0 ? -1 : lock.l_type != F_UNLCK;
}

/* Whether QEMU's descriptor has a backing file's locks: it forbids writes, and makes none.
 * A writer that is being handed over forbids nothing. */
static int is_backing(pid_t pid, const char *fd)
{
    /* As in `disks/handover.rs`. */
    enum { WRITES = 101, FORBIDS_WRITES = 201 };
    char line[256];
    snprintf(line, sizeof line, "/proc/%d/fdinfo/%.16s", pid, fd);
    FILE *info = fopen(line, "r");
    if (!info)
        return 0;
    int writes = 0, forbids = 0;
    for (long first, last; fgets(line, sizeof line, info);)
        if (sscanf(line, "lock: %*s %*s %*s %*s %*s %*s %ld %ld", &first, &last) == 2) {
            writes |= first <= WRITES && WRITES <= last;
            forbids |= first <= FORBIDS_WRITES && FORBIDS_WRITES <= last;
        }
    fclose(info);
    return forbids && !writes;
}

/* Whether `pid` has the file of `fd` open, other than as a backing file. */
static int may_write(pid_t pid, int fd)
{
    char link[32], ours[4096], theirs[4096];
    sprintf(link, "/proc/self/fd/%d", fd);
    long length = readlink(link, ours, sizeof ours);
    sprintf(link, "/proc/%d/fd", pid);
    DIR *all = length > 0 ? opendir(link) : NULL;
    if (!all)
        return 0;
    int is_found = 0;
    for (struct dirent *it; !is_found && (it = readdir(all));)
        is_found = readlinkat(dirfd(all), it->d_name, theirs, sizeof theirs) == length && !memcmp(ours, theirs, length) &&
                   !is_backing(pid, it->d_name);
    closedir(all);
    return is_found;
}

/* One look can miss a file that is being opened anew, so it takes two. */
static long keep(int fd, pid_t pid)
{
    struct pollfd process = { syscall(SYS_pidfd_open, pid, 0), POLLIN };
    pid_t keeper = process.fd < 0 ? -1 : fork();
    if (keeper)
        return keeper;
    dup2(fd, 0), process.fd = dup2(process.fd, 1), close_range(2, ~0U, 0);
    for (int misses = 0; misses < 2 && poll(&process, 1, KEEP_INTERVAL_MS) <= 0;)
        misses = may_write(pid, 0) ? 0 : misses + 1;
    _exit(0);
}

static long watch(const char *link)
{
    int fd = inotify_init1(IN_NONBLOCK);
    return fd < 0 || inotify_add_watch(fd, link, IN_MODIFY | IN_ATTRIB | IN_CLOSE_WRITE) < 0 ? -1 : fd;
}

/* The events of a file have no name, so each is just its header. One read takes a full queue. */
static long events(int fd)
{
    static char queue[(16384 + 1) * sizeof(struct inotify_event)] __attribute__((aligned));
    long length = read(fd, queue, sizeof queue), kinds = length == sizeof queue ? IN_Q_OVERFLOW : 0;
    for (long at = 0; at < length; at += sizeof(struct inotify_event))
        kinds |= ((struct inotify_event *)(queue + at))->mask;
    return length < 0 && errno != EAGAIN ? -1 : kinds;
}

/* The kernel grants a read lease only while nobody has the file open for writing, and a write lease only
 * while nobody has it open at all. It is given up at once. */
static long lease(const char *link, int kind)
{
    int fd = open(link, O_RDONLY | O_NONBLOCK);
    long is_granted = fd >= 0 && fcntl(fd, F_SETLEASE, kind) == 0;
    close(fd);
    return is_granted;
}

/* Adds a file to the `group`, or to a new one if that is negative. Only a group that names its files by
 * handles hears of a device, and not every file system has those. */
static long watch_users(const char *link, int group, uint32_t events)
{
    struct statx file;
    if (statx(AT_FDCWD, link, AT_STATX_DONT_SYNC, STATX_TYPE, &file) < 0)
        return -1;
    unsigned flags = FAN_CLASS_NOTIF | FAN_NONBLOCK | (S_ISBLK(file.stx_mode) ? FAN_REPORT_FID : 0);
    int fd = group < 0 ? fanotify_init(flags, O_RDONLY) : group;
    return fd < 0 || fanotify_mark(fd, FAN_MARK_ADD, events, AT_FDCWD, link) < 0 ? -1 : fd;
}

/* The kernel counts only each event's header. */
static long count_users(int fd)
{
    int bytes;
    return ioctl(fd, FIONREAD, &bytes) < 0 ? -1 : bytes / (long)FAN_EVENT_METADATA_LEN;
}

/* Gives twice the process's number, and one more if it has done more than open a file. */
static long next_user(int fd)
{
    struct { struct fanotify_event_metadata head; char handle[256]; } event;
    /* The shortest read that succeeds takes just one event. */
    for (size_t length = sizeof event.head; read(fd, &event, length) < 0; length += 4)
        if (errno != EINVAL || length == sizeof event)
            return -1;
    close(event.head.fd);
    if (event.head.mask & FAN_Q_OVERFLOW)
        return 1;
    return 2L * event.head.pid + !!(event.head.mask & (FAN_CLOSE_WRITE | FAN_MODIFY));
}

static long serve(int fd, int64_t number, char *path)
{
    struct flock lock = { .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = number, .l_len = 1 };
    struct open_how how = { .flags = O_PATH | number, .resolve = RESOLVE_NO_MAGICLINKS };
    switch (request.operation) {
    case FIND: return syscall(SYS_openat2, AT_FDCWD, path, &how, sizeof how);
    case FIND_OPEN: return open(path, O_PATH);
    case STAT: return describe(fd, number);
    case OPEN: sprintf(path, "/proc/self/fd/%d", fd); return open_beside(fd, path, number);
    case READ: return pread(fd, reply.words, sizeof reply.words, 0);
    case SIZE: return lseek(fd, 0, SEEK_END);
    case LOCK: return fcntl(fd, F_OFD_SETLK, &lock);
    case TEST_LOCK: return test_lock(fd, number);
    case LOCK_TO_WRITE: return lock_to_write(fd, number);
    case TEST_WRITE_LOCKS: return test_write_locks(fd, number);
    case MARK: return mark(fd, path);
    case TAKE: return (fd = syscall(SYS_pidfd_open, fd, 0)) < 0 ? -1 : syscall(SYS_pidfd_getfd, fd, number, 0);
    case SEND: return send_descriptor(fd, number);
    case COPY: return copy(fd, number);
    case KEEP: return keep(fd, number);
    case WATCH: sprintf(path, "/proc/self/fd/%d", fd); return watch(path);
    case EVENTS: return events(fd);
    case LEASE: sprintf(path, "/proc/self/fd/%d", fd); return lease(path, number);
    case WATCH_USERS: sprintf(path, "/proc/self/fd/%d", fd); return watch_users(path, number >> 32, (uint32_t)number);
    case NEXT_USER: return next_user(fd);
    case COUNT_USERS: return count_users(fd);
    case CHOWN: return fchownat(fd, "", number >> 32, (uint32_t)number, AT_EMPTY_PATH);
    case CACHES_WRITES: return caches_writes(fd, path);
    }
    errno = ENOSYS;
    return -1;
}

int main(void)
{
    close_range(3, ~0U, 0);
    /* The agent's end is this process's cue to tidy up, however the agent is ended. */
    signal(SIGPIPE, SIG_IGN), signal(SIGTERM, SIG_IGN), signal(SIGINT, SIG_IGN);
    /* A writer that comes during a lease sends it. */
    signal(SIGIO, SIG_IGN);
    struct pollfd agent = { STDIN_FILENO, POLLIN };
    while (poll(&agent, 1, markers ? IDLE_MS : -1) > 0 &&
           recv(STDIN_FILENO, &request, sizeof request, MSG_WAITALL) == sizeof request) {
        long result = serve(request.fd, request.number, request.path);
        reply.result = result < 0 ? -errno : result;
        if (write(STDIN_FILENO, &reply, sizeof reply) != sizeof reply)
            break;
    }
    for (; markers; markers = markers->next) {
        /* NFS would only rename a file that is still in use. */
        close(markers->handle);
        if (unlink(markers->path) < 0) {
            act_as_owner_of(markers->image);
            unlink(markers->path);
            act_as_owner_of(-1);
        }
    }
}
