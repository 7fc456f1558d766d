/* Preloaded into an agent, it kills that agent at step KILL_AT. Each `ptrace` request has one step
 * before it, when the tracee's latest stop has been seen, and one after, when the tracee may be running. */

#define _GNU_SOURCE
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void step(void)
{
    static int steps;
    if (steps++ != atoi(getenv("KILL_AT")))
        return;
    if (!getenv("ONLY_FREEZE"))
        raise(SIGKILL);
    /* This is the agent's injector. */
    kill(getppid(), SIGSTOP);
    if (atoi(getenv("ONLY_FREEZE")) == 2)
        raise(SIGSTOP);
}

long ptrace(int request, int thread, void *address, void *data)
{
    step();
    long result = syscall(SYS_ptrace, request, thread, address, data);
    step();
    return result;
}
