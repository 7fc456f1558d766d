/* Lends QEMU's own dirty log to the agent. It is loaded into a running QEMU, and stays for life.
 *
 * One thread sleeps on a socket pair. Its name has the number of the pair's other end, of which an agent
 * takes a copy. A request on that makes it the agent's session, and a new pair takes its place under the
 * same number. So the agent holds the only copy of its end, and the log stops when that agent dies.
 *
 * None of QEMU's functions here is a stable interface. See journal/qemus-dirty-log.md. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

/* session.rs has the same four. */
enum command { HELLO = 1, START, SYNC, PEEK, TAKE, DRAIN };
enum status { DONE, NO_SYMBOL, SWITCHED_OFF, MIGRATING, NO_SUCH_RAM, OTHER_LAYOUT, NEEDS_DISCARDS, NOT_STARTED };
struct request {
    uint64_t id, command, address, bytes;
};
struct reply {
    uint64_t id, status;
    char missing[48];
};

/* One bit of a bitmap's word stands for 4 KiB. */
#define WORD_BYTES (64ul << 12)
/* The most that is read or protected in one hold of QEMU's big lock. */
#define MAX_BYTES (1ul << 30)

/* GLOBAL_DIRTY_MIGRATION. `calc-dirty-rate` has a flag of its own, so its end leaves the log on. */
#define FLAG 1u
/* DIRTY_MEMORY_MIGRATION */
#define BITMAP 2u

/* QEMU has a device for each queue pair of a card. */
#define MAX_BACKENDS 4096

struct snapshot {
    uint64_t start, end, words[];
};

static void (*lock)(const char *, int), (*unlock)(void), (*join_rcu)(void);
static void (*log_start)(unsigned, void *), (*log_stop)(unsigned), (*log_sync)(bool), (*await_vcpus)(void);
static void (*begin_transaction)(void), (*commit_transaction)(void);
static unsigned *flags;
static bool (*migration_is_idle)(void), (*migration_is_running)(void), (*is_migratable)(void *);
static int (*forbid_discards)(bool);
static void *(*block_at)(void *, bool, uint64_t *), *(*region_at)(void *, uint64_t *);
static uint64_t (*length_of)(void *), (*ram_address_of)(void *);
static struct snapshot *(*snapshot_and_clear)(void *, uint64_t, uint64_t, unsigned);

static const char *missing;
static bool is_on, owes_stop;

static void *find(const char *name, const char *older)
{
    void *found = dlsym(RTLD_DEFAULT, name);
    if (!found && older)
        found = dlsym(RTLD_DEFAULT, older);
    if (!found)
        missing = name;
    return found;
}

#include "drain.h"

static void find_all(void)
{
    find_for_drain();
    lock = find("bql_lock_impl", "qemu_mutex_lock_iothread_impl");
    unlock = find("bql_unlock", "qemu_mutex_unlock_iothread");
    join_rcu = find("rcu_register_thread", NULL);
    log_start = find("memory_global_dirty_log_start", NULL);
    log_stop = find("memory_global_dirty_log_stop", NULL);
    log_sync = find("memory_global_dirty_log_sync", NULL);
    await_vcpus = find("memory_global_after_dirty_log_sync", NULL);
    begin_transaction = find("memory_region_transaction_begin", NULL);
    commit_transaction = find("memory_region_transaction_commit", NULL);
    flags = find("global_dirty_tracking", NULL);
    /* The second takes an argument in some of the versions that have the first. */
    if (!(migration_is_idle = dlsym(RTLD_DEFAULT, "migration_is_idle")))
        migration_is_running = find("migration_is_running", NULL);
    is_migratable = find("qemu_ram_is_migratable", NULL);
    forbid_discards = find("ram_block_uncoordinated_discard_disable", NULL);
    block_at = find("qemu_ram_block_from_host", NULL);
    region_at = find("memory_region_from_host", NULL);
    length_of = find("qemu_ram_get_used_length", NULL);
    ram_address_of = find("memory_region_get_ram_addr", NULL);
    snapshot_and_clear =
        find("physical_memory_snapshot_and_clear_dirty", "cpu_physical_memory_snapshot_and_clear_dirty");
}

/* QEMU's own migration has the same flag and the same bitmap. It would lose pages if this library cleared
 * a bit or stopped the log meanwhile, as for an agent that wakes after its move has been given up. */
static bool is_migrating(void)
{
    return migration_is_idle ? !migration_is_idle() : migration_is_running();
}

static pthread_t own_thread;
static sigjmp_buf after_abort;

/* For any other thread it returns, and `abort` then ends the process. */
static void on_abort(int number)
{
    if (pthread_equal(pthread_self(), own_thread))
        siglongjmp(after_abort, number);
}

/* Starts or stops the log, and says whether every backend has been told.
 *
 * Up to 10.0.2, QEMU calls `abort` if a vhost backend dies unnoticed and so cannot be told. It has put that
 * device in order by then, and later versions go on from there. So this goes on too. The transaction
 * puts off the change to KVM's slots, in which an abort would be for a good reason, until that has ended. */
static bool tell_backends(bool to_start)
{
    struct sigaction ours = { .sa_handler = on_abort }, theirs;
    volatile bool are_told = false;
    sigset_t only_abort;
    sigemptyset(&only_abort);
    sigaddset(&only_abort, SIGABRT);
    own_thread = pthread_self();
    begin_transaction();
    sigaction(SIGABRT, &ours, &theirs);
    if (!sigsetjmp(after_abort, 1)) {
        pthread_sigmask(SIG_UNBLOCK, &only_abort, NULL);
        to_start ? log_start(FLAG, NULL) : log_stop(FLAG);
        are_told = true;
    }
    pthread_sigmask(SIG_BLOCK, &only_abort, NULL);
    sigaction(SIGABRT, &theirs, NULL);
    commit_transaction();
    return are_told;
}

static enum status start(void)
{
    if (is_migrating())
        return MIGRATING;
    /* The log does not note a page that the balloon frees, so it may free none, as with VFIO. */
    if (!is_on && forbid_discards(true))
        return NEEDS_DISCARDS;
    is_on = true;
    owes_stop = false;
    return tell_backends(true) && *flags & FLAG ? DONE : NOT_STARTED;
}

static void stop(void)
{
    wants_drain = false;
    if (!is_on && !owes_stop)
        return;
    lock(__FILE__, __LINE__);
    if (is_on)
        forbid_discards(false);
    is_on = false;
    owes_stop = is_migrating();
    /* A device that has failed counts as told, so each further try gets to those behind it. */
    for (int tries = MAX_BACKENDS; !owes_stop && *flags & FLAG && !tell_backends(false) && --tries;)
        *flags |= FLAG;
    unlock();
}

/* Moves a range's bits out of QEMU's bitmap. TAKE also has KVM watch those pages again. */
static enum status read_bits(const struct request *request, struct snapshot **found)
{
    uint64_t offset, bytes = request->bytes;
    void *block = block_at((void *)request->address, false, &offset);
    if (!block || !is_migratable(block) || !bytes || bytes > MAX_BYTES || offset % WORD_BYTES ||
        offset + bytes > length_of(block))
        return NO_SUCH_RAM;
    void *region = region_at((void *)request->address, &offset);
    uint64_t first = ram_address_of(region) + offset;

    /* QEMU exports no way to read its bitmap that leaves KVM's alone, and a peek that had KVM protect each
     * dirty page would cost the guest a fault for each. But it tells KVM only of a region that the guest
     * has mapped, and reads nothing else of a region but its block. So a peek gives it this twin. */
    static void *twin[128];
    for (size_t i = 0; i < sizeof twin / sizeof *twin; i++)
        twin[i] = block;
    /* QEMU clears whole words, which must not reach into another block. */
    if (first % WORD_BYTES || ram_address_of(twin) + offset != first)
        return OTHER_LAYOUT;

    *found = snapshot_and_clear(request->command == TAKE ? region : twin, offset, bytes, BITMAP);
    /* An emulated vCPU marks a page before it stores to it. */
    await_vcpus();
    uint64_t end = first + (bytes + WORD_BYTES - 1) / WORD_BYTES * WORD_BYTES;
    return (*found)->start == first && (*found)->end == end ? DONE : OTHER_LAYOUT;
}

static enum status carry_out(const struct request *request, struct snapshot **found)
{
    if (request->command == START)
        return start();
    if (request->command == DRAIN)
        return drain_at_each_stop(), DONE;
    if (is_migrating())
        return MIGRATING;
    if (!is_on || !(*flags & FLAG))
        return SWITCHED_OFF;
    if (request->command != SYNC)
        return read_bits(request, found);
    log_sync(false);
    return DONE;
}

static bool send_all(int session, const void *bytes, size_t length)
{
    return send(session, bytes, length, MSG_NOSIGNAL) == (ssize_t)length;
}

/* Says whether the session goes on. Nothing that could wait for the agent is done under the lock. */
static bool answer(int session)
{
    struct request request;
    if (recv(session, &request, sizeof request, MSG_WAITALL) != sizeof request)
        return false;
    struct reply reply = { .id = request.id };
    struct snapshot *found = NULL;
    if (missing) {
        reply.status = NO_SYMBOL;
        snprintf(reply.missing, sizeof reply.missing, "%s", missing);
    } else if (request.command != HELLO) {
        lock(__FILE__, __LINE__);
        reply.status = carry_out(&request, &found);
        unlock();
    }
    bool goes_on = send_all(session, &reply, sizeof reply) && reply.status == DONE &&
                   (!found || send_all(session, found->words, (found->end - found->start) / WORD_BYTES * 8));
    free(found);
    return goes_on;
}

/* Puts one end of a new pair under the number `door`, or under any if that is negative, and gives the other. */
static int renew(int *door)
{
    int pair[2];
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, pair))
        return -1;
    if (*door < 0) {
        *door = pair[1];
        return pair[0];
    }
    bool is_placed = dup3(pair[1], *door, O_CLOEXEC) >= 0;
    close(pair[1]);
    if (!is_placed)
        close(pair[0]);
    return is_placed ? pair[0] : -1;
}

static void *serve(void *unused)
{
    int door = -1, waiting, session = -1;
    /* QEMU may be out of descriptors for now. */
    while ((waiting = renew(&door)) < 0)
        sleep(1);
    if (!missing)
        join_rcu();
    char name[32];
    snprintf(name, sizeof name, "decant%s:%x", VERSION, door);
    prctl(PR_SET_NAME, name);
    for (;;) {
        struct pollfd ends[] = { { session, POLLIN, 0 }, { waiting, POLLIN, 0 } };
        poll(ends, 2, owes_stop ? 1000 : -1);
        if (session >= 0 && (ends[1].revents || (ends[0].revents && !answer(session)))) {
            close(session);
            session = -1;
        }
        if (session < 0)
            stop();
        if (ends[1].revents) {
            session = waiting;
            while ((waiting = renew(&door)) < 0)
                sleep(1);
        }
    }
    return unused;
}

/* The thread that loads the library has every signal blocked, and the new one inherits that. */
__attribute__((constructor)) static void begin(void)
{
    pthread_t thread;
    find_all();
    if (pthread_create(&thread, NULL, serve, NULL))
        fputs("decant: cannot start the thread that lends the dirty log\n", stderr);
}
