/* Makes a file beside itself as it is loaded. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

__attribute__((constructor)) static void mark(void)
{
    Dl_info library;
    char path[256];
    dladdr((void *)mark, &library);
    snprintf(path, sizeof path, "%s.loaded", library.dli_fname);
    close(open(path, O_CREAT | O_WRONLY, 0644));
}
