//! The library that is preloaded into an arriving domain's QEMU, in a program that stands in for that.

use std::fs;
use std::process::Command;

/// Prints, for each way to give a file away, whether it waited for the last page, or `x` if it was refused.
const DEVICES: &str = r#"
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

/// Reads a socket byte by byte, as QEMU's monitor does. For each byte it prints that byte, `+` if a descriptor
/// came with it, and how many bytes the socket still holds.
const MONITOR: &str = r#"
    #define _GNU_SOURCE
    #include <poll.h>
    #include <stdio.h>
    #include <string.h>
    #include <sys/eventfd.h>
    #include <sys/ioctl.h>
    #include <sys/socket.h>
    #include <sys/un.h>
    #include <unistd.h>
    static int qemu, libvirt, wakeup;
    static union { char bytes[CMSG_SPACE(sizeof(int))]; struct cmsghdr header; } control;
    static void reconnect(const char *path) {
        struct sockaddr_un address = { AF_UNIX };
        strcpy(address.sun_path, path), unlink(path);
        int listener = socket(AF_UNIX, SOCK_STREAM, 0);
        bind(listener, (void *)&address, sizeof address), listen(listener, 1);
        connect(libvirt = socket(AF_UNIX, SOCK_STREAM, 0), (void *)&address, sizeof address);
        qemu = dup2(accept4(listener, 0, 0, SOCK_NONBLOCK), 100);
    }
    static void say(char *text, int has_descriptor) {
        memset(&control, 0, sizeof control);
        control.header = (struct cmsghdr){ CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS };
        struct iovec bytes = { text, strlen(text) };
        sendmsg(libvirt, &(struct msghdr){ 0, 0, &bytes, 1, &control, has_descriptor ? sizeof control : 0 }, 0);
    }
    static void hear(int count) {
        struct pollfd fds[] = { { wakeup, POLLIN }, { qemu, POLLIN } };
        while (count-- && poll(fds, 2, 0) > 0 && fds[1].revents) {
            char byte = '$';
            int left;
            struct msghdr message = { 0, 0, &(struct iovec){ &byte, 1 }, 1, &control, sizeof control };
            write(wakeup, &(eventfd_t){ 1 }, 8), recvmsg(qemu, &message, MSG_CMSG_CLOEXEC);
            ioctl(qemu, FIONREAD, &left);
            printf("%c%s%d", byte, message.msg_controllen ? "+" : "", left);
        }
        putchar(' ');
    }
    int main(void) {
        eventfd_t wakeups;
        wakeup = eventfd(0, 0);
        reconnect("./monitor.sock"), say("abcde", 0), hear(9);
        eventfd_read(wakeup, &wakeups), printf("wakeups %d\n", (int)wakeups);
        say("ab", 0), say("cde", 1), hear(9), puts("descriptor");
        say("abcd", 0), hear(2), poll(&(struct pollfd){ wakeup, POLLIN }, 1, 0), hear(9), puts("suspended");
        say("abcd", 0), hear(2), reconnect("./monitor.sock"), say("xy", 0), poll(0, 0, 0), hear(9), puts("replaced");
        say("ab", 0), close(libvirt), hear(3), puts("closed");
        reconnect("./serial.sock"), say("abc", 0), hear(9), puts("other");
    }"#;

/// Reads two commands from a loop like GLib's. It prints each byte, and `|` for each turn of the loop.
const MAIN_LOOP: &str = r#"
    #define _GNU_SOURCE
    #include <poll.h>
    #include <stdio.h>
    #include <sys/socket.h>
    #include <sys/un.h>
    static int pair[2], has_guest;
    /* The agent's directory exists only during Prepare. */
    int access(const char *path, int mode) { return -has_guest; }
    static int read_byte(int *fd) {
        char byte = '$';
        recvmsg(*fd, &(struct msghdr){ 0, 0, &(struct iovec){ &byte, 1 }, 1 }, 0);
        return putchar(byte);
    }
    static void get(void *data, void *source, void **callback, void **user_data) { *callback = read_byte, *user_data = data; }
    static int dispatch(void *source, int (*callback)(int *), int *fd) { return callback(fd); }
    static void *source[] = { pair, (void *[]){ 0, 0, get }, (void *[]){ 0, 0, dispatch } };
    void *g_main_current_source(void) { return source; }
    int main(void) {
        struct sockaddr_un address = { AF_UNIX, "./monitor.sock" };
        socketpair(AF_UNIX, SOCK_STREAM, 0, pair), bind(pair[0], (void *)&address, sizeof address);
        for (; has_guest < 2; has_guest++, puts("")) {
            send(pair[1], "{a{b}c} {d}..", 13, 0);
            while (poll(&(struct pollfd){ pair[0], POLLIN }, 1, 0))
                putchar('|'), read_byte(pair);
        }
    }"#;

/// What a program prints, with the library preloaded.
fn run(program: &str) -> String {
    let directory = tempfile::tempdir().unwrap();
    let path = |name| directory.path().join(name);
    fs::write(path("qemu.c"), program).unwrap();
    let mut cc = Command::new("cc");
    assert!(
        cc.current_dir(&directory)
            .args(["qemu.c", "-rdynamic", "-o", "qemu"])
            .status()
            .unwrap()
            .success()
    );
    fs::write(path("align.so"), include_bytes!(concat!(env!("OUT_DIR"), "/align.so"))).unwrap();
    let mut qemu = Command::new(path("qemu"));
    let output = qemu.current_dir(&directory).env("LD_PRELOAD", path("align.so")).output().unwrap();
    String::from_utf8_lossy(&output.stdout).into()
}

#[test]
fn a_device_gets_a_ram_file_once_none_of_its_pages_is_hidden() {
    assert_eq!(run(DEVICES), "before 000, other 001, postcopy 111, after 000, ");
}

#[test]
fn the_monitor_is_read_ahead_and_gets_each_byte_and_descriptor_once_and_in_its_place() {
    let expected = [
        "a5b5c5d5e0 wakeups 2",
        "a4b3c+2d2e0 descriptor",
        "a4b4 c2d0 suspended",
        "a4b4 x2y0 replaced",
        "a2b0$0 closed",
        "a2b1c0 other",
    ];
    assert_eq!(Vec::from_iter(run(MONITOR).lines()), expected);
}

#[test]
fn qemus_loop_is_spared_only_inside_a_command_and_only_while_it_has_no_guest() {
    let expected = ["|{a{b}|c}| {d}|..", "|{|a|{|b|}|c|}| |{|d|}|.|."];
    assert_eq!(Vec::from_iter(run(MAIN_LOOP).lines()), expected);
}
