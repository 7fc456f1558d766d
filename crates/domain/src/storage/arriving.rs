//! A domain's disks on its destination, from their proof until the move has ended.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use decant_api::disks::{Base, Expected, Image, Outline, ServedImage, Volume};
use decant_libvirt::disks::{Disk, Source};
use decant_libvirt::{Connection, Domain, DomainXml, XmlView};
use decant_vmm::Process;
use decant_vmm::disks::{
    Hashed, Proven, can_grow_on_fuse, changed, find_image, is_unlocked, is_within, place_id,
    verify, verify_copy,
};
use decant_vmm::storage::{Stat, Storage};

use super::absence::Absence;
use super::error::DiskError;
use super::kept::lineage::Heritage;
use super::kept::loan::Loan;
use super::kept::upkeep::{make_room, reclaimable};
use super::mirror::Older;
use super::mirror::exports::Export;
use super::proven_files::{PartialCopy, ProvenFiles, ProvenImage, unproven};
use crate::Libvirt;
use crate::guest_state::{GuestState, save_old_contents};
use crate::inventory::descriptors::{FileId, Named, OpenFile, readable_files};
use crate::inventory::file_conflicts::Reservation;
use crate::inventory::local_files::LocalFiles;
use crate::inventory::users::check_no_writer;
use crate::ledger::{self, Blank, Entry};
use crate::plan::flattening::check_own_definition;
use crate::plan::{Chooser, Purpose};
use crate::recovery::away::enter_blanks;
use crate::recovery::claim::Claim;
use crate::storage::copies::copy_targets::{Place, Target, Wanted};
use crate::storage::copies::space::pin;
use crate::storage::copies::space::{Booking, Copy};
use crate::storage::files::own_files::{OwnFiles, partial_name};
use crate::storage::seed::layout;

/// What a destination has proven and claimed for one move. Keep it until that has ended: dropping it
/// frees the booked space, and removes the files that were made for copies which never began.
pub struct ArrivingDisks {
    libvirt: Libvirt,
    domain: Domain,
    proven: Proven,
    /// What the source said of each of the proven images.
    expected: Vec<Expected>,
    /// Those of them that are this host's own copies.
    hashed: Vec<Hashed>,
    /// The devices that a hook is to activate in Prepare, which are proven after that.
    awaited: Vec<(PathBuf, Expected)>,
    /// The proven images that are on the network.
    served: Vec<ServedImage>,
    /// See [`Image::bitmaps`].
    bitmaps: Vec<String>,
    /// See [`Image::broken_bitmaps`].
    broken_bitmaps: Vec<String>,
    targets: Vec<Target>,
    /// What the ledger has of the new files, until they have names of decant's own.
    blanks: Option<(Vec<Blank>, Claim)>,
    booking: Arc<Booking>,
    /// The seeds that the copies may start from, and become.
    loan: Option<Loan>,
    /// Whether decant, and not the proxy's caller, sees to the files.
    is_decants: bool,
    pub(crate) local: LocalFiles,
    /// Keeps other arrivals off this domain's UEFI variables and logs.
    reservation: Option<Reservation>,
}

/// The outcome of the checks that a move and a dry run share.
struct Checked {
    images: Vec<CheckedImage>,
    awaited: Vec<(PathBuf, Expected)>,
    targets: Vec<Target>,
    local: LocalFiles,
}

/// An image that has passed its proof.
struct CheckedImage {
    path: PathBuf,
    file: Stat,
    /// What the source said of it.
    expected: Expected,
    /// Set if it is this host's own copy, and a move follows.
    hashed: Option<Hashed>,
}

impl Libvirt {
    /// Proves the shared images, and then books and claims a place for each of the others.
    pub fn verify_disks(
        &self,
        domain: &Domain,
        images: &[Image],
        chooser: Chooser,
    ) -> Result<ArrivingDisks, DiskError> {
        let mut disks = self.prove_disks(domain, images, chooser)?;
        disks.announce_blanks()?;
        for target in &mut disks.targets {
            let (storage, path) = (Storage::spawn()?, target.wanted.path.clone());
            disks
                .loan
                .iter()
                .try_for_each(|loan| loan.lend(target))
                .map_err(DiskError::of_target(&path))?;
            target.claim(&storage, &mut self.connect()?).map_err(DiskError::of_target(&path))?;
        }
        disks.identify_blanks()?;
        Ok(disks)
    }

    /// Changes no file, but for seeds that are in the way.
    fn prove_disks(
        &self,
        domain: &Domain,
        images: &[Image],
        chooser: Chooser,
    ) -> Result<ArrivingDisks, DiskError> {
        let (storage, mut connection) = (Storage::spawn()?, self.connect()?);
        let served = images.iter().filter_map(|it| match &it.expected {
            Expected::Served(served) => Some(served.clone()),
            _ => None,
        });
        let served = served.collect();
        let bitmaps = images.iter().flat_map(|it| it.bitmaps.clone()).collect();
        let broken_bitmaps = images.iter().flat_map(|it| it.broken_bitmaps.clone()).collect();
        // The proxy's caller makes and removes its own files.
        let is_copied =
            |image: &Image| matches!(image.expected, Expected::Vacant { can_seed: true, .. });
        let may_seed = chooser == Chooser::Decant && images.iter().any(is_copied);
        let loan = may_seed.then(|| Loan::for_move(self, domain)).flatten();
        let Checked { images, awaited, targets, local } = self.check_images(
            &storage,
            (&mut connection, domain),
            (images, loan.as_ref()),
            (chooser, Purpose::Move),
        )?;
        let copies = copies(&targets)?;
        make_room(domain.uuid, &copies);
        let expected = images.iter().map(|image| image.expected.clone()).collect();
        let files = images.iter().map(|image| (image.path.clone(), image.file)).collect();
        Ok(ArrivingDisks {
            libvirt: self.clone(),
            domain: domain.clone(),
            proven: Proven::hold(files)?,
            expected,
            hashed: images.into_iter().filter_map(|image| image.hashed).collect(),
            awaited,
            served,
            bitmaps,
            broken_bitmaps,
            booking: Booking::new(domain.uuid, copies).map_err(no_room)?,
            loan,
            is_decants: chooser == Chooser::Decant,
            targets,
            blanks: None,
            local,
            reservation: None,
        })
    }

    /// For a dry run: fails if [`Self::verify_disks`] would, once the disks in `planned` have been copied here.
    pub fn rehearse_disks(
        &self,
        domain: &Domain,
        images: &[Image],
        planned: &[Image],
    ) -> Result<LocalFiles, DiskError> {
        let (storage, mut connection) = (Storage::spawn()?, self.connect()?);
        let checked = self.check_images(
            &storage,
            (&mut connection, domain),
            (images, Some(&Loan::for_dry_run(self, domain))),
            (Chooser::Decant, Purpose::DryRun),
        )?;
        let planned = planned.iter().filter_map(|image| {
            let Wanted { path, space, .. } = wanted(image, locate(&mut connection, image).ok()?)?;
            let directory = path.parent().filter(|it| is_within(it, &self.local_directories))?;
            Some(Copy { file: pin(directory).ok()?, path, partial: None, bytes: space })
        });
        let planned = Vec::from_iter(planned);
        let (uuid, copies) = (domain.uuid, copies(&checked.targets)?);
        Booking::check(uuid, (&copies, &planned), &reclaimable(uuid)).map_err(no_room)?;
        Ok(checked.local)
    }

    /// For a copy ahead: the places that a move would find for these disks.
    pub(crate) fn check_for_seeds(
        &self,
        domain: &Domain,
        images: &[Image],
        loan: &Loan,
    ) -> Result<Vec<Target>, DiskError> {
        let (storage, mut connection) = (Storage::spawn()?, self.connect()?);
        let (monitor, purpose) = ((&mut connection, domain), (Chooser::Decant, Purpose::DryRun));
        Ok(self.check_images(&storage, monitor, (images, Some(loan)), purpose)?.targets)
    }

    fn check_images(
        &self,
        storage: &Storage,
        (connection, domain): (&mut Connection, &Domain),
        (images, loan): (&[Image], Option<&Loan>),
        (chooser, purpose): (Chooser, Purpose),
    ) -> Result<Checked, DiskError> {
        let (mut proven, mut copied) = (Vec::new(), Vec::new());
        let (mut awaited, mut ejected, mut unopened) = (Vec::new(), Vec::new(), Vec::new());
        for image @ Image { expected, .. } in images {
            if let Expected::Served(served) = expected {
                self.verify_served(served)?;
                continue;
            }
            let path = locate(connection, image)?;
            if chooser == Chooser::Decant {
                self.check_listed(&path, expected)?;
            }
            if let Some(absence) = Absence::of(storage, &path, image) {
                match absence {
                    Absence::UntilHook => awaited.push((path, expected.clone())),
                    Absence::Ejected => ejected.push(path),
                }
            } else if let Some(wanted) = wanted(image, path.clone()) {
                copied.push((wanted, expected));
            } else if image.only_defined {
                // No QEMU opens it in this move, so nothing later may expect to find it open.
                let proof = verify(storage, &path, expected, &self.vouched_directories);
                let file = proof.map_err(|why| super::shares::explain(image, &why))?;
                unopened.push((path, file.mount));
            } else {
                proven.push(self.prove(
                    storage,
                    (connection, domain),
                    (&path, expected),
                    purpose,
                )?);
            }
        }
        if !copied.is_empty() {
            // What this domain has left here, or an earlier attempt, may still be in the way.
            self.tidy_all(|_| false);
        }
        let mut targets = Vec::new();
        for (wanted, expected) in copied {
            let path = wanted.path.clone();
            let is_ordered = chooser == Chooser::Caller;
            let target = Target::check(storage, (connection, domain), wanted, is_ordered);
            let mut target = target.map_err(DiskError::of_target(&path))?;
            if let Expected::Vacant { base: Some(base), .. } = expected
                && target.place == Place::Missing
            {
                match self.prove_base(storage, (connection, domain), base, purpose) {
                    Ok(below) => {
                        target.wanted.backing =
                            below.first().map(|it| (it.path.clone(), base.format.clone()));
                        target.wanted.space = base.top_bytes;
                        proven.extend(below);
                    }
                    Err(why) => {
                        tracing::info!(?path, why, "a disk is copied with its backing files")
                    }
                }
            }
            loan.inspect(|loan| loan.offer(storage, &mut target));
            // A caller's XML may name the chain, which then counts in place of the header's.
            let counts = chooser == Chooser::Decant || target.wanted.is_flat;
            let lies_on = target.lies_on.as_ref().map(|it| &it.0).filter(|_| counts);
            let is_proven = |base| {
                find_image(storage, base)
                    .is_ok_and(|(_, file)| proven.iter().any(|it| it.file.is_same(&file)))
            };
            if let Some(base) = lies_on.filter(|it| !is_proven(it)) {
                return Err(unproven_base(&path, base));
            }
            target.check_header(storage).map_err(DiskError::of_target(&path))?;
            if matches!(expected, Expected::Vacant { meets_own_definition: true, .. }) {
                check_own_definition(connection, domain, &path)?;
            }
            targets.push(target);
        }
        let is_compared = |it: &&Image| matches!(it.expected, Expected::Identical { .. });
        let defined =
            images.iter().filter(|it| it.only_defined && it.volume.is_none()).filter(is_compared);
        let files = proven.iter().filter(|it| !it.file.is_device()).map(|it| it.path.clone());
        let local = LocalFiles {
            chooser,
            ejected,
            unopened,
            copied: targets
                .iter()
                .map(|it| (it.wanted.path.clone(), it.wanted.format == "qcow2"))
                .collect(),
            proven: files.chain(defined.map(|it| it.path.clone())).collect(),
        };
        Ok(Checked { images: proven, awaited, targets, local })
    }

    fn prove_base(
        &self,
        storage: &Storage,
        (connection, domain): (&mut Connection, &Domain),
        base: &Base,
        purpose: Purpose,
    ) -> Result<Vec<CheckedImage>, String> {
        let prove = |Image { path, expected, .. }: &Image| {
            self.check_listed(path, expected)?;
            self.prove(storage, (connection, domain), (path, expected), purpose)
        };
        base.images.iter().map(prove).collect()
    }

    fn check_listed(&self, path: &Path, expected: &Expected) -> Result<(), String> {
        match expected {
            Expected::Vacant { .. } | Expected::Identical { .. } => {
                let unlisted = || format!("{} is not in `local_directories` here", path.display());
                is_within(path, &self.local_directories).then_some(()).ok_or_else(unlisted)
            }
            _ => self.check_shared(path, matches!(expected, Expected::Device { .. })),
        }
    }

    fn prove(
        &self,
        storage: &Storage,
        (connection, domain): (&mut Connection, &Domain),
        (path, expected): (&Path, &Expected),
        purpose: Purpose,
    ) -> Result<CheckedImage, String> {
        let (file, hashed) = match expected {
            Expected::Identical { sha256, .. } if purpose != Purpose::DryRun => {
                verify_copy(path, sha256).map(|copy| (*copy.stat(), Some(copy)))?
            }
            _ => (verify(storage, path, expected, &self.vouched_directories)?, None),
        };
        check_no_writer(storage, connection, Some(domain), path, expected)?;
        // For its refusal of lazy refcounts, which binds the engine too.
        is_unlocked(storage, path, expected)?;
        Ok(CheckedImage { path: path.into(), file, expected: expected.clone(), hashed })
    }
}

impl ArrivingDisks {
    fn announce_blanks(&mut self) -> io::Result<()> {
        let new =
            Vec::from_iter(self.targets.iter().filter(|target| target.place == Place::Missing));
        if new.is_empty() {
            return Ok(());
        }
        let storage = Storage::spawn()?;
        let plan = |target: &&Target| Blank::planned(&storage, &target.real, &target.wanted.format);
        let blanks = new.iter().map(plan).collect::<io::Result<Vec<_>>>()?;
        let is_named = new.iter().any(|target| target.is_named);
        self.blanks = Some((blanks.clone(), enter_blanks(&self.domain, blanks, is_named)?));
        Ok(())
    }

    /// From now on no other file at such a path is taken for the move's.
    fn identify_blanks(&mut self) -> io::Result<()> {
        let Some((blanks, _)) = &mut self.blanks else { return Ok(()) };
        for blank in blanks.iter_mut() {
            let made = self.targets.iter().find(|target| target.real == blank.path);
            blank.place = made.and_then(|target| place_id(&target.found?).ok());
        }
        ledger::append(&self.domain, Entry::Blanks(blanks.clone()))
    }

    /// The disks of the XML that the engine is to fill, whose places it lays out by their `outlines`. It
    /// fails unless each place has one.
    pub(crate) fn exports(
        &mut self,
        libvirt: &mut Connection,
        xml: &DomainXml<'_>,
        outlines: &BTreeMap<String, Outline>,
    ) -> Result<Vec<Export>, DiskError> {
        let disks = xml.disks();
        let export = |target: &mut Target| {
            let Wanted { path, format, bytes, can_seed, .. } = &target.wanted.clone();
            let mut path_of = |disk: &Disk| libvirt.path_of(disk.image.as_ref()?).ok()?;
            let disk =
                disks.iter().find(|it| it.format == *format && path_of(it).as_ref() == Some(path));
            let disk = disk
                .ok_or_else(|| format!("its XML has no {format} disk at `{}`", path.display()))?;
            if let Some(outline) = outlines.get(&disk.target).filter(|_| *can_seed) {
                target.lay_out(outline).map_err(DiskError::of_target(path))?;
            }
            let is_whole = |outline: &Outline| matches!(outline[..], [[0, end]] if end >= *bytes);
            Ok(Export {
                target: disk.target.clone(),
                bytes: *bytes,
                is_empty_overlay: target.is_empty_overlay,
                path: path.clone(),
                is_preallocated: format == "raw"
                    && target.wanted.space >= *bytes
                    && outlines.get(&disk.target).is_some_and(is_whole),
                can_seed: *can_seed,
                older: target.older.as_ref().map(|older| Older { version: older.version }),
            })
        };
        self.targets.iter_mut().map(export).collect()
    }

    /// Sees to the files other than disks that Prepare, or the domain's next start, would write: UEFI
    /// variables, a TPM's state and logs. It refuses another domain's, and saves what any other holds.
    pub fn before_prepare(
        &mut self,
        xml: &DomainXml<'_>,
        definition: Option<&str>,
    ) -> Result<(), DiskError> {
        let (libvirt, domain) = (&self.libvirt, &self.domain);
        libvirt.finish_last_departure(domain)?;
        let has_images = xml.disks().iter().any(|it| it.sources().next().is_some());
        let has_proofs = self.proven.images.len() + self.awaited.len() + self.targets.len() > 0;
        for file in &self.local.ejected {
            tracing::info!(vm = domain.name, ?file, "this host lacks an optional medium");
        }
        if has_images && !has_proofs {
            return Err(DiskError::Unproven);
        }
        libvirt.check_labels(xml, |path| self.targets.iter().any(|it| it.wanted.path == path))?;
        self.make_room_for_slices(xml)?;
        let definition = definition.map(DomainXml::parse).transpose()?;
        let all = || definition.iter().chain([xml]);
        let files = Vec::from_iter(all().flat_map(DomainXml::overwritten_files));
        let is_other = |it: &Domain| it.name != domain.name;
        self.reservation = Some(libvirt.reserve_files(domain, &files, is_other)??);
        libvirt.make_way_for_state(domain, xml)?;
        let mut replaced = BTreeSet::from_iter(all().flat_map(DomainXml::replaced_files));
        // A file on the shared storage is the running domain's own.
        replaced.retain(|it| !is_within(it, &libvirt.directories));
        if replaced.is_empty() {
            return Ok(());
        }
        // A definition of this very domain is an operator's word for the files that it names.
        let vouched = match libvirt.connect()?.definition(domain)? {
            Some(own) => DomainXml::parse(&own)?.overwritten_files(),
            None => Vec::new(),
        };
        let storage = Storage::spawn()?;
        replaced.iter().filter(|it| !vouched.contains(it)).try_for_each(|path| {
            let failed = |error| format!("cannot save what `{}` holds: {error}", path.display());
            Ok(save_old_contents(&storage, path).map_err(failed)?)
        })
    }

    /// A new file has only the guest's size, and a slice of it may begin further in.
    fn make_room_for_slices(&self, xml: &DomainXml<'_>) -> Result<(), DiskError> {
        for Disk { image, offset, .. } in xml.disks().iter().filter(|it| it.offset > 0) {
            let Some(image) = image else { continue };
            let path = self.libvirt.connect()?.path_of(image)?;
            for target in self.targets.iter().filter(|it| Some(&it.wanted.path) == path.as_ref()) {
                target.lengthen(*offset).map_err(DiskError::of_target(&target.wanted.path))?;
            }
        }
        Ok(())
    }

    /// Fails unless the prepared QEMU, the process `pid`, has the proven images open and no other storage.
    /// From now on each new copy has a name of decant's own, until [`ProvenFiles::before_finish`].
    pub fn after_prepare(
        &mut self,
        connection: &mut Connection,
        pid: i32,
    ) -> Result<ProvenFiles, DiskError> {
        let storage = Storage::spawn()?;
        self.prove_awaited(&storage, connection)?;
        let mut proven = self.account_for_open_files(&storage, connection, pid)?;
        for target in &self.targets {
            target
                .check_still_blank(&storage)
                .map_err(DiskError::of_target(&target.wanted.path))?;
        }
        for copy in &self.hashed {
            copy.confirm()?;
            copy.hold_for(pid)?;
        }
        if self.is_decants && !self.targets.is_empty() {
            proven.heritage = Heritage::of((connection, &self.domain), &self.targets);
        }
        let new = self.targets.iter().filter(|it| it.place != Place::Given).filter_map(|it| {
            Some(ledger::Place { path: it.real.clone(), place: place_id(&it.found?).ok()? })
        });
        let new = Vec::from_iter(new);
        (!new.is_empty()).then(|| ledger::append(&self.domain, Entry::Copying(new))).transpose()?;
        for Target { wanted, real, place, found, .. } in &self.targets {
            let Some(found) = found.filter(|it| !it.is_device()) else { continue };
            layout::begin_use(real);
            let partial = (*place != Place::Given).then(|| partial_name(real));
            self.booking.attach(real, pin(real)?, partial.clone());
            if let Some(partial) = partial {
                OwnFiles::of_host().adopt(real, &partial).map_err(DiskError::of_target(real))?;
                let (path, id, pool) = (real.clone(), FileId::of(&found), wanted.pool.clone());
                proven.copies.push(PartialCopy { path, partial, id, pool });
            }
        }
        if self.blanks.take().is_some() {
            ledger::append(&self.domain, Entry::Blanks(Vec::new()))?;
        }
        let half_copies = ledger::HalfCopy::all_in(&storage, &self.targets, !self.is_decants);
        if !half_copies.is_empty() {
            ledger::append(&self.domain, Entry::HalfCopied(half_copies))?;
        }
        proven.state.guard_against_power_cuts()?;
        if let Some(loan) = &self.loan {
            let files = self.targets.iter().filter_map(|target| {
                let copy = proven.copies.iter().find(|copy| copy.path == target.real)?;
                Some((target, &*copy.partial))
            });
            // That only has a retry send everything, unless an older seed has kept its version.
            let is_needed = self.targets.iter().any(|target| target.older.is_some());
            loan.begin(files).or_else(|error| if is_needed { Err(error) } else { Ok(()) })?;
        }
        if !std::mem::take(&mut self.targets).is_empty()
            && let Some(qemu) = Process::adopt(pid.cast_unsigned())?
        {
            self.booking.watch(qemu)?;
        }
        Ok(proven)
    }

    /// A QEMU that waits for its guest writes to no raw disk, so this is soon enough.
    fn prove_awaited(
        &mut self,
        storage: &Storage,
        connection: &mut Connection,
    ) -> Result<(), String> {
        if self.awaited.is_empty() {
            return Ok(());
        }
        let mut images = self.proven.images.clone();
        for (path, expected) in std::mem::take(&mut self.awaited) {
            let (monitor, image) = ((&mut *connection, &self.domain), (&*path, &expected));
            let proof = self.libvirt.prove(storage, monitor, image, Purpose::Move)?;
            images.push((path, proof.file));
            self.expected.push(expected);
        }
        self.proven = Proven::hold(images)?;
        Ok(())
    }

    /// Fails if one of this host's own copies has been written to since its proof, by someone who ignores
    /// its locks. Call it in the pause, before the commit.
    pub fn before_commit(&self) -> Result<(), DiskError> {
        Ok(self.hashed.iter().try_for_each(Hashed::check)?)
    }

    /// Set if the QEMU was killed because its copies were about to fill a file system.
    pub fn why_ended(&self) -> Option<String> {
        self.booking.why_ended()
    }

    fn account_for_open_files(
        &mut self,
        storage: &Storage,
        connection: &mut Connection,
        pid: i32,
    ) -> Result<ProvenFiles, DiskError> {
        // libvirt makes a caller's missing target itself.
        for Target { wanted, found, .. } in self.targets.iter_mut().filter(|it| it.found.is_none())
        {
            let made = find_image(storage, &wanted.path);
            *found = Some(made.map_err(DiskError::of_target(&wanted.path))?.1);
        }
        let xml = connection.xml(&self.domain, XmlView::Live)?;
        let xml = DomainXml::parse(&xml)?;
        let (open, named) =
            (readable_files(storage, pid)?, Named::other_than_disks(storage, &xml)?);
        let is_open = |image: &Stat| open.iter().any(|it| it.stat.is_same(image));
        let mut images = self.proven.images.clone();
        images
            .extend(self.targets.iter().filter_map(|it| Some((it.wanted.path.clone(), it.found?))));
        let mut others = Vec::new();
        for file in &open {
            if images.iter().any(|it| it.1.is_same(&file.stat)) {
                continue;
            }
            // Firmware is not locked yet, and will look like storage only after Finish.
            if named.has(file) || self.libvirt.is_vouched_file(&xml, &file.path) {
                others.push(FileId::of(&file.stat));
                continue;
            } else if !file.is_storage {
                continue;
            }
            // A hook may have given an image another path, to another mount of the same storage.
            let mut all = images.iter().zip(&self.expected).enumerate();
            let found = all.find_map(|(index, (image, expected))| {
                let proof =
                    (!is_open(&image.1)).then(|| self.prove_open(connection, file, expected));
                Some((index, proof??))
            });
            match found {
                Some((index, CheckedImage { path, file, hashed, .. })) => {
                    self.hashed.retain(|copy| !copy.stat().is_same(&images[index].1));
                    self.hashed.extend(hashed);
                    images[index] = (path, file);
                }
                None if images.iter().any(|it| it.0 == file.path) => {
                    return Err(changed(&file.path).into());
                }
                None => return Err(unproven(&file.path)),
            }
        }
        // Any other image, as one that a wrapper adds, may be written.
        let (mut read, mut written) = (Vec::new(), Vec::new());
        let disks = connection.disks(&self.domain, false)?;
        let nodes = self.libvirt.account_for_network_disks((&disks, pid), &self.served)?;
        let mut has_unlocked_qcow2 = false;
        for disk in disks {
            has_unlocked_qcow2 |= self.is_unlocked_qcow2(storage, connection, &disk);
            for source in disk.sources() {
                let paths = if disk.writes_to(source) { &mut written } else { &mut read };
                paths.extend(connection.path_of(source).ok().flatten());
            }
        }
        let record = |(path, image): (PathBuf, Stat)| {
            if !is_open(&image) {
                let (path, remedy) = (path.display(), "see whether a hook changes that disk");
                return Err(format!("QEMU has not opened `{path}` here; {remedy}").into());
            }
            let is_written = written.contains(&path) || !read.contains(&path);
            Ok(ProvenImage { path, id: FileId::of(&image), is_written })
        };
        let images = images.into_iter().map(record).collect::<Result<_, DiskError>>()?;
        let state = GuestState::expect(storage, &xml, &self.libvirt.directories)?;
        Ok(ProvenFiles {
            uuid: self.domain.uuid.0,
            images,
            nodes,
            samples: Vec::new(),
            bitmaps: self.bitmaps.clone(),
            broken_bitmaps: has_unlocked_qcow2.then(|| self.broken_bitmaps.clone()),
            others,
            copies: Vec::new(),
            given: self
                .targets
                .iter()
                .filter(|it| it.place == Place::Given)
                .map(|it| it.real.clone())
                .collect(),
            state,
            heritage: Heritage::default(),
        })
    }

    /// Whether the guest writes to a shared qcow2 image there, which no lock keeps from its old copy.
    fn is_unlocked_qcow2(
        &self,
        storage: &Storage,
        connection: &mut Connection,
        disk: &Disk,
    ) -> bool {
        if !disk.is_writable || disk.format != "qcow2" {
            return false;
        }
        let Some(path) = disk.image.as_ref().and_then(|it| connection.path_of(it).ok()?) else {
            return true;
        };
        let mut proven = self.proven.images.iter().zip(&self.expected);
        proven.find(|it| it.0.0 == path).is_some_and(|(_, expected)| {
            matches!(expected, Expected::Device { .. })
                || is_unlocked(storage, &path, expected) != Ok(false)
        })
    }

    /// Set if an open file passes the proof of an image, by its own path.
    fn prove_open(
        &self,
        connection: &mut Connection,
        file: &OpenFile,
        expected: &Expected,
    ) -> Option<CheckedImage> {
        let (storage, image) = (Storage::spawn().ok()?, (&*file.path, expected));
        let proof = self.libvirt.prove(&storage, (connection, &self.domain), image, Purpose::Move);
        proof.ok().filter(|image| image.file.is_same(&file.stat))
    }
}

impl Drop for ArrivingDisks {
    fn drop(&mut self) {
        // Recovery does the same, but only once libvirtd answers.
        for blank in self.blanks.iter().flat_map(|(blanks, _)| blanks) {
            if let Err(error) = blank.remove(&self.libvirt, self.domain.uuid) {
                tracing::warn!(path = ?blank.path, %error, "cannot remove a blank file yet");
            }
        }
    }
}

/// Fails if libvirt's own migration cannot hand over the bitmaps in these images.
/// The source appends them in the pause, and Finish reads them before anyone can refresh a size.
pub fn check_for_bitmaps(images: &[PathBuf]) -> io::Result<()> {
    images.iter().try_for_each(|path| {
        let storage = Storage::spawn()?;
        let (file, stat) = find_image(&storage, path)?;
        match can_grow_on_fuse(&storage, file, &stat)? {
            false => Ok(()),
            true => Err(io::Error::other(format!(
                "it has checkpoints or their bitmaps, and `{}` is on FUSE, where libvirt's own \
                 migration can then leave the guest without its disk; delete them with \
                 `virsh checkpoint-delete`, or `qemu-img bitmap --remove` while it is shut off",
                path.display()
            ))),
        }
    })
}

/// Set if the image is to be copied to `path`.
fn wanted(image: &Image, path: PathBuf) -> Option<Wanted> {
    let Expected::Vacant {
        format,
        bytes,
        thin_bytes,
        allocation,
        is_encrypted,
        original,
        original_holds_data,
        is_flat,
        below,
        can_seed,
        lineage,
        ..
    } = image.expected.clone()
    else {
        return None;
    };
    let pool = image.volume.as_ref().map(|it| it.pool.clone());
    Some(Wanted {
        path,
        pool,
        format,
        bytes,
        space: thin_bytes.unwrap_or(bytes),
        allocation,
        is_encrypted,
        original,
        original_holds_data,
        can_seed,
        lineage,
        is_flat,
        below,
        backing: None,
    })
}

fn copies(targets: &[Target]) -> io::Result<Vec<Copy>> {
    targets.iter().filter_map(|it| it.copy().transpose()).collect()
}

fn unproven_base(target: &Path, base: &Path) -> DiskError {
    let base = base.display();
    let why = format!("it lies on `{base}`, which nothing proves; make it with no backing file");
    DiskError::of_target(target)(io::Error::other(why))
}

fn no_room((path, cause): (PathBuf, io::Error)) -> DiskError {
    DiskError::Target { path, cause }
}

/// An image's path on this host. A volume that is to be copied need not exist yet.
pub(crate) fn locate(libvirt: &mut Connection, image: &Image) -> Result<PathBuf, String> {
    let Some(Volume { pool, name }) = image.volume.clone() else { return Ok(image.path.clone()) };
    let is_file_name = Path::new(&name).file_name() == Some(name.as_ref());
    let found = match libvirt.path_of(&Source::Volume(pool.clone(), name.clone())) {
        Err(error) if is_file_name && matches!(image.expected, Expected::Vacant { .. }) => {
            libvirt.pool_directory(&pool).and_then(|it| Ok(Some(it.ok_or(error)?.join(name))))
        }
        found => found,
    };
    let found = found.map_err(|error| error.to_string())?;
    found.ok_or_else(|| format!("{} is on the network here", image.path.display()))
}
