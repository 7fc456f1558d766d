//! Which file is a guest's disk, on hosts that each have a view of their own.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use decant_api::disks::{Expected, Image};
use decant_domain::DiskOwner;
use decant_vmm::disks::{Marks, check_descriptors};
use decant_vmm::{Installation, Launcher, Vmm};
use rustix::mount::{MountFlags, UnmountFlags, mount_bind, mount_remount, unmount};
use serde_json::json;

use crate::fuse::{self, Storage};
use crate::support::{Guest, Home};

fn with_disk() -> Guest {
    let mut guest = Guest::new("read");
    fs::write(guest.disk(), [0; 1 << 20]).unwrap();
    guest.settings["disks"] = json!([{ "path": guest.disk(), "cache": "writeback" }]);
    guest
}

fn mark(guest: &Guest, source: &dyn Vmm) -> Result<(Marks, Image), String> {
    let marks = Marks::new(source.attachment().pid).unwrap();
    let expected = marks.add(&guest.disk())?;
    Ok((marks, Image::new(guest.disk(), expected)))
}

fn verify(guest: &Guest, image: &Image) -> Result<(), String> {
    let destination = Launcher::Qemu(Installation::default());
    destination.verify_disks(&guest.settings, std::slice::from_ref(image)).map(drop)
}

/// As a host that has `other` mounted at `place`.
fn verify_with(guest: &Guest, image: &Image, other: &Path, place: &Path) -> Result<(), String> {
    with_mount(other, place, || verify(guest, image))
}

fn with_mount<T>(other: &Path, place: &Path, act: impl FnOnce() -> T) -> T {
    mount_bind(other, place).unwrap();
    let outcome = act();
    unmount(place, UnmountFlags::DETACH).unwrap();
    outcome
}

#[test]
fn a_copy_at_the_same_path_is_not_the_disk() {
    for is_writable in [true, false] {
        let (mut guest, home, copy) = (with_disk(), Home::new(), tempfile::tempdir().unwrap());
        fs::copy(guest.disk(), copy.path().join("disk")).unwrap();
        if !is_writable {
            guest.settings["disks"][0]["read_only"] = true.into();
            mount_bind(guest.storage(), guest.storage()).unwrap();
            mount_remount(guest.storage(), MountFlags::BIND | MountFlags::RDONLY, "").unwrap();
        }
        let source = guest.launch(&home, false, &[]).unwrap();
        let (marks, image) = mark(&guest, &*source).unwrap();
        assert_eq!(matches!(image.expected, Expected::Marked { .. }), is_writable);

        verify(&guest, &image).unwrap();
        for (other, place) in
            [(copy.path(), guest.storage()), (&copy.path().join("disk"), &guest.disk())]
        {
            let refusal = verify_with(&guest, &image, other, place).unwrap_err();
            assert!(refusal.contains("is not the file"), "{refusal}");
        }
        drop(marks);
        let count = || fs::read_dir(guest.storage()).unwrap().count();
        crate::support::wait_until("the marker has gone", || count() == 1);
    }
}

#[test]
fn l6_a_mount_that_changes_between_the_proof_and_the_launch_is_noticed() {
    let (guest, copy, [old, same, other]) =
        (with_disk(), tempfile::tempdir().unwrap(), [(); 3].map(|()| Home::new()));
    fs::copy(guest.disk(), copy.path().join("disk")).unwrap();
    let source = guest.launch(&old, false, &[]).unwrap();
    let (_marks, image) = mark(&guest, &*source).unwrap();
    let (destination, images) = (Launcher::Qemu(Installation::default()), [image]);
    let [first, second] =
        [(); 2].map(|()| destination.verify_disks(&guest.settings, &images).unwrap());

    let on_disk = guest.launch(&same, true, &[]).unwrap();
    first.check_opened_by(on_disk.attachment().pid).unwrap();
    let on_copy =
        with_mount(copy.path(), guest.storage(), || guest.launch(&other, true, &[]).unwrap());
    let refusal = second.check_opened_by(on_copy.attachment().pid).unwrap_err();
    assert!(refusal.contains("has changed since it was proven"), "{refusal}");
}

#[test]
fn a_disk_that_was_replaced_under_its_guest_is_refused() {
    let (guest, home) = (with_disk(), Home::new());
    let source = guest.launch(&home, false, &[]).unwrap();
    fs::copy(guest.disk(), guest.storage().join("copy")).unwrap();
    fs::rename(guest.storage().join("copy"), guest.disk()).unwrap();
    assert!(mark(&guest, &*source).err().unwrap().contains("has been replaced"));
}

#[test]
fn l26_two_images_that_have_swapped_names_are_refused() {
    let (mut guest, home) = (with_disk(), Home::new());
    let [base, top, spare] = ["base", "top", "spare"].map(|it| guest.storage().join(it));
    fs::write(&base, vec![0; 1 << 20]).unwrap();
    let mut create = Command::new("qemu-img");
    create.args(["create", "-qf", "qcow2", "-F", "raw", "-b"]).args([&base, &top]);
    assert!(create.status().unwrap().success());
    let backing = json!([{ "path": base, "format": "raw" }]);
    let second =
        json!({ "path": top, "format": "qcow2", "cache": "writeback", "backing": backing });
    guest.settings["disks"].as_array_mut().unwrap().push(second);
    let source = guest.launch(&home, false, &[]).unwrap();
    let paths = decant_vmm::Kind::Qemu.images(&guest.settings).unwrap();
    let images = Vec::from_iter(paths.into_iter().zip(source.image_descriptors().unwrap()));
    let check = || check_descriptors(source.attachment().pid, &images);
    for (one, other) in [(&guest.disk(), &top), (&top, &base)] {
        let swap = || {
            [(one, &spare), (other, one), (&spare, other)].map(|it| fs::rename(it.0, it.1).unwrap())
        };
        check().unwrap();
        swap();
        assert!(check().expect_err("the swap went unseen").contains("has been replaced"));
        swap();
    }
}

/// As on NFS, the two have different device numbers. These also share no locks, and take no marker.
#[test]
fn two_clients_of_one_server_have_the_same_disk_if_the_operator_says_so() {
    let server = Storage::default();
    verify_between([&server, &server], true).unwrap();
}

#[test]
fn a_replica_is_not_taken_for_the_disk_where_no_marker_or_lock_can_be_seen() {
    let outcome = verify_between([&Storage::default(), &Storage::default()], false);
    assert!(outcome.expect_err("a replica was taken for the disk").contains("vouched_directories"));
}

#[test]
fn a_raw_image_must_have_its_sources_size_on_fuse() {
    let (fresh, stale) = (Storage::default(), Storage::default());
    fresh.grow(1 << 20);
    assert!(verify_between([&fresh, &stale], true).unwrap_err().contains("writeback_cache"));
}

/// With the source as a client of the first server, and the destination of the second.
fn verify_between([first, second]: [&Storage; 2], is_vouched: bool) -> Result<(), String> {
    let (guest, other) = (with_disk(), tempfile::tempdir().unwrap());
    let (_mounts, home) = ([first.mount(guest.storage()), second.mount(other.path())], Home::new());
    let source = guest.launch(&home, false, &[]).unwrap();
    let (_marks, image) = mark(&guest, &*source).unwrap();
    let vouched_directories = Vec::from_iter(is_vouched.then(|| guest.storage().into()));
    let destination = Launcher::Qemu(Installation { vouched_directories, ..Default::default() });
    with_mount(other.path(), guest.storage(), || {
        destination.verify_disks(&guest.settings, &[image]).map(drop)
    })
}

#[test]
fn h11_a_reader_that_starts_in_the_pause_does_not_keep_the_writer_paused() {
    let (mut guest, home, of_reader) = (with_disk(), Home::new(), Home::new());
    let writer = guest.launch(&home, false, &[]).unwrap();
    writer.resume().unwrap();
    writer.check_before_pause().unwrap();
    writer.pause().unwrap();
    guest.settings["disks"][0]["read_only"] = true.into();
    let _reader = guest.launch(&of_reader, false, &[]);
    assert!(writer.resume().is_ok(), "the writer stays paused");
}

#[test]
fn k26_no_vm_is_booted_on_a_disk_that_is_being_handed_over() {
    let other = Home::new();
    hand_over_despite(|guest| guest.launch(&other, false, &[]));
}

#[test]
#[should_panic(expected = "neither copy can run")]
fn known_issue_k26_a_program_that_locks_the_disk_in_the_handover_keeps_the_guest_paused() {
    struct Killed(Child);
    impl Drop for Killed {
        fn drop(&mut self) {
            _ = self.0.kill().and_then(|()| self.0.wait());
        }
    }
    hand_over_despite(|guest| {
        let drive = format!("file={},format=raw", guest.disk().display());
        let mut qemu = Command::new("qemu-system-x86_64");
        qemu.args(["-S", "-nodefaults", "-display", "none", "-qmp", "stdio", "-drive", &drive]);
        let mut qemu = Killed(qemu.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        // It answers once it has opened its disks.
        writeln!(qemu.0.stdin.as_mut().unwrap(), r#"{{"execute":"qmp_capabilities"}}"#).unwrap();
        let mut lines = BufReader::new(qemu.0.stdout.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("return")));
        qemu
    });
}

fn hand_over_despite<T>(third_party: impl FnOnce(&Guest) -> T) {
    let (guest, [old, new]) = (with_disk(), [(); 2].map(|()| Home::new()));
    let source = guest.launch(&old, false, &[]).unwrap();
    let destination = guest.launch(&new, true, &[]).unwrap();
    source.resume().unwrap();
    source.check_before_pause().unwrap();
    source.pause().unwrap();
    let state = source.save().unwrap();
    new.copy_ram_from(&old);
    destination.load(&state).unwrap();
    let _third_party = third_party(&guest);
    let outcome = destination.resume().or_else(|_| source.resume());
    let is_locked_out = outcome.is_err_and(|error| error.to_string().contains("lock"));
    assert!(!is_locked_out, "neither copy can run");
}

#[test]
fn a_reader_that_forbids_writes_is_found_before_the_pause() {
    let (mut guest, home, of_reader) = (with_disk(), Home::new(), Home::new());
    let writer = guest.launch(&home, false, &[]).unwrap();
    guest.settings["disks"][0]["read_only"] = true.into();
    let reader = guest.launch(&of_reader, false, &[]).unwrap();
    let refusal = writer.check_before_pause().unwrap_err().to_string();
    assert!(refusal.contains("forbids writes"), "{refusal}");
    reader.check_before_pause().unwrap();
    reader.kill();
    drop((reader, of_reader));
    crate::support::wait_until("the reader's locks have gone", || {
        writer.check_before_pause().is_ok()
    });
}

#[test]
fn the_destination_sees_an_image_that_has_grown_since_its_launch() {
    let (guest, old, new) = (with_disk(), Home::new(), Home::new());
    let (mounted, storage) = fuse::mount(guest.storage());
    storage.let_size_be_cached();
    let source = guest.launch(&old, false, &[]).unwrap();
    let destination = guest.launch(&new, true, &[]).unwrap();
    source.resume().unwrap();
    source.pause().unwrap();
    let (state, before) = (source.save().unwrap(), guest.disk().metadata().unwrap().len());
    storage.grow(1 << 20);
    assert_eq!(guest.disk().metadata().unwrap().len(), before, "the size is not cached");
    new.copy_ram_from(&old);
    destination.load(&state).unwrap();
    assert_eq!(guest.disk().metadata().unwrap().len(), before + (1 << 20));
    drop((source, destination, old, new, mounted));
}

/// The lab's disks are such files.
#[test]
fn l22_a_disk_whose_only_name_is_a_mount_is_given_back_to_its_owner() {
    let (home, file) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let disk = home.path().join("disk");
    fs::write(&disk, "").unwrap();
    let owner = with_mount(file.path(), &disk, || {
        fs::remove_file(&file).unwrap();
        chown(&disk, Some(64055), None).unwrap();
        let owners = DiskOwner::of_files(std::slice::from_ref(&disk)).unwrap();
        chown(&disk, Some(0), None).unwrap();
        DiskOwner::restore_all(&owners);
        fs::metadata(&disk).unwrap().uid()
    });
    assert_eq!(owner, 64055);
}
