//! The library that is preloaded into an arriving domain's QEMU, in a program that stands in for that.

use std::fs;
use std::process::Command;

/// Prints, for each way to give a file away, whether it was refused.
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
    static void give(const char *name, int fd) {
        int pair[2], files[] = { 1, fd }, map[10] = { sizeof map, 0, 0, fd };
        union { char bytes[CMSG_SPACE(sizeof files)]; struct cmsghdr header; } control;
        struct msghdr message = { 0, 0, &(struct iovec){ "", 1 }, 1, &control, sizeof control };
        control.header = (struct cmsghdr){ CMSG_LEN(sizeof files), SOL_SOCKET, SCM_RIGHTS };
        memcpy(CMSG_DATA(&control.header), files, sizeof files);
        socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
        int to_backend = sendmsg(pair[0], &message, 0) != 1;
        int to_iommufd = ioctl(-1, _IO(';', 0x8f), map) < 0 && errno != EBADF;
        int to_vdpa = ioctl(-1, VHOST_VDPA_SET_STATUS, "") < 0 && errno != EBADF;
        printf("%s %d%d%d, ", name, to_backend, to_iommufd, to_vdpa);
    }
    int main(void) {
        int ram = memfd_create("ram", 0), other = memfd_create("other", 0), faults = syscall(SYS_userfaultfd, 0);
        ftruncate(ram, 8192), mmap(0, 4096, PROT_READ, MAP_SHARED, other, 0);
        char *start = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, ram, 0);
        struct uffdio_register end = { { (long)start + 4096, 4096 }, UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_MINOR };
        ioctl(faults, UFFDIO_API, &(struct uffdio_api){ UFFD_API });
        give("before", ram);
        ioctl(faults, UFFDIO_REGISTER, &end);
        give("postcopy", ram), give("other", other);
        ioctl(faults, UFFDIO_UNREGISTER, &end.range);
        give("after", ram);
    }"#;

#[test]
fn v1_no_device_gets_a_ram_file_while_its_pages_are_hidden() {
    let directory = tempfile::tempdir().unwrap();
    let path = |name| directory.path().join(name);
    fs::write(path("qemu.c"), PROGRAM).unwrap();
    let mut cc = Command::new("cc");
    assert!(cc.current_dir(&directory).args(["qemu.c", "-o", "qemu"]).status().unwrap().success());
    fs::write(path("align.so"), include_bytes!(concat!(env!("OUT_DIR"), "/align.so"))).unwrap();
    let output = Command::new(path("qemu")).env("LD_PRELOAD", path("align.so")).output().unwrap();
    let refusals = String::from_utf8_lossy(&output.stdout);
    assert_eq!(refusals, "before 000, postcopy 111, other 001, after 000, ");
}
