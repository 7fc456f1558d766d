/* Has the kernel migrate pages between NUMA nodes 0 and 1.
 *
 * For each line "PID ADDRESS" of input, each page that the process has mapped in the 2 MiB from that
 * hexadecimal address on goes to the other node. The answer is a line with how many did. */

#include <linux/mempolicy.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PAGES = 512, PAGE_BYTES = 4096 };

static int move_chunk(int pid, char *start)
{
    void *pages[PAGES];
    int before[PAGES], wanted[PAGES], after[PAGES], moved = 0;
    for (int index = 0; index < PAGES; index++)
        pages[index] = start + index * PAGE_BYTES;

    /* The process may have exited, and a page that is not mapped has a negative node. */
    if (syscall(SYS_move_pages, pid, PAGES, pages, NULL, before, 0) < 0)
        return 0;
    for (int index = 0; index < PAGES; index++)
        wanted[index] = before[index] == 0;
    if (syscall(SYS_move_pages, pid, PAGES, pages, wanted, after, MPOL_MF_MOVE_ALL) < 0 ||
        syscall(SYS_move_pages, pid, PAGES, pages, NULL, after, 0) < 0)
        return 0;
    for (int index = 0; index < PAGES; index++)
        moved += before[index] >= 0 && after[index] == wanted[index];
    return moved;
}

int main(void)
{
    int pid;
    unsigned long address;
    setlinebuf(stdout);
    while (scanf("%d %lx", &pid, &address) == 2)
        printf("%d\n", move_chunk(pid, (char *)address));
}
