/* Spares QEMU's monitor the system calls that it makes for each byte of a command.
 *
 * QEMU polls, reads one byte, and polls again. libvirt sends 60 KB as it starts a QEMU, and 1.5 KB in the
 * guest's pause. So the first read peeks at all that has come, and the polls and reads that follow are
 * answered from that copy. QEMU gets the same bytes and descriptors, in the same order.
 * See journal/a-domains-fixed-costs.md. */

#include "ram.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <poll.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

/* How libvirt names the monitor's socket, in the domain's private directory. */
#define MONITOR_NAME "/monitor.sock"

/* The monitor's thread polls fewer descriptors than this. */
#define MAX_OTHERS 16

/* A copy of the socket's first bytes. It lasts only while the thread takes turns at polling and reading. */
static __thread struct {
    /* QEMU's descriptor, and one of our own, since another thread may close that. */
    int fd, kept_fd;
    /* How many bytes were copied, and how many of those QEMU has had. */
    size_t length, given;
    int has_polled;
    /* See `feed_reader`. */
    int may_feed, is_feeding;
    /* The other descriptors that the thread polls. A bit of `woken` says that it has signalled that one. */
    int others[MAX_OTHERS];
    unsigned other_count, woken;
    char bytes[512];
} peeked __attribute__((tls_model("initial-exec")));

/* Takes the bytes that QEMU has had out of the socket, and forgets the rest. */
static void drop_peeked(void)
{
    if (!peeked.length)
        return;
    recv(peeked.kept_fd, peeked.bytes, peeked.given, MSG_DONTWAIT);
    close(peeked.kept_fd);
    peeked.length = peeked.given = peeked.other_count = peeked.woken = 0;
}

static int is_monitor(int fd)
{
    struct sockaddr_un address = { 0 };
    socklen_t length = sizeof address - 1;
    if (getsockname(fd, (struct sockaddr *)&address, &length) || address.sun_family != AF_UNIX)
        return 0;
    const char *name = strrchr(address.sun_path, '/');
    return name && !strcmp(name, MONITOR_NAME);
}

/* Copies nothing if a descriptor comes with the bytes, since only a real read can deliver that. */
static void peek(int fd)
{
    if (!is_monitor(fd) || (peeked.kept_fd = fcntl(fd, F_DUPFD_CLOEXEC, 0)) < 0)
        return;
    struct msghdr message = { .msg_iov = &(struct iovec){ peeked.bytes, sizeof peeked.bytes }, .msg_iovlen = 1 };
    ssize_t length = syscall(SYS_recvmsg, (long)peeked.kept_fd, &message, (long)(MSG_PEEK | MSG_DONTWAIT));
    if (length > 0 && !(message.msg_flags & MSG_CTRUNC))
        peeked.fd = fd, peeked.length = length, peeked.may_feed = is_being_prepared();
    else
        close(peeked.kept_fd);
}

/* The start of GLib's GSource. Its layout is fixed, since programs embed it. */
struct source {
    void *callback_data;
    struct {
        void *ref, *unref;
        void (*get)(void *callback_data, struct source *, void **callback, void **user_data);
    } *callback_funcs;
    struct {
        void *prepare, *check;
        int (*dispatch)(struct source *, void *callback, void *user_data);
    } *source_funcs;
};

struct source *g_main_current_source(void) __attribute__((weak));

/* QEMU may stop reading at the end of a command, so only its own loop may bring the byte after a `}`. */
static int may_feed_next(void)
{
    return peeked.given + 1 < peeked.length && peeked.bytes[peeked.given] != '}';
}

/* Calls QEMU's reader for the bytes before the next `}`, without a turn of GLib's loop for each. Malformed JSON
 * could end a command sooner, so this is done only while libvirt alone has the monitor, and no guest is at stake. */
static void feed_reader(void)
{
    struct source *source = g_main_current_source ? g_main_current_source() : NULL;
    if (!source || !source->callback_funcs)
        return;
    void *callback, *user_data;
    source->callback_funcs->get(source->callback_data, source, &callback, &user_data);
    peeked.is_feeding = 1;
    for (size_t next = peeked.given; peeked.given == next && may_feed_next(); next++)
        source->source_funcs->dispatch(source, callback, user_data);
    peeked.is_feeding = 0;
}

ssize_t recvmsg(int fd, struct msghdr *message, int flags)
{
    int wants_one_byte = message->msg_iovlen == 1 && message->msg_iov->iov_len == 1 && !(flags & ~MSG_CMSG_CLOEXEC);
    int is_in_turn = wants_one_byte && (peeked.has_polled || peeked.is_feeding);
    peeked.has_polled = 0;
    if (!is_in_turn || fd != peeked.fd)
        drop_peeked();
    if (is_in_turn && !peeked.length)
        peek(fd);
    if (peeked.may_feed && !peeked.is_feeding && may_feed_next())
        feed_reader();
    if (!peeked.length)
        return syscall(SYS_recvmsg, (long)fd, message, (long)flags);
    *(char *)message->msg_iov->iov_base = peeked.bytes[peeked.given++];
    message->msg_controllen = message->msg_namelen = message->msg_flags = 0;
    if (peeked.given == peeked.length)
        drop_peeked();
    return 1;
}

/* Says whether the poll waits for a byte that is at hand. Its other descriptors are looked at once the copy is used up. */
static int answer_poll(struct pollfd *fds, nfds_t count)
{
    peeked.has_polled = 1;
    for (nfds_t ready = 0; peeked.length && ready < count; ready++)
        if (fds[ready].fd == peeked.fd && fds[ready].events & POLLIN) {
            for (nfds_t i = 0; i < count; i++)
                fds[i].revents = i == ready ? POLLIN : 0;
            for (; peeked.other_count < count && peeked.other_count < MAX_OTHERS; peeked.other_count++)
                peeked.others[peeked.other_count] = fds[peeked.other_count].fd;
            return 1;
        }
    drop_peeked();
    return 0;
}

int is_repeated_wakeup(int fd, const void *bytes, size_t length)
{
    const uint64_t one = 1;
    for (unsigned i = 0; i < peeked.other_count; i++)
        if (peeked.others[i] == fd && length == sizeof one && !memcmp(bytes, &one, length)) {
            int was_woken = peeked.woken >> i & 1;
            peeked.woken |= 1u << i;
            return was_woken;
        }
    return 0;
}

/* glibc declares that these only write their array. */
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"

int poll(struct pollfd *fds, nfds_t count, int timeout_ms)
{
    static typeof(poll) *_Atomic next;
    if (!next)
        next = dlsym(RTLD_NEXT, "poll");
    return answer_poll(fds, count) ? 1 : next(fds, count, timeout_ms);
}

int ppoll(struct pollfd *fds, nfds_t count, const struct timespec *timeout, const sigset_t *signals)
{
    static typeof(ppoll) *_Atomic next;
    if (!next)
        next = dlsym(RTLD_NEXT, "ppoll");
    return answer_poll(fds, count) ? 1 : next(fds, count, timeout, signals);
}
