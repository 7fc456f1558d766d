//! What a hostile disk image, a hostile guest, or a guest that has taken QEMU over can reach.

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use decant_vmm::{Monitor, Vmm};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use serde_json::{Value, json};

use crate::support::{Guest, Home, wait_until};

/// A line of the kernel's account of QEMU's process.
fn status(vmm: &dyn Vmm, key: &str) -> String {
    let status = fs::read_to_string(format!("/proc/{}/status", vmm.attachment().pid)).unwrap();
    status.lines().find_map(|line| line.strip_prefix(key)).unwrap().trim().into()
}

/// Gives up the adapter's monitor for one that makes QEMU do whatever the test likes.
fn take_over(vmm: std::sync::Arc<dyn Vmm>, home: &Home) -> Monitor {
    drop(vmm);
    Monitor::connect(&home.path().join("qmp"), Duration::from_secs(60)).unwrap()
}

fn qemu_img(directory: &Path, arguments: &str) {
    let made = Command::new("qemu-img").current_dir(directory).args(arguments.split(' ')).output();
    assert!(made.as_ref().expect("qemu-img is installed").status.success(), "{made:?}");
}

#[test]
fn each_qemu_is_an_unprivileged_user_of_its_own() {
    let (guest, homes) = (Guest::new("read"), [Home::new(), Home::new()]);
    // The second has the argument that earlier releases advised.
    let one = guest.launch(&homes[0], false, &[]).unwrap();
    let other = guest.launch(&homes[1], false, &["-sandbox on"]).unwrap();
    for key in ["Uid:", "Gid:"] {
        assert!(status(&*one, key).split('\t').all(|id| id != "0"), "it is root");
        assert_ne!(status(&*one, key), status(&*other, key));
    }
    for key in ["CapInh:", "CapPrm:", "CapEff:", "CapBnd:", "CapAmb:"] {
        assert_eq!(status(&*one, key), "0000000000000000", "{key}");
    }
    assert_eq!(
        ["Groups:", "NoNewPrivs:", "Seccomp:"].map(|key| status(&*one, key)),
        ["", "1", "2"]
    );

    // It inherits nothing of ours, and no device that would make more userfaultfds.
    let descriptors = fs::read_dir(format!("/proc/{}/fd", one.attachment().pid)).unwrap();
    for file in descriptors.map(|it| fs::read_link(it.unwrap().path()).unwrap()) {
        let is_own = file.is_relative() || file.starts_with(homes[0].path());
        let is_output = file.ends_with("log") || file.ends_with("console");
        assert!(is_own || is_output || file == Path::new("/dev/null"), "{file:?}");
    }
}

#[test]
fn a_guest_that_takes_qemu_over_reaches_nothing_of_the_host_or_another_vm() {
    let (guest, own, victims) = (Guest::reader(), Home::new(), Home::new());
    let victim = Guest::new("read").launch(&victims, false, &[]).unwrap();
    // Even files that any user could open.
    let key = tempfile::NamedTempFile::new().unwrap();
    for path in [key.path(), victims.path(), &victims.ram(), &victims.path().join("qmp")] {
        fs::set_permissions(path, fs::Permissions::from_mode(0o777)).unwrap();
    }
    let service = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut qemu = take_over(guest.launch(&own, false, &[]).unwrap(), &own);
    let mut attempt = |kind: &str, data: Value| {
        let id = format!("c{}", rand::random::<u64>());
        qemu.call("chardev-add", json!({ "id": id, "backend": { "type": kind, "data": data } }))
    };
    let mut read = |path: &Path| attempt("file", json!({ "in": path, "out": "/dev/null" }));

    read(&own.ram()).unwrap();
    let memory = format!("/proc/{}/mem", victim.attachment().pid);
    let (record, others) =
        (own.path().join("process"), ["/etc/passwd", "/dev/kvm", "/sys", &memory]);
    let (ram, disk) = (victims.ram(), guest.disk());
    for path in [key.path(), &ram, &disk, &record].into_iter().chain(others.map(Path::new)) {
        let error = read(path).expect_err(&format!("{path:?} was opened")).to_string();
        assert!(error.contains("No such file"), "{error}");
    }
    for path in ["/usr/new", "/new"] {
        let error = attempt("file", json!({ "out": path })).unwrap_err().to_string();
        assert!(error.contains("Read-only") || error.contains("Permission denied"), "{error}");
    }
    let port = service.local_addr().unwrap().port().to_string();
    for (kind, data, refusal) in [
        ("unix", json!({ "path": victims.path().join("qmp") }), "No such file"),
        ("inet", json!({ "host": "127.0.0.1", "port": port }), "unreachable"),
    ] {
        let socket = json!({ "addr": { "type": kind, "data": data }, "server": false });
        let error = attempt("socket", socket).unwrap_err().to_string();
        assert!(error.contains(refusal), "{error}");
    }
    let error = qemu.call("migrate", json!({ "uri": "exec:true" })).unwrap_err().to_string();
    assert!(error.contains("Failed to fork"), "{error}");
}

/// Shrinking it would fault the agent, and growing it would take other guests' room.
#[test]
fn a_guest_that_takes_qemu_over_cannot_resize_its_ram_file() {
    let (guest, home) = (Guest::new("read"), Home::new());
    let vmm = guest.launch(&home, false, &[]).unwrap();
    let (ram, uid) = (fs::metadata(home.ram()).unwrap(), status(&*vmm, "Uid:"));
    for descriptor in fs::read_dir(format!("/proc/{}/fd", vmm.attachment().pid)).unwrap() {
        let file = fs::metadata(descriptor.unwrap().path()).unwrap();
        assert_ne!((file.dev(), file.ino()), (ram.dev(), ram.ino()), "it has the file open");
    }
    assert!(!uid.starts_with(&ram.uid().to_string()), "it could change the file's mode");
    let backend = json!({ "type": "file", "data": { "out": home.ram() } });
    // This truncates what QEMU finds at that path.
    take_over(vmm, &home).call("chardev-add", json!({ "id": "c", "backend": backend })).unwrap();
    assert_eq!(fs::metadata(home.ram()).unwrap().len(), ram.len());
}

/// K41. The argument stands in for a disk image that takes QEMU over as it is opened, and truncates
/// what it finds at the RAM file's path. A descriptor could be hidden, so QEMU must never get one.
#[test]
fn a_qemu_cannot_open_its_ram_file_even_during_its_launch() {
    let (guest, home) = (Guest::new("read"), Home::new());
    let keep = format!("-chardev file,id=kept,path={}", home.ram().display());
    let file = File::options().read(true).write(true).open(home.ram()).unwrap();
    file.write_all_at(b"kept", 0).unwrap();
    let vmm = guest.launch(&home, true, &[&keep]).unwrap();
    let ram = file.metadata().unwrap();
    let descriptors = fs::read_dir(format!("/proc/{}/fd", vmm.attachment().pid)).unwrap();
    let mut files = descriptors.filter_map(|it| fs::metadata(it.unwrap().path()).ok());
    let is_open = files.any(|file| (file.dev(), file.ino()) == (ram.dev(), ram.ino()));
    assert!(!is_open, "it still has its RAM file open");
    assert!(fs::read(home.ram()).unwrap().starts_with(b"kept"));
}

/// The decoy once had that name.
#[test]
fn the_tmpfs_may_be_mounted_at_slash_ram() {
    let (guest, is_ours) = (Guest::new("read"), fs::create_dir("/ram").is_ok());
    mount("test", "/ram", "tmpfs", MountFlags::empty(), None).unwrap();
    let launched = guest.launch(&Home::under("/ram"), true, &[]).map(drop);
    unmount("/ram", UnmountFlags::DETACH).unwrap();
    if is_ours {
        fs::remove_dir("/ram").unwrap();
    }
    launched.unwrap();
}

#[test]
fn an_image_that_names_another_file_is_refused() {
    let mut guest = Guest::new("read");
    let secret = tempfile::NamedTempFile::new().unwrap();
    secret.as_file().set_len(1 << 20).unwrap();
    let (secret, storage) = (secret.path().to_str().unwrap(), guest.storage().to_owned());
    qemu_img(&storage, &format!("create -f qcow2 -F raw -b {secret} backed 1M"));
    qemu_img(&storage, &format!("create -f qcow2 -o data_file={secret} split 1M"));
    for (image, hint) in [("backed", "list the whole chain"), ("split", "external data file")] {
        guest.settings["disks"] = json!([{ "path": storage.join(image), "format": "qcow2" }]);
        assert!(guest.refusal().contains(hint), "{}", guest.refusal());
    }
    guest.settings["disks"] = json!([{ "path": storage.join("backed"), "format": "qcow2", "backing": [{ "path": secret }] }]);
    assert!(guest.refusal().contains("outside this host's `directories`"), "{}", guest.refusal());
}

#[test]
fn a_backing_chain_is_the_one_described_and_moves_with_the_guest() {
    let (mut guest, old, new) = (Guest::reader(), Home::new(), Home::new());
    let storage = guest.storage().to_owned();
    qemu_img(&storage, "create -f qcow2 -u -F raw -b /etc/passwd middle 64M");
    qemu_img(&storage, "create -f qcow2 -u -F raw -b /etc/passwd top 64M");
    let backing =
        json!([{ "path": storage.join("middle"), "format": "qcow2" }, { "path": guest.disk() }]);
    guest.settings["disks"] =
        json!([{ "path": storage.join("top"), "format": "qcow2", "backing": backing }]);
    let source = guest.boot(&old, &[]);
    old.await_progress();
    let destination = guest.launch(&new, true, &[]).unwrap();
    source.pause().unwrap();
    new.copy_ram_from(&old);
    destination.load(&source.save().unwrap()).unwrap();
    destination.resume().unwrap();
    new.await_progress();

    // The base image's eighth word is 8.
    let verify = json!({ "command-line": "qemu-io disk0 \"read -P 8 -s 56 -l 1 0 4k\"" });
    take_over(destination, &new).call("human-monitor-command", verify).unwrap();
    wait_until("QEMU has read", || {
        let log = fs::read_to_string(new.path().join("log")).unwrap();
        assert!(!log.contains("failed"), "{log}");
        log.contains("read 4096/4096")
    });
}

#[test]
fn a_link_that_is_swapped_during_a_launch_never_leads_outside() {
    let mut guest = Guest::reader();
    let secret = tempfile::NamedTempFile::new().unwrap();
    secret.as_file().set_len(1 << 20).unwrap();
    let (link, draft, disk) =
        (guest.storage().join("link"), guest.storage().join("new"), guest.disk());
    guest.settings["disks"] = json!([{ "path": link, "cache": "writeback" }]);
    let is_done = AtomicBool::new(false);
    let opens_secret = |_| {
        let home = Home::new();
        let vmm = guest.launch(&home, false, &[]).ok()?;
        let mut open = fs::read_dir(format!("/proc/{}/fd", vmm.attachment().pid)).ok()?.flatten();
        Some(open.any(|fd| fs::read_link(fd.path()).is_ok_and(|file| file == secret.path())))
    };
    let launches: Vec<_> = std::thread::scope(|scope| {
        scope.spawn(|| {
            for target in [&disk, secret.path()].iter().cycle() {
                symlink(target, &draft).and_then(|()| fs::rename(&draft, &link)).unwrap();
                if is_done.load(Ordering::Relaxed) {
                    return;
                }
            }
        });
        let launches = (0..1000).filter_map(opens_secret).take(20).collect();
        is_done.store(true, Ordering::Relaxed);
        launches
    });
    assert_eq!(launches, [false; 20]);
}

#[test]
fn a_guest_cannot_fill_the_disk_even_with_no_agent() {
    const LIMIT: u64 = 2 << 20;
    let (guest, home) = (Guest::new("shout"), Home::new());
    // This makes QEMU log dozens of bytes for each that the guest prints.
    drop(guest.boot(&home, &["-trace serial_write"]));
    let metadata = |name| home.path().join(name).metadata().unwrap();
    wait_until("the log is full", || metadata("log").len() >= LIMIT);
    let printed = metadata("console").len();
    wait_until("the guest has printed more", || metadata("console").len() > printed + (64 << 10));
    assert!(metadata("log").blocks() * 512 <= LIMIT);

    // An emulated guest would take long to fill its console.
    let console = File::options().write(true).open(home.path().join("console")).unwrap();
    assert_eq!(fallocate(console, FallocateFlags::KEEP_SIZE, 0, LIMIT + 1), Err(Errno::NOSPC));
}
