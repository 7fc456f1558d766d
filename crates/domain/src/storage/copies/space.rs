//! The space that copies of disks will take on a destination.
//!
//! A full file system stops every guest that has a thin disk there. So a copy books its space before it
//! starts, and leaves a margin. A booking is an estimate, and other guests write meanwhile, so a copy
//! is also ended if it comes to use half of that margin.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use decant_libvirt::Uuid;
use decant_vmm::Process;
use decant_vmm::disks::thin_volume::ThinVolume;
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, fstatvfs};

use crate::storage::files::own_files::set_aside_files;

/// The margin is this share of a file system, up to [`MAX_MARGIN`].
const MARGIN_DIVISOR: u64 = 20;
const MAX_MARGIN: u64 = 16 << 30;

const WATCH_INTERVAL: Duration = Duration::from_millis(10);

/// Each look at a thin pool starts processes.
const POOL_WATCH_INTERVAL: Duration = Duration::from_millis(500);

static BOOKINGS: Mutex<Vec<Weak<Booking>>> = Mutex::new(Vec::new());

/// One arriving domain's copies. Dropping it frees their space for other arrivals.
pub(crate) struct Booking {
    uuid: Uuid,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    copies: Vec<Copy>,
    /// The QEMU that writes the copies. It is here only while its guest cannot have run.
    writer: Option<Process>,
    why_ended: Option<String>,
}

/// One disk's copy.
pub(crate) struct Copy {
    pub path: PathBuf,
    /// The name that it has while it is written.
    pub partial: Option<PathBuf>,
    /// The file, or its directory while there is none. Or a thin volume, whose pool stands for a file system.
    pub file: File,
    /// What the file will take in all.
    pub bytes: u64,
}

/// What one file system has left.
#[derive(Clone, Copy)]
struct Room {
    free: u64,
    margin: u64,
}

impl Room {
    fn of(file: &File) -> io::Result<Self> {
        let (all, free) = match thin_volume(file)? {
            Some(volume) => (volume.pool_bytes, volume.free_bytes),
            None => {
                fstatvfs(file).map(|it| (it.f_blocks * it.f_frsize, it.f_bavail * it.f_frsize))?
            }
        };
        Ok(Self { free, margin: (all / MARGIN_DIVISOR).min(MAX_MARGIN) })
    }

    /// `booked` is what other copies have yet to write there.
    fn check(self, needed: u64, booked: u64) -> Result<(), String> {
        if needed == 0 || needed.saturating_add(booked).saturating_add(self.margin) <= self.free {
            return Ok(());
        }
        let [needed, booked, free, margin] = [needed, booked, self.free, self.margin].map(mib);
        Err(format!(
            "there is not enough space: it needs {needed}, and its storage has {free} free, \
             of which {booked} is booked for other disks and {margin} is kept as a margin"
        ))
    }
}

pub(crate) fn thin_volume(file: &File) -> io::Result<Option<ThinVolume>> {
    let file = file.metadata()?;
    if file.file_type().is_block_device() { ThinVolume::of(file.rdev()) } else { Ok(None) }
}

/// Whether less than the margin is left of a file's file system.
pub(crate) fn is_short(file: &File) -> bool {
    Room::of(file).is_ok_and(|room| room.free < room.margin)
}

/// Fails unless a file can grow by that much, and leave the margin.
pub(crate) fn check_room(file: &File, bytes: u64) -> io::Result<()> {
    Room::of(file)?.check(bytes, 0).map_err(io::Error::other)
}

/// A directory's file system, and what copies may take of that.
pub(crate) fn spare_bytes(directory: &Path) -> io::Result<(u64, u64)> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(directory, flags, Mode::empty())?);
    let Room { free, margin } = Room::of(&file)?;
    Ok((file.metadata()?.dev(), free.saturating_sub(margin)))
}

impl Copy {
    /// Its file system, and what it has yet to take there.
    fn outstanding(&self) -> io::Result<(u64, u64)> {
        if let Some(volume) = thin_volume(&self.file)? {
            return Ok((volume.pool, self.bytes.saturating_sub(volume.mapped_bytes)));
        }
        let file = self.file.metadata()?;
        let taken = if file.is_file() { file.blocks() * 512 } else { 0 };
        Ok((file.dev(), self.bytes.saturating_sub(taken)))
    }
}

impl Booking {
    /// Books space for `copies`, or gives the one that has none. An earlier booking of the same
    /// domain's does not count: its move has failed, or this one will.
    ///
    /// `planned` are copies that nobody has booked yet, and that will come first. What is `reclaimable` of
    /// each file system counts as free.
    pub fn check(
        uuid: Uuid,
        (copies, planned): (&[Copy], &[Copy]),
        reclaimable: &BTreeMap<u64, u64>,
    ) -> Result<(), (PathBuf, io::Error)> {
        let room_of = |file: &File| {
            let (room, more) = (Room::of(file)?, reclaimable.get(&file.metadata()?.dev()));
            Ok(Room { free: room.free + more.unwrap_or(&0), ..room })
        };
        Self::check_among(&BOOKINGS.lock(), uuid, (copies, planned), room_of)
    }

    /// As [`Self::check`], and keeps that space until the booking is dropped or [released](Self::release).
    pub fn new(uuid: Uuid, copies: Vec<Copy>) -> Result<Arc<Self>, (PathBuf, io::Error)> {
        let mut all = BOOKINGS.lock();
        all.retain(|it| it.strong_count() > 0);
        Self::check_among(&all, uuid, (&copies, &[]), Room::of)?;
        let this = Arc::new(Self { uuid, state: State { copies, ..State::default() }.into() });
        all.push(Arc::downgrade(&this));
        Ok(this)
    }

    fn check_among(
        all: &[Weak<Self>],
        uuid: Uuid,
        (copies, planned): (&[Copy], &[Copy]),
        room_of: impl Fn(&File) -> io::Result<Room>,
    ) -> Result<(), (PathBuf, io::Error)> {
        let mut booked = BTreeMap::<u64, u64>::new();
        let mut count = |copy: &Copy| {
            let (device, bytes) = copy.outstanding()?;
            let sum = booked.entry(device).or_default();
            io::Result::Ok((device, bytes, std::mem::replace(sum, sum.saturating_add(bytes))))
        };
        for other in all.iter().filter_map(Weak::upgrade).filter(|it| it.uuid != uuid) {
            for theirs in &other.state.lock().copies {
                if copies.iter().any(|it| it.path == theirs.path) {
                    let taken = format!("the domain {} is being copied there", other.uuid);
                    return Err((theirs.path.clone(), io::Error::other(taken)));
                }
                count(theirs).map_err(|error| (theirs.path.clone(), error))?;
            }
        }
        planned.iter().for_each(|it| _ = count(it));
        copies.iter().try_for_each(|copy| {
            let check = |(device, needed, booked)| {
                let refusal = |why| {
                    io::Error::new(io::ErrorKind::StorageFull, format!("{why}{}", hint(device)))
                };
                room_of(&copy.file)?.check(needed, booked).map_err(refusal)
            };
            count(copy).and_then(check).map_err(|error| (copy.path.clone(), error))
        })
    }

    /// Counts what is written to `file` towards the copy at `path`.
    pub fn attach(&self, path: &Path, file: File, partial: Option<PathBuf>) {
        if let Some(copy) = self.state.lock().copies.iter_mut().find(|it| it.path == path) {
            (copy.file, copy.partial) = (file, partial);
        }
    }

    /// Kills `qemu` if its copies are about to fill a file system, until [`Self::stop_watch`].
    pub fn watch(self: &Arc<Self>, qemu: Process) -> io::Result<()> {
        self.state.lock().writer = Some(qemu);
        let is_file = |it: &Copy| it.file.metadata().is_ok_and(|it| it.is_file());
        let has_only_files = self.state.lock().copies.iter().all(is_file);
        let interval = if has_only_files { WATCH_INTERVAL } else { POOL_WATCH_INTERVAL };
        let this = Arc::downgrade(self);
        let watch = move || {
            while this.upgrade().is_some_and(|it| it.look()) {
                std::thread::sleep(interval);
            }
        };
        std::thread::Builder::new().name("watch-space".into()).spawn(watch).map(drop)
    }

    /// Says whether to look again.
    fn look(&self) -> bool {
        let mut state = self.state.lock();
        let Some(writer) = &state.writer else { return false };
        let shortage = state.copies.iter().find_map(|copy| {
            let Room { free, margin } = Room::of(&copy.file).ok()?;
            // A file that is allocated in full takes nothing from anyone.
            let file = copy.file.metadata().ok()?;
            let can_grow =
                file.blocks() * 512 < copy.bytes.max(file.len()) || copy.partial.is_some();
            (can_grow && free < margin / 2).then(|| {
                let (path, free) = (copy.path.display(), mib(free));
                format!("the copy to `{path}` was ended, since only {free} of space was left")
            })
        });
        let Some(why) = shortage else { return true };
        tracing::warn!(why, "ending an arriving domain");
        writer.kill();
        (state.writer, state.why_ended) = (None, Some(why));
        false
    }

    pub fn why_ended(&self) -> Option<String> {
        self.state.lock().why_ended.clone()
    }

    /// Once this has returned, no watch kills that domain's QEMU.
    pub fn stop_watch(uuid: Uuid) {
        Self::of(uuid).for_each(|it| it.state.lock().writer = None);
    }

    /// Frees the space that the domain has booked.
    pub fn release(uuid: Uuid) {
        for booking in Self::of(uuid) {
            let mut state = booking.state.lock();
            (state.writer, state.copies) = (None, Vec::new());
        }
    }

    /// Whether a move of this agent's writes to the file of that name.
    pub fn is_written(name: &Path) -> bool {
        let is_it = |it: &Copy| it.path == name || it.partial.as_deref() == Some(name);
        Self::all().any(|it| it.state.lock().copies.iter().any(is_it))
    }

    fn of(uuid: Uuid) -> impl Iterator<Item = Arc<Self>> {
        Self::all().filter(move |it| it.uuid == uuid)
    }

    fn all() -> impl Iterator<Item = Arc<Self>> {
        Vec::from_iter(BOOKINGS.lock().iter().filter_map(Weak::upgrade)).into_iter()
    }
}

/// Says what decant's own old files take of that file system.
fn hint(device: u64) -> String {
    let files = set_aside_files().unwrap_or_default().into_iter();
    match files.filter(|it| it.device == device).map(|it| it.bytes).sum() {
        0 => String::new(),
        bytes => format!("; old files that `decant doctor` lists there take {}", mib(bytes)),
    }
}

fn mib(bytes: u64) -> String {
    format!("{} MiB", bytes.div_ceil(1 << 20))
}

/// A descriptor that serves only to ask about a file, and does not open it.
pub(crate) fn pin(path: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags(libc::O_PATH).open(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_needs_its_own_space_the_booked_space_and_the_margin() {
        let room = Room { free: 100 << 20, margin: 10 << 20 };
        room.check(60 << 20, 30 << 20).unwrap();
        let refusal = room.check(61 << 20, 30 << 20).unwrap_err();
        assert!(refusal.contains("needs 61 MiB") && refusal.contains("100 MiB free"), "{refusal}");
        room.check(u64::MAX, u64::MAX).unwrap_err();
        Room { free: 0, ..room }.check(0, 0).unwrap();
    }

    #[test]
    fn arrivals_do_not_book_the_same_space_or_the_same_path() {
        let home = tempfile::tempdir().unwrap();
        let open = || File::open(home.path()).unwrap();
        let copy = |name: &str, bytes| {
            vec![Copy { path: home.path().join(name), partial: None, file: open(), bytes }]
        };
        // What the machine's own disk has free may be little, and may change.
        let (room, most) = (Room { free: 100 << 20, margin: 10 << 20 }, 60 << 20);
        let check = |uuid, copies: Vec<_>, planned: Vec<_>| {
            Booking::check_among(&BOOKINGS.lock(), uuid, (&copies, &planned), |_| Ok(room))
        };
        let [one, two] = [1, 2].map(|it| Uuid([0xb0 + it; 16]));
        let first = Booking::new(one, copy("a", 0)).ok().unwrap();
        first.state.lock().copies[0].bytes = most;
        let refusal = |copies| check(two, copies, vec![]).unwrap_err().1;
        assert_eq!(refusal(copy("b", most)).kind(), io::ErrorKind::StorageFull);
        assert!(refusal(copy("a", 0)).to_string().contains("is being copied there"));
        check(one, copy("a", most), vec![]).unwrap();
        drop(first);
        check(two, copy("b", most), vec![]).unwrap();
        check(two, copy("b", most), copy("c", most)).unwrap_err();
    }
}
