/* Gives back the memory that QEMU fills by only reading it.
 *
 * Reading a hole of anonymous memory costs nothing, but reading one of a tmpfs file allocates it, and a
 * migration, a save or a dump reads every page. So a thread follows the files' sizes, and asks the kernel
 * to reclaim new pages that hold only zeros. It is in QEMU so that it needs no agent.
 *
 * It cannot lose a write, whatever races with it: MADV_PAGEOUT does only what memory pressure may do at
 * any time. The kernel drops a page that nobody has written, and keeps or swaps any other. */

#include "ram.h"

#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

/* One thread of QEMU's fills about 100 MiB in this time. */
#define INTERVAL_NS 20000000

/* A page that is pinned or still being added is given up at a later try. One that was written never is. */
#define MAX_FAILURES 4

/* The trimmer counts as late after this long. The coarse clock's tick is at most that. */
#define LATE_NS 10000000

/* Readers wait once a pass has given this many chunks back. */
#define MAX_LEAD 8

enum outcome { SETTLED, UNSETTLED, TRIMMED };

static int is_kept(const struct chunk *chunk, size_t page)
{
    return chunk->kept[page / 64] >> page % 64 & 1;
}

static int is_all_kept(const struct chunk *chunk)
{
    uint64_t all = UINT64_MAX;
    for (size_t i = 0; i < CHUNK_PAGES / 64; i++)
        all &= chunk->kept[i];
    return all == UINT64_MAX;
}

/* Marks in `fresh` the pages that have memory and are not kept. Returns the first, or `pages`. */
static size_t find_fresh(const struct chunk *chunk, char *start, size_t pages, unsigned char *fresh)
{
    size_t first = pages;
    int is_known = !mincore(start, pages * PAGE, fresh);
    for (size_t page = pages; page--;)
        if ((fresh[page] = is_known && fresh[page] & 1 && !is_kept(chunk, page)))
            first = page;
    return first;
}

/* What the agent writes is not mapped here yet, and reading it all again would slow the move. */
static int is_mapped(void *page)
{
    int node = 0;
    return syscall(SYS_move_pages, 0L, 1L, &page, NULL, &node, 0L) || node >= 0;
}

/* Reads the file, since a read through the mapping could fill a hole, or wait for the agent. */
static int is_zero(int fd, size_t offset, size_t length)
{
    static const char zeros[16 * PAGE];
    static char buffer[sizeof zeros];
    for (size_t done = 0; done < length; done += sizeof buffer) {
        size_t part = length - done < sizeof buffer ? length - done : sizeof buffer;
        /* Not `pread`, in which the agent would take this thread for a disk's read. */
        if (lseek(fd, offset + done, SEEK_SET) < 0 || read(fd, buffer, part) != (ssize_t)part || memcmp(buffer, zeros, part))
            return 0;
    }
    return 1;
}

static enum outcome trim_chunk(struct region *region, size_t offset)
{
    struct chunk *chunk = &region->chunks[offset / HUGE_PAGE];
    char *start = region->start + offset;
    size_t pages = region->length - offset < HUGE_PAGE ? (region->length - offset) / PAGE : CHUNK_PAGES;
    unsigned char fresh[CHUNK_PAGES];
    size_t first = find_fresh(chunk, start, pages, fresh);
    if (first == pages)
        return SETTLED;

    int has_asked = 0;
    for (size_t page = first, end; page < pages; page = end) {
        for (end = page + 1; end < pages && fresh[end] == fresh[page];)
            end++;
        if (!fresh[page])
            continue;
        size_t length = (end - page) * PAGE;
        if (chunk->failures < MAX_FAILURES && is_mapped(start + page * PAGE) && is_zero(region->fd, offset + page * PAGE, length)) {
            madvise(start + page * PAGE, length, MADV_PAGEOUT);
            has_asked = 1;
            continue;
        }
        for (; page < end; page++)
            chunk->kept[page / 64] |= 1ull << page % 64;
    }
    if (has_asked && find_fresh(chunk, start, pages, fresh) < pages) {
        chunk->failures++;
        return UNSETTLED;
    }
    chunk->failures = 0;
    return has_asked ? TRIMMED : SETTLED;
}

/* Holds the lock for one chunk at a time, since the balloon waits for it. */
static enum outcome trim_region(struct region *region)
{
    struct stat file;
    if (fstat(region->fd, &file) || file.st_blocks == region->settled_blocks)
        return SETTLED;
    enum outcome outcome = SETTLED;
    for (size_t offset = 0, trimmed = 0; offset < region->length; offset += HUGE_PAGE) {
        if (is_all_kept(&region->chunks[offset / HUGE_PAGE]))
            continue;
        pthread_mutex_lock(&regions_lock);
        off_t data = lseek(region->fd, offset, SEEK_DATA);
        offset = data < 0 ? region->length : data / HUGE_PAGE * HUGE_PAGE;
        enum outcome found = data < 0 ? SETTLED : trim_chunk(region, offset);
        pthread_mutex_unlock(&regions_lock);
        outcome = found > outcome ? found : outcome;
        trimmer_due_ns = time_ns(CLOCK_MONOTONIC_COARSE) + LATE_NS;
        trimmed += found == TRIMMED;
        is_trimmer_busy = trimmed > MAX_LEAD;
    }
    region->settled_blocks = outcome == SETTLED ? file.st_blocks : -1;
    region->seen_blocks = fstat(region->fd, &file) ? 0 : file.st_blocks;
    is_trimmer_busy = 0;
    return outcome;
}

static void *run(void *unused)
{
    pthread_setname_np(pthread_self(), "decant-trim");
    for (;;) {
        int64_t began = time_ns(CLOCK_THREAD_CPUTIME_ID);
        int has_trimmed = 0;
        for (struct region *it = regions; it; it = it->next)
            has_trimmed |= trim_region(it) == TRIMMED;
        /* It keeps up with a reader, and otherwise takes at most a tenth of a core. */
        int64_t rest = has_trimmed ? 0 : 10 * (time_ns(CLOCK_THREAD_CPUTIME_ID) - began) + INTERVAL_NS;
        trimmer_due_ns = time_ns(CLOCK_MONOTONIC_COARSE) + rest + LATE_NS;
        nanosleep(&(struct timespec){ rest / 1000000000, rest % 1000000000 }, NULL);
    }
    return unused;
}

int start_trimmer(void)
{
    /* QEMU's signals are for its own threads. */
    sigset_t all, before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    pthread_t thread;
    int error = pthread_create(&thread, NULL, run, NULL);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    return error;
}
