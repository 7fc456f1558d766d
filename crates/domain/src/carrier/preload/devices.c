/* Keeps the RAM's files from devices until the last page has come. */

#include "ram.h"

#include <errno.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#define IOMMU_IOAS_MAP_FILE _IO(';', 0x8f)
#define VHOST_VDPA_SET_STATUS _IOW(0xaf, 0x72, uint8_t)
#define ANY_FILE (-1)
#define FIRST_POLL_US 1000
#define LAST_POLL_US 50000

/* In postcopy a RAM file holds pages that are not final, and only QEMU's own mapping hides them. The
 * kernel marks that mapping "ui" (minor faults) until the agent has the last page. So this needs
 * no word from the agent or libvirtd, which may both be down. In doubt, it gives -1. */
static int is_in_postcopy(int fd)
{
    struct stat file = { 0 };
    if (fd != ANY_FILE && (fstat(fd, &file) < 0 || !S_ISREG(file.st_mode)))
        return 0;
    FILE *mappings = fopen("/proc/self/smaps", "re");
    if (!mappings)
        return -1;
    char *line = NULL;
    size_t room = 0;
    int is_that_file = 0, is_hidden = 0;
    while (!is_hidden && getline(&line, &room, mappings) > 0) {
        unsigned major, minor;
        unsigned long inode;
        if (sscanf(line, "%*x-%*x %*s %*x %x:%x %lu", &major, &minor, &inode) == 3)
            is_that_file = fd == ANY_FILE || (makedev(major, minor) == file.st_dev && inode == file.st_ino);
        else
            is_hidden = is_that_file && !strncmp(line, "VmFlags:", 8) && strstr(line, " ui ");
    }
    if (!is_hidden && !feof(mappings))
        is_hidden = -1;
    free(line);
    fclose(mappings);
    return is_hidden;
}

/* Waits for the last page, as any use of RAM waits for its own. The pages come with no help from QEMU,
 * so no lock that the caller holds can keep them out. Fails, with errno set, if it cannot tell. */
static int await_last_page(int fd)
{
    int is_hidden = is_in_postcopy(fd);
    if (is_hidden > 0)
        fputs("decant: a device waits for the guest's RAM until its last page has come\n", stderr);
    /* A move that has finished in precopy is only milliseconds from its end, and its guest is still paused. */
    for (int us = FIRST_POLL_US; is_hidden > 0; is_hidden = is_in_postcopy(fd)) {
        usleep(us);
        us += us < LAST_POLL_US ? us / 4 : 0;
    }
    if (is_hidden < 0) {
        fputs("decant: a device cannot have the guest's RAM, since /proc/self/smaps cannot be read\n", stderr);
        errno = EBUSY;
    }
    return is_hidden;
}

/* How a vhost-user or vfio-user device gets the files. */
ssize_t sendmsg(int socket, const struct msghdr *message, int flags)
{
    struct msghdr *headers = (struct msghdr *)message;
    for (struct cmsghdr *it = CMSG_FIRSTHDR(headers); it; it = CMSG_NXTHDR(headers, it)) {
        if (it->cmsg_level != SOL_SOCKET || it->cmsg_type != SCM_RIGHTS)
            continue;
        for (size_t i = 0; CMSG_LEN((i + 1) * sizeof(int)) <= it->cmsg_len; i++)
            if (await_last_page(((int *)CMSG_DATA(it))[i]) < 0)
                return -1;
    }
    keep_pace();
    return syscall(SYS_sendmsg, (long)socket, message, (long)flags);
}

/* How a VFIO device on iommufd gets them. A vDPA device may be a process (VDUSE), to which the kernel gives
 * the file behind any address, so each waits to start. Other devices go through the mapping, and so wait for each page. */
int ioctl(int fd, unsigned long request, ...)
{
    va_list rest;
    va_start(rest, request);
    void *argument = va_arg(rest, void *);
    va_end(rest);
    const struct { uint32_t size, flags, ioas_id; int32_t fd; } *map = argument;
    if (request == IOMMU_IOAS_MAP_FILE && await_last_page(map->fd) < 0)
        return -1;
    if (request == VHOST_VDPA_SET_STATUS && await_last_page(ANY_FILE) < 0)
        return -1;
    return syscall(SYS_ioctl, (long)fd, request, argument);
}
