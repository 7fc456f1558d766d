/* Puts an arriving guest's RAM in files that the agent can fill, with huge mappings.
 *
 * The domain's XML could ask for such files. But it goes with the domain to every later migration, save
 * and snapshot, on any host, where they would be on a disk and be filled to the last page. So the XML
 * asks for what it always did, and the files are put in here, for this one start of QEMU. */

#include "ram.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

struct region *_Atomic regions;
pthread_mutex_t regions_lock = PTHREAD_MUTEX_INITIALIZER;

/* QEMU's arguments that follow the last backend which it has mapped. It maps them in their order. */
static char **_Atomic arguments;

/* Exists only while an agent has libvirt start this domain. See `mod.rs`. */
static char directory[128];

/* How a file's name must end for AppArmor, if a link there says so. */
static char suffix[NAME_MAX];

/* Whether the RAM is to keep all its memory. */
static int is_preallocated;

__attribute__((constructor)) static void read_arguments(int count, char **all)
{
    for (int i = 1; i + 1 < count; i++)
        if (!strcmp(all[i], "-uuid"))
            snprintf(directory, sizeof directory, "/run/libvirt/decant-ram-%s", all[i + 1]);
    if (access(directory, F_OK))
        return;
    arguments = all;
    for (int i = 1; i < count; i++)
        is_preallocated |= !strcmp(all[i], "mem-lock=on") || strstr(all[i], "\"prealloc\":true");
    char link[PATH_MAX];
    snprintf(link, sizeof link, "%s/suffix", directory);
    if (readlink(link, suffix, sizeof suffix - 1) < 0)
        *suffix = 0;
}

int is_being_prepared(void)
{
    return arguments && !access(directory, F_OK);
}

/* If this mapping is of QEMU's next memory backend, returns a new file for it. */
static int open_backend(size_t length, int is_anonymous)
{
    for (char **it = arguments; it && *it; it++) {
        char kind[16], id[64], path[PATH_MAX];
        const char *size = strstr(*it, "\"size\":");
        if (sscanf(*it, "{\"qom-type\":\"memory-backend-%15[a-z]\",\"id\":\"%63[^\"/]", kind, id) != 2 || !size)
            continue;
        int is_ram = !strcmp(kind, "ram");
        if (!is_ram && (strcmp(kind, "memfd") || strstr(*it, "\"hugetlb\":true")))
            continue;
        if (is_ram != is_anonymous || strtoull(strchr(size, ':') + 1, NULL, 10) != length)
            return -1;
        arguments = it + 1;
        /* As QEMU names its own on hugetlbfs. The agent finds the region by that. */
        snprintf(path, sizeof path, "%s/qemu_back_mem.%s.XXXXXX%s", directory, id, suffix);
        int fd = mkostemps(path, strlen(suffix), O_CLOEXEC);
        if (fd >= 0 && !ftruncate(fd, length) && !unlink(path))
            return fd;
        fprintf(stderr, "decant: cannot make %s: %s\n", path, strerror(errno));
        _exit(EXIT_FAILURE);
    }
    return -1;
}

static void add_region(char *start, size_t length, int fd)
{
    struct region *it = calloc(1, sizeof *it + (length / HUGE_PAGE + 1) * sizeof(struct chunk));
    if (!it || (!regions && !is_preallocated && (errno = start_trimmer()))) {
        perror("decant: cannot watch the guest's RAM");
        _exit(EXIT_FAILURE);
    }
    it->next = regions, it->start = start, it->length = length, it->fd = fd;
    regions = it;
}

static struct region *region_at(const char *address)
{
    struct region *it = regions;
    while (it && (it->fd < 0 || address < it->start || address >= it->start + it->length))
        it = it->next;
    return it;
}

static char *map(void *hint, size_t length, long protection, long flags, long fd, off64_t offset)
{
    return (char *)syscall(SYS_mmap, hint, length, protection, flags, fd, offset);
}

/* QEMU aligns RAM in a file only to that file system's page size, which is 4 KiB on a tmpfs, and no
 * XML asks for more. It first reserves the range and a guard page, with PROT_NONE, and then maps the
 * file over that. So it is enough to align the reservation. */
static char *reserve_aligned(size_t length, int flags)
{
    char *start = map(NULL, length + HUGE_PAGE, PROT_NONE, flags, -1, 0);
    if (start == MAP_FAILED)
        return start;
    size_t before = -(uintptr_t)start % HUGE_PAGE;
    if (before)
        munmap(start, before);
    munmap(start + before + length, HUGE_PAGE - before);
    return start + before;
}

void *mmap64(void *hint, size_t length, int protection, int flags, int fd, off64_t offset)
{
    if (!hint && protection == PROT_NONE && fd == -1 && length > HUGE_PAGE && length % (HUGE_PAGE / 2) == PAGE)
        return reserve_aligned(length, flags);

    int is_anonymous = fd == -1;
    int may_be_ram = flags & MAP_FIXED && protection & PROT_WRITE && flags & (is_anonymous ? MAP_PRIVATE : MAP_SHARED);
    int file = may_be_ram ? open_backend(length, is_anonymous) : -1;
    if (file < 0)
        return map(hint, length, protection, flags, fd, offset);

    char *start = map(hint, length, protection, MAP_SHARED | MAP_FIXED, file, 0);
    if (start != MAP_FAILED && is_anonymous) {
        add_region(start, length, file);
        return start;
    }
    /* A memfd has no huge pages on most hosts. QEMU goes on to punch the file and to pass it on. */
    int is_replaced = start != MAP_FAILED && dup3(file, fd, O_CLOEXEC) == fd;
    close(file);
    return is_replaced ? start : MAP_FAILED;
}

/* How the balloon frees anonymous memory. A file would keep the pages. */
int madvise(void *address, size_t length, int advice)
{
    struct region *region = advice == MADV_DONTNEED ? region_at(address) : NULL;
    if (!region)
        return syscall(SYS_madvise, address, length, (long)advice);
    if (syscall(SYS_madvise, address, length, (long)MADV_REMOVE))
        return -1;
    size_t start = (char *)address - region->start;
    pthread_mutex_lock(&regions_lock);
    for (size_t page = start / PAGE; page * PAGE < start + length && page * PAGE < region->length; page++)
        region->chunks[page / CHUNK_PAGES].kept[page % CHUNK_PAGES / 64] &= ~(1ull << page % 64);
    pthread_mutex_unlock(&regions_lock);
    return 0;
}

/* An unplugged DIMM's memory goes back to the host only once its file is closed. */
int munmap(void *address, size_t length)
{
    struct region *region = region_at(address);
    if (region && region->start == address && length >= region->length) {
        pthread_mutex_lock(&regions_lock);
        close(region->fd);
        region->fd = -1;
        pthread_mutex_unlock(&regions_lock);
    }
    return syscall(SYS_munmap, address, length);
}
