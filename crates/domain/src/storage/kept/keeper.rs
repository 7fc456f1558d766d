//! The destination's end of a copy ahead. It admits each pass by the checks of a dry run.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use decant_api::disks::{Expected, Image};
use decant_api::seeds::{SeedOrder, SeedOrigin};
use decant_libvirt::Domain;
use decant_vmm::blocks::BlockFlows;
use decant_vmm::disks::{find_image, place_id};
use decant_vmm::storage::Storage;
use parking_lot::Mutex;

use super::claim::User;
use super::loan::Loan;
use super::messages::{Answer, Holding, OfferedDisk, Question};
use super::pass::{self, Opening};
use super::register::{self, Seed, State};
use super::upkeep::{Stock, refresh_stock};
use super::{files, now_ms};
use crate::Libvirt;
use crate::durable::PRIVATE;
use crate::inventory::real_paths::read_header;
use crate::storage::copies::copy_targets::{OlderCopy, Place, Target};
use crate::storage::copies::long_reads::write_stamp;
use crate::storage::copies::space::Booking;
use crate::storage::error::DiskError;
use crate::storage::files::own_files::{OwnFiles, partial_name};
use crate::storage::images::qcow2::Header;
use crate::storage::seed::layout;
use crate::storage::writer_watch::WriterWatch;

/// Held from a check of the space until the register has its booking.
static BOOKING: Mutex<()> = Mutex::new(());

/// Takes one domain's seeds from its source, until it is dropped. The seeds then stay until they expire.
pub struct SeedKeeper {
    shared: Arc<Shared>,
    _answering: Box<dyn Send + Sync>,
}

struct Shared {
    libvirt: Libvirt,
    flows: Arc<dyn BlockFlows>,
    domain: Domain,
    source: String,
    expires_ms: AtomicU64,
    /// How many seeds the latest pass has opened, and how many the last one that was closed has sealed.
    opened: AtomicUsize,
    sealed: AtomicUsize,
    is_ended: AtomicBool,
}

impl SeedKeeper {
    /// Answers the `order`'s source from now on.
    pub fn start(
        libvirt: &Libvirt,
        flows: Arc<dyn BlockFlows>,
        (domain, order): (Domain, &SeedOrder),
    ) -> io::Result<Self> {
        let (libvirt, source) = (libvirt.clone(), order.source.clone());
        let (expires_ms, opened, sealed, is_ended) = Default::default();
        let shared =
            Shared { libvirt, flows, domain, source, expires_ms, opened, sealed, is_ended };
        let shared = Arc::new(shared);
        shared.renew(order)?;
        let own = shared.clone();
        let handler = Arc::new(move |question: &[u8]| {
            let answer = serde_json::from_slice(question).map(|question| own.answer(question));
            let answer = answer.unwrap_or_else(|error| Answer::Refused(error.to_string()));
            serde_json::to_vec(&answer).expect("its paths came as text")
        });
        let _answering = shared.flows.answer(&order.source, order.id.0, &order.ticket, handler);
        Ok(Self { shared, _answering })
    }

    /// Takes the time for which a repeated order holds.
    pub fn renew(&self, order: &SeedOrder) -> io::Result<()> {
        self.shared.renew(order)
    }

    /// When the order ends, by the time of day.
    pub fn expires_ms(&self) -> u64 {
        self.shared.expires_ms.load(Relaxed)
    }

    /// Whether its time is up, or one of its seeds has gone or been used. Its source would not notice the latter.
    pub fn is_over(&self) -> bool {
        let Shared { domain, sealed, .. } = &*self.shared;
        // First, since the stock is taken before this is raised.
        let sealed = sealed.load(Relaxed);
        let seeds = Stock::latest().seeds.into_iter();
        let kept = seeds
            .filter(|seed| seed.domain.uuid == domain.uuid && seed.origin == SeedOrigin::Ahead);
        now_ms() >= self.expires_ms() || kept.count() < sealed
    }
}

impl Drop for SeedKeeper {
    fn drop(&mut self) {
        self.shared.is_ended.store(true, Relaxed);
    }
}

impl Shared {
    fn renew(&self, order: &SeedOrder) -> io::Result<()> {
        let expires_ms = now_ms().saturating_add(order.keep_s.saturating_mul(1000));
        self.expires_ms.store(expires_ms, Relaxed);
        register::update(&self.domain, |register| {
            let ahead = register.seeds.iter_mut().filter(|seed| seed.origin == SeedOrigin::Ahead);
            ahead.for_each(|seed| seed.expires_ms = Some(expires_ms));
        })
    }

    fn answer(&self, question: Question) -> Answer {
        let answer = match question {
            Question::Open(disks) => match Loan::take(&self.libvirt, &self.domain, User::Other) {
                None => Answer::Busy("a move is using its seeds".into()),
                Some(loan) => self.open(loan, &disks).unwrap_or_else(|error| match error {
                    DiskError::Libvirt(_) | DiskError::Storage(_) => {
                        Answer::Busy(error.to_string())
                    }
                    _ => Answer::Refused(error.to_string()),
                }),
            },
            Question::Close { flow, version, is_compared } => {
                match pass::close(self.domain.uuid, flow, version.filter(|_| is_compared)) {
                    Ok(()) => Answer::Closed,
                    Err(error) => Answer::Busy(format!("cannot seal its seeds: {error}")),
                }
            }
        };
        refresh_stock();
        match &answer {
            Answer::Opened { disks, .. } => self.opened.store(disks.len(), Relaxed),
            Answer::Closed => self.sealed.store(self.opened.load(Relaxed), Relaxed),
            Answer::Busy(_) | Answer::Refused(_) => {}
        }
        answer
    }

    fn open(&self, loan: Loan, disks: &[OfferedDisk]) -> Result<Answer, DiskError> {
        let Self { libvirt, domain, .. } = self;
        let is_copied =
            |disk: &&OfferedDisk| matches!(disk.image.expected, Expected::Vacant { .. });
        let images = Vec::from_iter(disks.iter().filter(is_copied).map(|disk| disk.image.clone()));
        // Before their proof, so that no write falls between the two.
        let bases = WriterWatch::start(&[], &bases_of(&images))?;
        let mut targets = libvirt.check_for_seeds(domain, &images, &loan)?;
        targets.retain(|target| {
            matches!(target.place, Place::Missing | Place::Seeded) && !target.is_named
        });
        targets.sort_by_key(|target| target.wanted.path.clone());
        if targets.is_empty() {
            let why = "a file or a definition here has the path of each of its disks";
            return Ok(Answer::Refused(why.into()));
        } else if self.is_ended.load(Relaxed) {
            return Ok(Answer::Busy("its order has ended".into()));
        }

        let booking = BOOKING.lock();
        let copies = targets.iter().filter_map(|target| target.copy().transpose());
        let (copies, others) = (copies.collect::<io::Result<Vec<_>>>()?, Stock::take());
        Booking::check(domain.uuid, (&copies, &others.bookings(domain.uuid)), &BTreeMap::new())
            .map_err(|(path, cause)| DiskError::Target { path, cause })?;
        let (mut seeds, mut holdings) = (Vec::new(), BTreeMap::new());
        for target in &targets {
            let path = &target.wanted.path;
            let disk = disks.iter().find(|disk| disk.image.path == *path);
            let disk = disk.ok_or_else(|| format!("`{}` has another path here", path.display()))?;
            let (seed, holding) =
                self.ready(&loan, target, disk).map_err(DiskError::of_target(path))?;
            seeds.push(seed);
            holdings.insert(path.clone(), holding);
        }
        drop(booking);
        let (flows, claim) = ((&*self.flows, &*self.source), loan.into_claim());
        let ticket = pass::open(flows, (domain, claim), seeds, bases)?;
        Ok(Answer::Opened { ticket, disks: holdings, watches_bases: true })
    }

    /// Makes or takes a partial copy for the `target`. The register has its name before the file does.
    fn ready(
        &self,
        loan: &Loan,
        target: &Target,
        disk: &OfferedDisk,
    ) -> io::Result<(Opening, Holding)> {
        let Target { wanted, real, older, .. } = target;
        let (chain, version) =
            (chain_of(target, disk)?, older.as_ref().and_then(|old| old.version));
        let earlier = loan.seed_for(wanted).filter(|_| older.is_some());
        let mut seed = Seed {
            path: wanted.path.clone(),
            file: earlier.as_ref().map_or_else(|| partial_name(real), |seed| seed.file.clone()),
            place: earlier.as_ref().map(|seed| seed.place.clone()).unwrap_or_default(),
            format: wanted.format.clone(),
            origin: SeedOrigin::Ahead,
            left_by: None,
            state: State::Open,
            booked_bytes: if version.is_some() { 0 } else { wanted.space },
            expires_ms: Some(self.expires_ms.load(Relaxed)),
        };
        let put =
            |seed: &Seed| register::update(&self.domain, |register| register.put(seed.clone()));
        older.iter().try_for_each(OlderCopy::check_unwritten)?;
        put(&seed)?;
        let mut stamp = older.as_ref().map(|older| older.write_stamp.clone());
        let holding = if earlier.is_some() {
            if files::groom(&seed)? {
                stamp = None;
            }
            files::disown(&seed.file)?;
            Holding::Older(version)
        } else {
            let make =
                || File::options().write(true).create_new(true).mode(PRIVATE).open(&seed.file);
            OwnFiles::of_host().make(&seed.file, || make().map(drop))?;
            wanted.make(&seed.file)?;
            if wanted.format == "qcow2" {
                layout::lay_out(&seed.file, &disk.outline, wanted.space)?;
                layout::begin_use(&seed.file);
            }
            seed.place = place_id(&find_image(&Storage::spawn()?, &seed.file)?.1)?;
            put(&seed)?;
            if chain.is_empty() { Holding::Zeros } else { Holding::Base }
        };
        let write_stamp = stamp.map_or_else(|| write_stamp(&seed.file), Ok)?;
        Ok((Opening { seed, bytes: wanted.bytes, chain, version, write_stamp }, holding))
    }
}

/// The backing files that the source offers to leave out, as far as this host has their paths.
fn bases_of(images: &[Image]) -> Vec<PathBuf> {
    let bases = images.iter().filter_map(|image| match &image.expected {
        Expected::Vacant { base, .. } => base.as_ref(),
        _ => None,
    });
    let paths = bases.flat_map(|base| &base.images).map(|image| image.path.clone());
    let Ok(storage) = Storage::spawn() else { return Vec::new() };
    paths.filter(|path| storage.find(path).is_ok()).collect()
}

/// The proven backing files on which the target's seed lies, with their formats.
fn chain_of(target: &Target, disk: &OfferedDisk) -> io::Result<Vec<(PathBuf, String)>> {
    let (Some((_, top_format)), Expected::Vacant { base: Some(base), .. }) =
        (&target.wanted.backing, &disk.image.expected)
    else {
        return Ok(Vec::new());
    };
    let (storage, formats) = (Storage::spawn()?, &disk.backing_formats);
    let paths = base.images.iter().map(|image| image.path.clone());
    let chain = Vec::from_iter(paths.zip(formats.iter().cloned()));
    for (path, format) in &chain {
        let start = read_header(&storage, storage.find(path)?)?;
        let is_plain = format == "raw" || format == "qcow2" && !Header(&start).has_data_file();
        if !is_plain {
            return Err(io::Error::other("its base is neither raw nor plain qcow2"));
        }
    }
    match chain.len() == base.images.len() && formats.first() == Some(top_format) {
        true => Ok(chain),
        false => Err(io::ErrorKind::InvalidInput.into()),
    }
}
