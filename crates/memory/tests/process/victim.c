/* Stands in for a VMM, and notices any harm to its idle thread.
 *
 * That thread sleeps with a pattern in every register and in its red zone. Each time that it wakes it
 * checks them, its signal mask and its signal stack, and aborts if any has changed.
 *
 * Each line of input is a command. It is answered once the thread has woken, and has handled every
 * signal sent so far, with the number of descriptors that the process has gained.
 *
 *   check             nothing else
 *   close             closes those descriptors afterwards
 *   register HOW      counts only the descriptors with which it can register a page for faults: 0 by itself,
 *                     32 by a 32-bit system call, and 1 by its accomplice
 *   accomplice        starts a process that shares its descriptors and memory
 *   storm N           1 starts to send the thread signals without rest, and 0 stops
 *   uid N             drops all privileges
 *   files N           leaves room for N more descriptors
 *   filter CALL WHAT  has seccomp answer that system call with that action */

#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { STANDARD_FILES = 3, MAX_FILES = 64 };

struct state {
    unsigned char vectors[16][32], red_zone[128];
    unsigned long general[9];
    unsigned mxcsr, padding;
} before, after;

atomic_int asked, answered, sent, handled, is_storming;
static pthread_t sleeper;

/* Waits for `asked` to differ from `seen`, with `before` in its registers, and stores them in `after`. */
void sleep_with_patterns(int seen);
__asm__("sleep_with_patterns:\n"
        ".irp r, rbx, rbp, r12, r13, r14, r15; push %\\r; .endr\n"
        "mov %edi, %edx\n"
        ".irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15\n"
        "  vmovdqu before+32*\\n(%rip), %ymm\\n; mov before+512+8*\\n(%rip), %rax; mov %rax, -128+8*\\n(%rsp)\n"
        ".endr\n"
        "at = 640; .irp r, rbx, rbp, r8, r9, r12, r13, r14, r15; mov before+at(%rip), %\\r; at = at + 8; .endr\n"
        "ldmxcsr before+712(%rip)\n"
        "lea asked(%rip), %rdi; mov $128, %esi; xor %r10d, %r10d; mov $202, %eax; syscall\n"
        "stmxcsr after+712(%rip); mov %rsi, after+704(%rip)\n"
        "at = 640; .irp r, rbx, rbp, r8, r9, r12, r13, r14, r15; mov %\\r, after+at(%rip); at = at + 8; .endr\n"
        ".irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15\n"
        "  vmovdqu %ymm\\n, after+32*\\n(%rip); mov -128+8*\\n(%rsp), %rax; mov %rax, after+512+8*\\n(%rip)\n"
        ".endr\n"
        ".irp r, r15, r14, r13, r12, rbp, rbx; pop %\\r; .endr\n"
        "vzeroupper; ret\n");

static void on_signal(int) { handled++; }

static void *sleep_and_check(void *)
{
    static char signal_stack[1 << 16];
    stack_t stack = {.ss_sp = signal_stack, .ss_size = sizeof signal_stack};
    sigset_t mask, now;
    assert(sigaltstack(&stack, NULL) == 0);
    sigemptyset(&mask);
    sigaddset(&mask, SIGUSR2);
    pthread_sigmask(SIG_SETMASK, &mask, NULL);

    for (;;) {
        int seen = answered = asked;
        for (size_t index = 0; index < sizeof before; index++)
            ((char *)&before)[index] = index * 7 + seen;
        before.general[8] = FUTEX_WAIT_PRIVATE, before.mxcsr = 0x5f80, before.padding = 0;
        sleep_with_patterns(seen);
        assert(memcmp(&before, &after, sizeof before) == 0);
        assert(pthread_sigmask(SIG_SETMASK, NULL, &now) == 0 && memcmp(&mask, &now, 8) == 0);
        assert(sigaltstack(NULL, &stack) == 0 && stack.ss_sp == signal_stack && stack.ss_flags == 0);
    }
}

/* Real-time signals are queued, so every one must be handled. Half are for the process as a whole. */
static void *storm(void *)
{
    while (is_storming) {
        for (volatile int spins = rand() % 100000; spins > 0; spins--) {}
        union sigval value = {0};
        if (sent - handled < 100)
            sent += (sent % 2 ? sigqueue(getpid(), SIGRTMIN, value) : pthread_sigqueue(sleeper, SIGRTMIN, value)) == 0;
    }
    return NULL;
}

static void filter(unsigned call, unsigned action)
{
    struct sock_filter code[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, action),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog program = {sizeof code / sizeof *code, code};
    assert(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
    assert(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &program) == 0);
}

static struct uffdio_register *range;
static atomic_int errand, outcome;

static int run_errands(void *)
{
    for (prctl(PR_SET_PDEATHSIG, SIGKILL);; usleep(100))
        if (errand)
            outcome = ioctl(errand, UFFDIO_REGISTER, range), errand = 0;
}

static int can_register(int file, unsigned how)
{
    enum { IOCTL_32 = 54 };
    range = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0);
    *range = (struct uffdio_register){{(unsigned long)range + 4096, 4096}, UFFDIO_REGISTER_MODE_MISSING};
    if (how == 1) {
        for (errand = file; errand;)
            usleep(100);
        return outcome == 0;
    }
    if (how == 32) {
        /* In a child, since a kernel without such calls kills the caller. */
        int result;
        if (fork() == 0) {
            __asm__ volatile("int $0x80" : "=a"(result) : "a"(IOCTL_32), "b"(file), "c"(UFFDIO_REGISTER), "d"(range) : "memory");
            _exit(result != 0);
        }
        return wait(&result) > 0 && result == 0;
    }
    return ioctl(file, UFFDIO_REGISTER, range) == 0;
}

int main(void)
{
    char line[80], command[16];
    pthread_t stormer;
    sigset_t all;
    close_range(STANDARD_FILES, ~0u, 0);
    sigaction(SIGRTMIN, &(struct sigaction){.sa_handler = on_signal}, NULL);
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, NULL);
    assert(pthread_create(&sleeper, NULL, sleep_and_check, NULL) == 0);

    while (fgets(line, sizeof line, stdin)) {
        unsigned first = 0, second = 0;
        sscanf(line, "%15s %u %u", command, &first, &second);
        if (strcmp(command, "storm") == 0)
            (is_storming = first) ? pthread_create(&stormer, NULL, storm, NULL) : pthread_join(stormer, NULL);
        if (strcmp(command, "uid") == 0)
            assert(setresgid(first, first, first) == 0 && setresuid(first, first, first) == 0);
        if (strcmp(command, "files") == 0)
            assert(setrlimit(RLIMIT_NOFILE, &(struct rlimit){STANDARD_FILES + first, MAX_FILES}) == 0);
        if (strcmp(command, "filter") == 0)
            filter(first, second);
        if (strcmp(command, "accomplice") == 0)
            assert(clone(run_errands, (char *)malloc(1 << 16) + (1 << 16), CLONE_VM | CLONE_FILES, NULL) > 0);

        /* The signals first: waking the thread would make it notice one that it has slept through. */
        for (int due = sent; handled < due;)
            sched_yield();
        asked++;
        syscall(SYS_futex, &asked, FUTEX_WAKE_PRIVATE, 1);
        while (answered != asked)
            sched_yield();

        int gained = 0;
        for (int file = STANDARD_FILES; file < MAX_FILES; file++)
            gained += strcmp(command, "register") ? fcntl(file, F_GETFD) >= 0 : can_register(file, first);
        if (strcmp(command, "close") == 0)
            close_range(STANDARD_FILES, ~0u, 0);
        printf("%d\n", gained);
        fflush(stdout);
    }
}
