//! The reader, the layout and the writer, held against QEMU's own tools. `make check` leaves these out.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::mpsc;
use std::time::Duration;

use decant_vmm::blocks::{DiskReader, DiskWriter};
use tempfile::TempDir;

use super::layout::{is_unused, lay_out, outline};
use super::reader::Reader;
use super::writer::Writer;
use crate::storage::copies::space::thin_volume;
use crate::storage::nbd::{Client, Pool};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// It ends within a block.
const BYTES: u64 = 9 * MIB + 1536;

/// Data, a zero cluster, a discarded one, and the disk's tail.
const REQUESTS: &str = "-c 'write -P 1 4k 300k' -c 'write -P 2 5M 2M' -c 'write -z 5M 128k' \
                        -c 'discard 6M 64k' -c 'write -P 3 9M 1536' -c 'write -P 4 3M 4k'";

struct Home(TempDir);

/// A `qemu-nbd`.
struct Server(Child, PathBuf);

impl Home {
    fn new(script: &str) -> Self {
        let this = Self(tempfile::tempdir().unwrap());
        this.run(&format!("head -c {BYTES} /dev/urandom >base; {script}"));
        this
    }

    fn run(&self, script: &str) {
        let output =
            Command::new("sh").args(["-ec", script]).current_dir(&self.0).output().unwrap();
        assert!(output.status.success(), "{script}: {output:?}");
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn contents(&self, name: &str) -> Vec<u8> {
        self.run(&format!("qemu-img convert -U {name} contents"));
        fs::read(self.path("contents")).unwrap()
    }

    fn serve(&self, name: &str) -> Server {
        let socket = self.path("socket");
        let mut command = Command::new("qemu-nbd");
        command.args(["-t", "-e", "9", "--discard=unmap", "-f", "qcow2", "-k"]).arg(&socket);
        let server = Server(command.arg(self.path(name)).spawn().unwrap(), socket);
        while UnixStream::connect(&server.1).is_err() {
            std::thread::sleep(Duration::from_millis(2));
        }
        server
    }
}

impl Server {
    fn pool(&self) -> Pool {
        let socket = self.1.clone();
        Pool::new(2, move || Client::open(UnixStream::connect(&socket)?, "", None))
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait(), fs::remove_file(&self.1));
    }
}

fn no_qemu() -> Pool {
    Pool::new(1, || Err(std::io::Error::other("QEMU was asked")))
}

fn read_all(disk: &dyn DiskReader) -> Vec<u8> {
    let (mut all, step) = (vec![7; BYTES as usize], 100 * KIB as usize);
    for (part, offset) in all.chunks_mut(step).zip((0..).step_by(step)) {
        disk.read(offset, part).unwrap();
    }
    all
}

fn writable(path: &Path) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

#[test]
fn a_reader_sees_what_qemu_sees_in_every_kind_of_qcow2() {
    let create = |options| format!("qemu-img create -f qcow2 {options} disk {BYTES}");
    for make in [
        create(""),
        create("-o compat=0.10"),
        create("-o cluster_size=4k"),
        create("-o cluster_size=512"),
        create("-o cluster_size=2M"),
        create("-o extended_l2=on -b base -F raw"),
        create("-o preallocation=metadata,lazy_refcounts=on"),
        create("-o data_file=$PWD/data"),
        create("-b base -F raw"),
        format!("yes | head -c {BYTES} >base; qemu-img convert -c -O qcow2 base disk"),
        "qemu-img convert -O qcow2 base disk; qemu-img snapshot -c old disk".into(),
    ] {
        let home = Home::new(&format!("{make}; qemu-io -d unmap {REQUESTS} disk"));
        let (expected, server) = (home.contents("disk"), home.serve("disk"));
        for is_under_job in [true, false] {
            let image = Some((File::open(home.path("disk")).unwrap(), "qcow2"));
            let reader = Reader::open(BYTES, image, server.pool(), is_under_job).unwrap();
            assert!(read_all(&reader) == expected, "{make}");
        }
    }
}

#[test]
fn plain_data_is_read_without_qemu() {
    let home = Home::new("qemu-img convert -O qcow2 base disk");
    for (name, format) in [("base", "raw"), ("disk", "qcow2")] {
        let image = Some((File::open(home.path(name)).unwrap(), format));
        let reader = Reader::open(BYTES, image, no_qemu(), true).unwrap();
        assert!(read_all(&reader) == home.contents("base"), "{format}");
    }
}

/// The calls that read, of this thread so far.
fn reads() -> u64 {
    let mut counts = [0; 512];
    let length = std::io::Read::read(&mut File::open("/proc/thread-self/io").unwrap(), &mut counts);
    let counts = str::from_utf8(&counts[..length.unwrap()]).unwrap();
    counts.lines().find_map(|line| line.strip_prefix("syscr: ")).unwrap().parse().unwrap()
}

#[test]
fn scattered_blocks_share_their_readings_of_the_tables() {
    let home = Home::new("qemu-img convert -O qcow2 base disk");
    let image = Some((File::open(home.path("disk")).unwrap(), "qcow2"));
    let (reader, mut blocks) =
        (Reader::open(BYTES, image, no_qemu(), false).unwrap(), [[0; 4096]; 32]);
    let mut parts =
        Vec::from_iter((0..).step_by(256 << 10).zip(blocks.iter_mut().map(|it| &mut it[..])));
    let before = reads();
    reader.read_parts(&mut parts).unwrap();
    // The header and two tables, before and after; and the count itself.
    assert_eq!(reads() - before, 32 + 2 * 3 + 1);
    let base = home.contents("base");
    assert!(parts.iter().all(|(offset, block)| base[*offset as usize..].starts_with(block)));
}

/// The place that the cluster had is given to other data, just after the reader has last seen it there.
#[test]
fn with_no_job_a_cluster_that_has_moved_is_not_read_from_its_old_place() {
    let home = Home::new(
        "qemu-img convert -O qcow2 base disk; cp disk later; qemu-img snapshot -c brief later
         qemu-io -c 'write -P 1 0 4k' later; qemu-img snapshot -d brief later
         qemu-io -d unmap -c 'discard 1M 1M' -c 'write -P 2 1M 1M' later",
    );
    let (expected, later) = (home.contents("later"), fs::read(home.path("later")).unwrap());
    let (image, server) =
        (Some((File::open(home.path("disk")).unwrap(), "qcow2")), home.serve("later"));
    let (reader, mut cluster) =
        (Reader::open(BYTES, image, server.pool(), false).unwrap(), [0; 64 << 10]);
    reader.read(0, &mut cluster).unwrap();
    writable(&home.path("disk")).write_all_at(&later, 0).unwrap();
    reader.read(0, &mut cluster).unwrap();
    assert!(expected.starts_with(&cluster));
}

#[test]
fn a_file_that_is_not_the_one_that_qemu_reads_is_not_used() {
    let home =
        Home::new(&format!("qemu-img convert -O qcow2 base disk; truncate -s {BYTES} other"));
    let (image, server) =
        (Some((File::open(home.path("other")).unwrap(), "raw")), home.serve("disk"));
    let reader = Reader::open(BYTES, image, server.pool(), true).unwrap();
    reader.check_against_qemu(&[0..MIB, 2 * MIB..BYTES]).unwrap();
    assert!(read_all(&reader) == home.contents("base"));
}

#[test]
fn an_outline_has_only_the_clusters_with_data() {
    for options in ["", "-o preallocation=metadata"] {
        let make = format!("qemu-img create -f qcow2 {options} disk 2G");
        let home = Home::new(&format!("{make}; qemu-io -c 'write 1G 68k' -c 'write 4k 4k' disk"));
        let mut found = outline(&home.path("disk"), 9).unwrap();
        // Preallocation writes the last sector of each of its steps.
        found.retain(|[start, _]| options.is_empty() || start % (1 << 30) == 0);
        assert_eq!(found, [[0, 64 * KIB], [1024 * MIB, 1024 * MIB + 128 * KIB]], "{options}");
    }
}

#[test]
fn a_copy_that_is_laid_out_is_sound_and_takes_its_outline_without_qemu() {
    let (far, bytes) = (5 << 30, (6 << 30) + 512);
    // A peer's outline may be in any state.
    let ranges = [[0, 4 * MIB], [MIB, 2 * MIB], [9, 3], [2 << 30, u64::MAX], [0, u64::MAX]];
    for options in ["", "-o cluster_size=4k", "-o cluster_size=2M", "-b base -F raw"] {
        let home = Home::new(&format!("qemu-img create -f qcow2 {options} copy {bytes}"));
        lay_out(&home.path("copy"), &ranges, u64::MAX).unwrap();
        home.run("qemu-img check copy");
        let writer = Writer::open(bytes, Some((writable(&home.path("copy")), "qcow2")), None, None);
        let writer = writer.unwrap();
        for offset in [4 * KIB, far, bytes - 512] {
            writer.write(offset, &[5; 512]).unwrap();
            home.run(&format!("qemu-io -c 'read -P 5 {offset} 512' copy"));
        }
        assert!(writer.write(4 * MIB, &[5; 512]).is_err(), "that is outside the outline");
        assert!(writer.write(bytes, &[5; 512]).is_err(), "that is outside the disk");
        home.run("qemu-io -c 'write -P 6 1G 1M' -c 'read -P 5 4k 512' copy; qemu-img check copy");
    }
}

#[test]
fn a_laid_out_overlay_counts_as_unused_until_it_is_written() {
    let home = Home::new(&format!("qemu-img create -f qcow2 -b base -F raw copy {BYTES}"));
    assert!(!is_unused(&home.path("copy")));
    lay_out(&home.path("copy"), &[[0, MIB]], u64::MAX).unwrap();
    assert!(is_unused(&home.path("copy")));
    home.run("qemu-io -c 'write 2M 4k' copy");
    assert!(!is_unused(&home.path("copy")));
}

/// A mirror's discard frees a cluster, which its next write takes for another block.
#[test]
fn a_writer_shares_an_image_with_qemu_and_keeps_off_its_file_under_a_mirror() {
    let home = Home::new(&format!("qemu-img create -f qcow2 copy {BYTES}"));
    lay_out(&home.path("copy"), &[[MIB, 2 * MIB]], u64::MAX).unwrap();
    let (server, mut expected) = (home.serve("copy"), home.contents("base"));
    let image = Some((writable(&home.path("copy")), "qcow2"));
    let writer = Writer::open(BYTES, image, Some(server.pool()), None).unwrap();
    writer.write(0, &expected).unwrap();
    writer.zero(512 * KIB..1536 * KIB).unwrap();
    expected[512 << 10..1536 << 10].fill(0);
    assert!(read_all(&writer) == expected);

    writer.leave_to_qemu().unwrap();
    let mirror = server.pool();
    mirror.lend(|client| client.zero(0..2 * MIB).and_then(|()| client.flush())).unwrap();
    mirror.lend(|client| client.write(0, &expected[..MIB as usize])).unwrap();
    writer.write(MIB, &expected[MIB as usize..2 * MIB as usize]).unwrap();
    writer.flush().unwrap();
    assert!(home.contents("copy") == expected);
    drop(server);
    home.run("qemu-img check copy");
}

/// The zeros' request is kept from its connection, and so in flight, until the others have had their chance.
#[test]
fn a_writer_gives_qemu_no_data_for_a_cluster_whose_zeros_are_in_flight() {
    let home = Home::new(&format!("qemu-img create -f qcow2 copy {BYTES}"));
    let (server, (dialled, dials)) = (home.serve("copy"), mpsc::channel());
    let socket = server.1.clone();
    let pool = Pool::new(3, move || {
        let (release, released) = mpsc::channel::<()>();
        _ = (dialled.send(release), released.recv());
        Client::open(UnixStream::connect(&socket)?, "", None)
    });
    let writer = Writer::open(BYTES, None, Some(pool), None).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| writer.zero(32 * KIB..36 * KIB).unwrap());
        let zeros = dials.recv().unwrap();
        scope.spawn(|| writer.write(4 * MIB, &[1; 4096]).unwrap());
        let elsewhere = dials.recv().unwrap();
        scope.spawn(|| writer.write(0, &[1; 4096]).unwrap());
        let is_split = dials.recv_timeout(Duration::from_millis(300)).is_ok();
        drop((zeros, elsewhere, dials));
        assert!(!is_split);
    });
    writer.flush().unwrap();
    assert_eq!(home.contents("copy")[..4096], [1; 4096]);
}

#[test]
fn a_thin_volume_takes_only_its_data_unless_its_pool_shows_old_data_on_debians_kernel() {
    decant_nested::test("", || {
        let home = Home(tempfile::tempdir_in("/dev/shm").unwrap());
        home.run("modprobe -a crc32c_generic loop dm_thin_pool");
        for (n, features, taken) in [(0, "0", 128 * KIB), (1, "1 skip_block_zeroing", 4 * MIB)] {
            home.run(&format!(
                "truncate -s 8M metadata{n}; yes | head -c 8M >data{n}
                 create() {{ dmsetup --noudevsync create $1 --table \"$2\"; }}
                 loops=\"$(losetup -f --show metadata{n}) $(losetup -f --show data{n})\"
                 create pool{n} \"0 16384 thin-pool $loops 128 0 {features}\"
                 dmsetup message pool{n} 0 create_thin 0
                 create volume{n} '0 8192 thin /dev/dm-{} 0'",
                2 * n
            ));
            let open = || writable(format!("/dev/dm-{}", 2 * n + 1).as_ref());
            let writer = Writer::open(4 * MIB, Some((open(), "raw")), None, None).unwrap();
            writer.write(MIB, &[5; 8192]).unwrap();
            writer.zero(0..MIB + 4 * KIB).unwrap();
            writer.zero(MIB + 8 * KIB..4 * MIB).unwrap();
            // As a mirror would, later.
            writer.write(3 * MIB, &[5; 4096]).unwrap();
            writer.flush().unwrap();
            let mut all = vec![0; 4 * MIB as usize];
            writer.read(0, &mut all).unwrap();
            assert_eq!(all.iter().filter(|&&byte| byte != 0).count(), 8192, "{features}");
            assert_eq!(thin_volume(&open()).unwrap().unwrap().mapped_bytes, taken, "{features}");
        }
    });
}
