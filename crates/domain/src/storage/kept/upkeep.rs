//! Sees to the seeds that nothing is using: it expires them, has them give way, and lists them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use decant_api::seeds::SeedOrigin;
use decant_libvirt::{Domain, Uuid};
use decant_vmm::storage::Storage;
use parking_lot::Mutex;

use super::claim::{Claim, User};
use super::loan::take_claim;
use super::register::{self, Register, Seed};
use super::rules::{self, Chore, Limits, Seen};
use super::{files, now_ms, pass};
use crate::Libvirt;
use crate::storage::copies::space::pin;
use crate::storage::copies::space::{Booking, Copy, is_short};
use crate::storage::files::own_files::set_aside_files;

/// For so long after its start, an agent takes it that a missing file may have yet to be mounted.
const MOUNT_TIME: Duration = Duration::from_secs(600);

static STARTED: LazyLock<Instant> = LazyLock::new(Instant::now);

/// So that no report waits for storage.
static LATEST: Mutex<Stock> = Mutex::new(Stock { seeds: Vec::new(), set_aside_bytes: 0 });

/// What a host keeps of domains that run elsewhere.
#[derive(Clone, Debug, Default)]
pub struct Stock {
    /// Its seeds, but for those that a move is using.
    pub seeds: Vec<SeedFile>,
    /// The space of all that it has set aside.
    pub set_aside_bytes: u64,
}

/// The seed of one disk.
#[derive(Clone, Debug)]
pub struct SeedFile {
    /// Whose disk it is.
    pub domain: Domain,
    /// The file.
    pub path: PathBuf,
    /// Where it came from.
    pub origin: SeedOrigin,
    /// The space that it takes.
    pub bytes: u64,
    /// The space that it has booked beyond that.
    pub booked_bytes: u64,
    /// When it is removed, by the time of day.
    pub expires_ms: Option<u64>,
    /// Its file system.
    device: u64,
}

impl Stock {
    /// Looks at the host's storage.
    pub fn take() -> Self {
        let describe = |domain: &Domain, seed: Seed| {
            let file = seed.file.metadata().ok().filter(|_| seed.is_partial_copy())?;
            let bytes = file.blocks() * 512;
            Some(SeedFile {
                domain: domain.clone(),
                origin: seed.origin,
                bytes,
                booked_bytes: seed.booked_bytes.saturating_sub(bytes),
                expires_ms: seed.expires_ms,
                device: file.dev(),
                path: seed.file,
            })
        };
        let mut seeds = Vec::new();
        for (domain, register) in register::all() {
            if Claim::user(domain.uuid) != Some(User::Move) {
                seeds.extend(register.seeds.into_iter().filter_map(|seed| describe(&domain, seed)));
            }
        }
        let set_aside = set_aside_files().unwrap_or_default();
        Self { seeds, set_aside_bytes: set_aside.iter().map(|file| file.bytes).sum() }
    }

    /// As this process has last seen it.
    pub fn latest() -> Self {
        LATEST.lock().clone()
    }

    /// What a planner may count on in a file system that has so much `free`. A copy ahead was ordered, so its
    /// space is taken. What a failed move has left only waits for its space to be needed.
    pub(crate) fn plannable(&self, device: u64, free: u64) -> u64 {
        let seeds = self.seeds.iter().filter(|seed| seed.device == device);
        let left = seeds.clone().filter(|seed| seed.origin == SeedOrigin::FailedMove);
        let (left, booked) = (left.map(|seed| seed.bytes), seeds.map(|seed| seed.booked_bytes));
        (free + left.sum::<u64>()).saturating_sub(booked.sum())
    }

    /// The partial copies of all other domains than that one.
    fn removable(&self, uuid: Uuid) -> impl Iterator<Item = &SeedFile> {
        self.seeds.iter().filter(move |seed| seed.expires_ms.is_some() && seed.domain.uuid != uuid)
    }

    /// What the other domains' copies ahead have yet to write.
    pub(super) fn bookings(&self, uuid: Uuid) -> Vec<Copy> {
        let booking = |SeedFile { path, bytes, booked_bytes, .. }: &SeedFile| {
            let (file, bytes) = (pin(path).ok()?, bytes + booked_bytes);
            Some(Copy { path: path.clone(), partial: None, file, bytes })
        };
        self.removable(uuid).filter_map(booking).collect()
    }
}

pub(super) fn refresh_stock() {
    static TAKING: Mutex<()> = Mutex::new(());
    let _taking = TAKING.lock();
    let stock = Stock::take();
    *LATEST.lock() = stock;
}

/// Every seed's file. Any other partial copy that no move writes may be removed.
pub(crate) fn seed_files() -> BTreeSet<PathBuf> {
    register::all().flat_map(|(_, register)| register.seeds).map(|seed| seed.file).collect()
}

/// What the other domains' seeds would give up for a move of this one, by file system.
pub(crate) fn reclaimable(uuid: Uuid) -> BTreeMap<u64, u64> {
    let mut all = BTreeMap::new();
    Stock::take()
        .removable(uuid)
        .for_each(|seed| *all.entry(seed.device).or_default() += seed.bytes);
    all
}

/// Removes other domains' seeds until a move's `copies` fit beside the rest. It removes none in vain.
pub(crate) fn make_room(uuid: Uuid, copies: &[Copy]) {
    if copies.is_empty() || Booking::check(uuid, (copies, &[]), &reclaimable(uuid)).is_err() {
        return;
    }
    let mut tried = BTreeSet::new();
    loop {
        let stock = Stock::take();
        let fits = Booking::check(uuid, (copies, &stock.bookings(uuid)), &BTreeMap::new());
        let Err((path, _)) = fits else { break };
        let copy = copies.iter().find(|copy| copy.path == path);
        let device = copy.and_then(|copy| copy.file.metadata().ok()).map(|file| file.dev());
        let near = stock.removable(uuid).filter(|seed| Some(seed.device) == device);
        let least = near.filter(|seed| !tried.contains(&seed.path)).min_by_key(|seed| {
            let mut seeds = register::read(seed.domain.uuid).seeds.into_iter();
            seeds.find(|own| own.file == seed.path).map(|own| rules::worth(&own))
        });
        let Some(SeedFile { domain, path, .. }) = least else { break };
        tracing::info!(vm = domain.name, ?path, "a seed gives way to a move");
        tried.insert(path.clone());
        _ = remove_partial_copies(domain, |file| file == path);
    }
    refresh_stock();
}

/// Removes the seeds of the domain of that name, unless a move is using them.
pub fn drop_seed(name: &str) -> io::Result<()> {
    let mut named = register::all().filter(|(domain, _)| domain.name == name);
    named.try_for_each(|(domain, _)| remove_partial_copies(&domain, |_| true))?;
    refresh_stock();
    Ok(())
}

fn remove_partial_copies(domain: &Domain, is_chosen: impl Fn(&Path) -> bool) -> io::Result<()> {
    let Some(_claim) = take_claim(domain, User::Other) else { return Ok(()) };
    let seeds = register::read(domain.uuid).seeds;
    seeds.iter().try_for_each(|seed| files::take_back(domain, seed))?;
    let mut chosen = seeds.iter().filter(|seed| seed.is_partial_copy() && is_chosen(&seed.file));
    chosen.try_for_each(|seed| files::forget(domain, seed))
}

impl Libvirt {
    /// A file that holds less is not worth keeping as a seed.
    pub(crate) fn seed_min_bytes(&self) -> u64 {
        self.seed_min_mib.saturating_mul(1 << 20)
    }

    /// Does the chores that are due.
    pub(crate) fn tidy_seeds(&self) -> io::Result<()> {
        LazyLock::force(&STARTED);
        pass::end_unwanted();
        let mut outcome = Ok(());
        for (domain, _) in register::all() {
            if let Ok(_claim) = Claim::take(domain.uuid, User::Other) {
                outcome = outcome.and(self.do_chores(&domain));
            }
        }
        refresh_stock();
        outcome
    }

    /// Call it once an arrival's QEMU has ended, or its guest `may_have_run`. Nothing of the domain's is a seed
    /// in the second case: it is the guest's disk, or could be the last good one.
    pub(crate) fn conclude_seeds(&self, domain: &Domain, may_have_run: bool) -> io::Result<()> {
        if may_have_run {
            return register::update(domain, |register| register.seeds.clear());
        } else if Claim::user(domain.uuid) != Some(User::Move) {
            return Ok(());
        }
        self.do_chores(domain)
    }

    fn do_chores(&self, domain: &Domain) -> io::Result<()> {
        let Register { seeds, descents, left, .. } = register::read(domain.uuid);
        let keep_ms = self.seed_s.saturating_mul(1000);
        let limits = Limits { min_bytes: self.seed_min_bytes(), keep_ms };
        for seed in &seeds {
            match rules::chore(seed, &look_at(seed)?, limits) {
                Chore::None => {}
                Chore::TakeBack => files::take_back(domain, seed)?,
                Chore::KeepUntil(expires_ms) => {
                    files::disown(&seed.file)?;
                    let seed = Seed { expires_ms: Some(expires_ms), ..seed.clone() };
                    tracing::info!(vm = domain.name, path = ?seed.file, "keeping a copy for a retry");
                    register::update(domain, |register| register.put(seed))?;
                }
                Chore::Forget => files::forget(domain, seed)?,
            }
        }
        let has_gone = |path: &Path| STARTED.elapsed() > MOUNT_TIME && !path.exists();
        let gone = Vec::from_iter(descents.iter().filter(|descent| has_gone(&descent.path)));
        let removed = Vec::from_iter(left.iter().filter(|left| has_gone(&left.file)));
        register::update(domain, |register| {
            register.descents.retain(|own| !gone.contains(&own));
            register.left.retain(|own| !removed.contains(&own));
        })
    }
}

fn look_at(seed: &Seed) -> io::Result<Seen> {
    Ok(Seen {
        is_there: files::find(&Storage::spawn()?, &seed.file, &seed.place).is_some(),
        stored_bytes: seed.file.metadata().map_or(0, |file| file.blocks() * 512),
        is_space_short: pin(&seed.file).is_ok_and(|file| is_short(&file)),
        has_just_started: STARTED.elapsed() < MOUNT_TIME,
        now_ms: now_ms(),
    })
}
