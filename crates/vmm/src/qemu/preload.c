/* Preloaded into a stock QEMU. Only a process itself can create a userfaultfd for its memory, and
 * it has to hold that for life: when the last copy closes, threads that wait for a page read
 * whatever is there. The agent takes a copy from outside, and does everything else.
 *
 * The system call would give an unprivileged process a userfaultfd that fails on faults in kernel
 * mode, such as KVM's. So the agent passes /dev/userfaultfd, which has no such limit. */

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#define DEVICE_FD 3

__attribute__((constructor)) static void hold_userfaultfd(void)
{
    unsetenv("LD_PRELOAD");
    if (ioctl(DEVICE_FD, USERFAULTFD_IOC_NEW, O_CLOEXEC | O_NONBLOCK) < 0) {
        perror("cannot create a userfaultfd");
        _exit(1);
    }
    close(DEVICE_FD);
    /* A guest that crashes QEMU must not fill a disk with a core dump. */
    prctl(PR_SET_DUMPABLE, 0);
}
