//! The library that is preloaded into an arriving domain's QEMU, in a program that stands in for that.

use std::fs;
use std::process::Command;

/// Prints, for each way to give a file away, whether it waited for the last page, or `x` if it was refused.
const PROGRAM: &str = r#"
    #define _GNU_SOURCE
    #include <errno.h>
    #include <linux/userfaultfd.h>
    #include <linux/vhost.h>
    #include <stdio.h>
    #include <string.h>
    #include <sys/ioctl.h>
    #include <sys/mman.h>
    #include <sys/socket.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    static int faults, is_revealed;
    static struct uffdio_register end = { .mode = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_MINOR };
    /* The last page comes in the library's third nap. */
    int usleep(useconds_t time) {
        static int naps;
        if (++naps % 3 == 0)
            is_revealed = ioctl(faults, UFFDIO_UNREGISTER, &end.range) == 0;
        return 0;
    }
    static void give(const char *name, int fd, int is_hidden) {
        int pair[2], files[] = { 1, fd }, map[10] = { sizeof map, 0, 0, fd };
        union { char bytes[CMSG_SPACE(sizeof files)]; struct cmsghdr header; } control;
        struct msghdr message = { 0, 0, &(struct iovec){ "", 1 }, 1, &control, sizeof control };
        control.header = (struct cmsghdr){ CMSG_LEN(sizeof files), SOL_SOCKET, SCM_RIGHTS };
        memcpy(CMSG_DATA(&control.header), files, sizeof files);
        socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
        printf("%s ", name);
        for (int way = 0; way < 3; way++) {
            is_revealed = 0;
            if (is_hidden)
                ioctl(faults, UFFDIO_REGISTER, &end);
            errno = 0;
            int is_made = way == 0 ? sendmsg(pair[0], &message, 0) == 1
                : ioctl(-1, way == 1 ? _IO(';', 0x8f) : VHOST_VDPA_SET_STATUS, map) < 0 && errno == EBADF;
            putchar(!is_made ? 'x' : '0' + is_revealed);
        }
        printf(", ");
    }
    int main(void) {
        int ram = memfd_create("ram", 0), other = memfd_create("other", 0);
        ftruncate(ram, 8192), mmap(0, 4096, PROT_READ, MAP_SHARED, other, 0);
        char *start = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, ram, 0);
        faults = syscall(SYS_userfaultfd, 0), end.range = (struct uffdio_range){ (long)start + 4096, 4096 };
        ioctl(faults, UFFDIO_API, &(struct uffdio_api){ UFFD_API });
        give("before", ram, 0), give("other", other, 1), give("postcopy", ram, 1), give("after", ram, 0);
    }"#;

#[test]
fn a_device_gets_a_ram_file_once_none_of_its_pages_is_hidden() {
    let directory = tempfile::tempdir().unwrap();
    let path = |name| directory.path().join(name);
    fs::write(path("qemu.c"), PROGRAM).unwrap();
    let mut cc = Command::new("cc");
    assert!(
        cc.current_dir(&directory)
            .args(["qemu.c", "-rdynamic", "-o", "qemu"])
            .status()
            .unwrap()
            .success()
    );
    fs::write(path("align.so"), include_bytes!(concat!(env!("OUT_DIR"), "/align.so"))).unwrap();
    let output = Command::new(path("qemu")).env("LD_PRELOAD", path("align.so")).output().unwrap();
    let waits = String::from_utf8_lossy(&output.stdout);
    assert_eq!(waits, "before 000, other 001, postcopy 111, after 000, ");
}
