/* The library that is preloaded into the QEMU of an arriving domain. See journal/ram-after-a-move.md. */

#define _GNU_SOURCE
#include <pthread.h>
#include <stddef.h>
#include <stdint.h>

#pragma GCC visibility push(hidden)

#define PAGE ((size_t)4096)
#define HUGE_PAGE ((size_t)2 << 20)
#define CHUNK_PAGES (HUGE_PAGE / PAGE)

/* What the trimmer knows of 2 MiB of RAM. */
struct chunk {
    /* The pages that have memory, and are to keep it. */
    uint64_t kept[CHUNK_PAGES / 64];
    /* How often in a row the kernel has not given its fresh pages up. */
    unsigned failures;
};

/* A block of RAM that QEMU takes for anonymous memory, and that is a shared file. */
struct region {
    struct region *next;
    char *start;
    size_t length;
    /* Negative once QEMU has unmapped the region. A region is never freed. */
    int fd;
    /* The file's `st_blocks` when it last had nothing to trim. */
    int64_t settled_blocks;
    /* The same, when the trimmer last ended a pass. */
    _Atomic int64_t seen_blocks;
    struct chunk chunks[];
};

extern struct region *_Atomic regions;

/* Guards each region's `fd` and `chunks`. */
extern pthread_mutex_t regions_lock;

/* Set while the trimmer finds one chunk after another that was only read. */
extern _Atomic int is_trimmer_busy;

/* When the trimmer should wake, by CLOCK_MONOTONIC_COARSE. On a busy host it may be late. */
extern _Atomic int64_t trimmer_due_ns;

/* Whether an agent is having libvirt start this QEMU, which so has no guest yet. */
int is_being_prepared(void);

int64_t time_ns(clockid_t clock);

/* Waits for the trimmer, if it is behind and the calling thread may be the cause. */
void keep_pace(void);

/* Whether a write only signals an eventfd again that the monitor's own thread has yet to read. GLib does
 * that twice for each byte of a command. */
int is_repeated_wakeup(int fd, const void *bytes, size_t length);

/* Starts the thread that trims all regions. Returns an `errno`. */
int start_trimmer(void);

#pragma GCC visibility pop
