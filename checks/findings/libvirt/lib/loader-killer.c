/* Preloaded into an agent. While its injector has a domain's QEMU load a library, this kills both at the step
 * that the file KILL_AT names, and removes that file. Each `ptrace` request has one step before it, and one after. */

#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

/* The QEMU of a rehearsal is no domain's. */
static int is_domain(int thread)
{
    char path[64], words[256] = { 0 };
    snprintf(path, sizeof path, "/proc/%d/cmdline", thread);
    FILE *file = fopen(path, "r");
    size_t length = file ? fread(words, 1, sizeof words, file) : 0;
    if (file)
        fclose(file);
    return memmem(words, length, "guest=", 6) != NULL;
}

static void step(int thread)
{
    static int steps;
    int last = -1;
    FILE *file = getenv("DECANT_INJECT_LIBRARY") && is_domain(thread) ? fopen(getenv("KILL_AT"), "r") : NULL;
    if (!file)
        return;
    if (fscanf(file, "%d", &last) == 1 && steps++ == last) {
        unlink(getenv("KILL_AT"));
        kill(getppid(), SIGKILL);
        raise(SIGKILL);
    }
    fclose(file);
}

long ptrace(int request, int thread, void *address, void *data)
{
    step(thread);
    long result = syscall(SYS_ptrace, request, thread, address, data);
    step(thread);
    return result;
}
