/* Preloaded into a stock QEMU. Only a process itself can create a userfaultfd for its memory, and
 * it has to hold that for life: when the last copy closes, threads that wait for a page read
 * whatever is there. The agent takes a copy from outside, and does everything else. */

#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

__attribute__((constructor)) static void hold_userfaultfd(void)
{
    unsetenv("LD_PRELOAD");
    if (syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK) < 0) {
        perror("cannot create a userfaultfd");
        _exit(1);
    }
}
