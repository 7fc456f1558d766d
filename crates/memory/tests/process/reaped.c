/* Has a child fill 8 MiB of anonymous memory, and prints its pid and that address. At the first line
 * of input it kills the child, holds it at its exit, and frees its memory as the OOM reaper would. The
 * child then still exists, with empty page tables. At the second line it lets the child go. */

#define _GNU_SOURCE
#include <assert.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BYTES = 8 << 20 };

int main(void)
{
    char line[80], *ram = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    int status, child = fork();
    setlinebuf(stdout);
    if (child == 0) {
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        memset(ram, 1, BYTES);
        printf("%d %lu\n", getpid(), (unsigned long)ram);
        for (;;)
            sleep(1000);
    }

    assert(fgets(line, sizeof line, stdin));
    assert(ptrace(PTRACE_SEIZE, child, 0, PTRACE_O_TRACEEXIT) == 0 && kill(child, SIGKILL) == 0);
    assert(waitpid(child, &status, 0) == child && status >> 16 == PTRACE_EVENT_EXIT);
    assert(syscall(SYS_process_mrelease, syscall(SYS_pidfd_open, child, 0), 0) == 0);
    puts("reaped");

    assert(fgets(line, sizeof line, stdin));
    assert(ptrace(PTRACE_CONT, child, 0, 0) == 0 && waitpid(child, &status, 0) == child);
    puts("gone");
}
