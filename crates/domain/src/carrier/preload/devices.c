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

/* In postcopy a RAM file holds pages that are not final, and only QEMU's own mapping hides them. The
 * kernel marks that mapping "ui" (minor faults) until the agent has the last page. So this needs
 * no word from the agent or libvirtd, which may both be down. In doubt, it says yes. */
static int is_in_postcopy(int fd)
{
    struct stat file = { 0 };
    if (fd != ANY_FILE && (fstat(fd, &file) < 0 || !S_ISREG(file.st_mode)))
        return 0;
    FILE *mappings = fopen("/proc/self/smaps", "re");
    if (!mappings)
        return 1;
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
    is_hidden |= !feof(mappings);
    free(line);
    fclose(mappings);
    return is_hidden;
}

static int refuse(void)
{
    fputs("decant: a device cannot have the guest's RAM until its last page has come; "
          "plug it in again once the migration has ended\n", stderr);
    errno = EBUSY;
    return -1;
}

/* How a vhost-user or vfio-user device gets the files. To QEMU it is a backend that has failed. */
ssize_t sendmsg(int socket, const struct msghdr *message, int flags)
{
    struct msghdr *headers = (struct msghdr *)message;
    for (struct cmsghdr *it = CMSG_FIRSTHDR(headers); it; it = CMSG_NXTHDR(headers, it)) {
        if (it->cmsg_level != SOL_SOCKET || it->cmsg_type != SCM_RIGHTS)
            continue;
        for (size_t i = 0; CMSG_LEN((i + 1) * sizeof(int)) <= it->cmsg_len; i++)
            if (is_in_postcopy(((int *)CMSG_DATA(it))[i]))
                return refuse();
    }
    keep_pace();
    return syscall(SYS_sendmsg, (long)socket, message, (long)flags);
}

/* How a VFIO device on iommufd gets them. A vDPA device may be a process (VDUSE), to which the kernel gives
 * the file behind any address, so none may start. Other devices go through the mapping, and so wait for each page. */
int ioctl(int fd, unsigned long request, ...)
{
    va_list rest;
    va_start(rest, request);
    void *argument = va_arg(rest, void *);
    va_end(rest);
    const struct { uint32_t size, flags, ioas_id; int32_t fd; } *map = argument;
    if (request == IOMMU_IOAS_MAP_FILE && is_in_postcopy(map->fd))
        return refuse();
    if (request == VHOST_VDPA_SET_STATUS && is_in_postcopy(ANY_FILE))
        return refuse();
    return syscall(SYS_ioctl, (long)fd, request, argument);
}
