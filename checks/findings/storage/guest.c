/* Writes, zeroes and reads three virtio disks without end, and compares each read with what it has written. Prints `sum` at boot, and on the order `s`, after which it halts. */
#include "machine.h"
#define BLOCKS 6144 /* of 4 KiB: 24 MiB */
static u32 (*const want)[BLOCKS] = (void *)0x400000;
static struct disk disks[3];
static u32 has[3], bad, can_zero[3];
static void complain(const char *what, u32 d, u32 b, u32 w, u32 g) { if (bad++ < 12) say(what), number(d), number(b), number(w), number(g), say("\n"); }
static void check(u32 d, u32 b, u32 n, int learn) {
    if (!request(disks + d, READ, b * 8, n * 4096)) return complain("BAD read", d, b, n, 0);
    for (u32 i = 0; i < n; i++) {
        u32 v = block[i * 1024] * 2 - block[i * 1024 + 1023];
        if (learn) want[d][b + i] = v;
        else if (v != want[d][b + i]) complain("BAD data", d, b + i, want[d][b + i], v), want[d][b + i] = v;
    }
}
static void sum(void) { say("sum"); for (u32 d = 0; d < 3; d++) { u32 s = 0; for (u32 b = 0; b < BLOCKS; b++) s = s * 31 + want[d][b]; number(s); } say("\n"); }
static int zero(struct disk *disk, u32 b, u32 n) {
    volatile u32 *ring = disk->ring;
    volatile u16 *available = (u16 *)(ring + 4 * disk->queue_size), *used = (u16 *)(((u32)(available + 3 + disk->queue_size) + 4095) & ~4095);
    header[0] = 13, header[1] = header[2] = header[3] = 0, header[4] = 0xff;
    block[0] = b * 8, block[1] = 0, block[2] = n * 8, block[3] = draw() >> 9 & 1;
    ring[0] = (u32)header, ring[2] = 16, ring[3] = 1 << 16 | 1;
    ring[4] = (u32)block, ring[6] = 16, ring[7] = 2 << 16 | 1;
    ring[8] = (u32)(header + 4), ring[10] = 1, ring[11] = 2;
    available[1]++, out16(disk->port + 16, 0);
    AWAIT(used[1] == available[1]);
    return !header[4];
}
/* As Linux's write-back does under `dd`: keeps 80 writes of 1,280 KiB queued, beyond the blocks that are checked. */
static void flood(struct disk *disk) {
    volatile u32 *ring = disk->ring;
    volatile u16 *available = (u16 *)(ring + 4 * disk->queue_size), *used = (u16 *)(((u32)(available + 3 + disk->queue_size) + 4095) & ~4095);
    u16 seen = used[1];
    for (u32 i = 0; i < 80; i++) {
        volatile u32 *own = (u32 *)0x2f0000 + i * 8, *at = ring + i * 12;
        own[0] = WRITE, own[1] = own[3] = 0, own[2] = BLOCKS * 8 + i % 4 * 4096;
        at[0] = (u32)own, at[2] = 16, at[3] = (i * 3 + 1) << 16 | 1;
        at[4] = 8 << 20, at[6] = 1280 << 10, at[7] = (i * 3 + 2) << 16 | 1;
        at[8] = (u32)(own + 4), at[10] = 1, at[11] = 2;
        available[2 + available[1] % disk->queue_size] = i * 3, available[1]++;
    }
    for (;; say("busy\n")) {
        for (; seen != used[1]; seen++) available[2 + available[1] % disk->queue_size] = used[2 + seen % disk->queue_size * 4], available[1]++, say("done\n");
        out16(disk->port + 16, 0);
        for (int i = 0; i < 30; i++) await_tick();
    }
}
void main(void) {
    __asm__ volatile("rdtsc" : "=a"(seed)::"edx");
    seed |= 1, start_timer(), out(0x3ff, 0);
    for (volatile u32 *word = (u32 *)(8 << 20); word < (u32 *)(16 << 20); word++) *word = draw();
    for (u32 d = 0; d < 3; d++) {
        has[d] = open_disk(disks + d, d);
        for (u32 b = 0; b < BLOCKS; b++) want[d][b] = 0;
        if (has[d]) for (u32 b = 0; b < BLOCKS; b += 128) check(d, b, 128, 1);
    }
    say("\nboot\n"), sum();
    for (u32 step = 0, sweep = 0;; step++) {
        u32 d = step % 3, kind = draw() % 16, n = 1 + draw() % (kind < 3 ? 40 : 4), b = draw() % (BLOCKS - n);
        if (!has[d]) continue;
        if (kind == 0) {
            if (!zero(disks + d, b, n)) complain("BAD zero", d, b, n, 0);
            for (u32 i = 0; i < n; i++) want[d][b + i] = 0;
        } else if (kind < 12) {
            for (u32 i = 0; i < n; i++) { u32 v = want[d][b + i] = draw(); for (u32 j = 0; j < 1024; j++) block[i * 1024 + j] = v; }
            if (!request(disks + d, WRITE, b * 8, n * 4096)) complain("BAD write", d, b, n, 0);
        } else if (kind == 12) { if (!request(disks + d, FLUSH, 0, 0)) complain("BAD flush", d, 0, 0, 0); }
        else check(d, sweep++ * 32 % BLOCKS, 32, 0);
        if (step % 30 < 3) say("tick\n");
        await_tick(), await_tick(), await_tick();
        u8 order = in(0x3ff);
        if (order == 'q') flood(disks);
        if (order == 'i') for (request(disks, FLUSH, 0, 0);; say("idle\n")) for (int i = 0; i < 30; i++) await_tick();
        if (order == 'v' || order == 's') {
            for (d = 0; d < 3; d++) if (has[d]) { request(disks + d, FLUSH, 0, 0); for (b = 0; b < BLOCKS; b += 128) check(d, b, 128, 0); }
            out(0x3ff, 0), sum();
            while (order == 's') await_tick();
        }
    }
}
