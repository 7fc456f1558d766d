/* screen N: makes N frame buffers of 3840 x 2160, as a desktop on such a screen does, and keeps them. */
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <unistd.h>

struct dumb { uint32_t height, width, bits, flags, handle, pitch; uint64_t size; };

int main(int count, char **words)
{
    int card = open("/dev/dri/card0", O_RDWR);
    for (int i = 0; i < atoi(words[1]); i++)
        if (ioctl(card, _IOWR('d', 0xb2, struct dumb), &(struct dumb){ 2160, 3840, 32 }))
            return perror("screen"), 1;
    for (setlinebuf(stdout);; usleep(200000))
        puts("tick");
}
