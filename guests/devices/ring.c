/* ring PATH WORD: keeps a device writing to pages that no vCPU writes, and checks them late.
 *
 * It reads random blocks of PATH by direct I/O into a ring of slots, and checks each slot half a lap later.
 * So a move that misses the device's writes leaves wrong slots. It also rewrites blocks, so that a write
 * which is lost, or which lands late, shows too. It says "device: WORD" four times a second. */

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { BYTES = 64 << 10, WORDS = BYTES / 8, BLOCKS = 64, SLOTS = 256, READS_A_WRITE = 16 };

static const char *word;
static int file;

/* What each block holds, and what each slot should. Every write has a new seed, and 0 is none. */
static uint64_t in_block[BLOCKS], in_slot[SLOTS], seeds;

static _Alignas(4096) uint64_t ring[SLOTS][WORDS], written[WORDS];

static uint64_t value(uint64_t seed, int at)
{
    return (seed * WORDS + at) * 0x9e3779b97f4a7c15;
}

static void fail(const char *what)
{
    printf("lab: FAIL %s: %s\n", word, what);
    sleep(1);
}

static void rewrite(int block)
{
    in_block[block] = ++seeds;
    for (int at = 0; at < WORDS; at++)
        written[at] = value(seeds, at);
    if (pwrite(file, written, BYTES, (off_t)block * BYTES) != BYTES)
        fail("a write has failed");
}

static void check(int slot)
{
    /* Two words of each page. */
    for (int at = 0; in_slot[slot] && at < WORDS; at += 256)
        if (ring[slot][at] != value(in_slot[slot], at)) {
            fail("a block that the device has read is wrong");
            return;
        }
}

static long quarter_seconds(void)
{
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 4 + now.tv_nsec / 250000000;
}

int main(int count, char **arguments)
{
    if (count != 3)
        return 2;
    setlinebuf(stdout);
    word = arguments[2];
    if ((file = open(arguments[1], O_RDWR | O_CREAT | O_DIRECT, 0600)) < 0) {
        fail("it cannot be opened");
        return 1;
    }
    for (int block = 0; block < BLOCKS; block++)
        rewrite(block);
    for (long turn = 0, told = 0;; turn++) {
        int slot = turn % SLOTS, block = random() % BLOCKS;
        check((turn + SLOTS / 2) % SLOTS);
        if (turn % READS_A_WRITE == 0)
            rewrite(random() % BLOCKS);
        in_slot[slot] = in_block[block];
        if (pread(file, ring[slot], BYTES, (off_t)block * BYTES) != BYTES)
            fail("a read has failed");
        usleep(2000);
        if (told == quarter_seconds())
            continue;
        told = quarter_seconds();
        if (!access("/tmp/stop", F_OK))
            return 0;
        printf("device: %s\n", word);
    }
}
