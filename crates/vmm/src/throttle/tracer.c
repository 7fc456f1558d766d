/* Stops a VMM's vCPU threads with ptrace, for one slice at a time. Its other threads never notice.
 *
 * Usage: tracer PID TID...
 * Standard input is a socket. A request is the slice's length in microseconds, as a uint32_t, and
 * the reply is a byte: 0, or why a thread could not be stopped, as an errno.
 *
 * A thread stays stopped for as long as its tracer is frozen, and runs on when its tracer dies. So
 * this is a process of its own, which ends each slice unasked, and which the kernel kills if a
 * slice overruns. Between slices nothing is traced. */

#define _GNU_SOURCE
#include <errno.h>
#include <poll.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define MAX_OVERRUN_US 250000

static struct timespec from_micros(uint64_t micros)
{
    return (struct timespec){ .tv_sec = micros / 1000000, .tv_nsec = micros % 1000000 * 1000 };
}

/* 0 disarms it. */
static void arm(timer_t watchdog, uint64_t micros)
{
    timer_settime(watchdog, 0, &(struct itimerspec){ .it_value = from_micros(micros) }, NULL);
}

/* Returns 0 or an errno. A thread that has exited is no error, and its id may be a stranger's now. */
static int stop(pid_t pid, pid_t tid)
{
    if (tgkill(pid, tid, 0) || ptrace(PTRACE_SEIZE, tid, 0, 0) || ptrace(PTRACE_INTERRUPT, tid, 0, 0))
        return errno == ESRCH ? 0 : errno;
    return 0;
}

/* In the order in which they stopped, so that one that is stuck in the kernel holds up no other.
 * A stop is only peeked at: the kernel drops its signal if the tracer collects it and then dies. */
static void release_all(void)
{
    for (siginfo_t stop; waitid(P_ALL, 0, &stop, WSTOPPED | WEXITED | WNOWAIT | __WALL) == 0;) {
        /* A thread that was stopped on its way to a signal handler must still get that signal. */
        long signal = stop.si_status >> 8 == 0 ? stop.si_status : 0;
        if (stop.si_code != CLD_TRAPPED || ptrace(PTRACE_DETACH, stop.si_pid, 0, signal))
            waitpid(stop.si_pid, NULL, __WALL | WNOHANG);
    }
}

int main(int argc, char **argv)
{
    timer_t watchdog;
    struct sigevent kill = { .sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGKILL };
    if (argc < 3 || timer_create(CLOCK_MONOTONIC, &kill, &watchdog))
        return 1;
    prctl(PR_SET_NAME, "decant-throttle");

    for (uint32_t micros; read(STDIN_FILENO, &micros, sizeof micros) == sizeof micros;) {
        uint8_t failure = 0;
        arm(watchdog, (uint64_t)micros + MAX_OVERRUN_US);
        for (int i = 2; i < argc && !failure; i++)
            failure = stop(atoi(argv[1]), atoi(argv[i]));
        /* The agent ends a slice early by hanging up. */
        struct timespec slice = from_micros(micros);
        ppoll(&(struct pollfd){ .fd = STDIN_FILENO, .events = POLLIN }, 1, &slice, NULL);
        release_all();
        arm(watchdog, 0);
        if (write(STDIN_FILENO, &failure, 1) != 1)
            break;
    }
    return 0;
}
