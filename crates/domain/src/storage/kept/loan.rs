//! A destination's seeds, as one move or one pass of a copy ahead uses them.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use decant_api::seeds::SeedOrigin;
use decant_libvirt::Domain;
use decant_sabotage::Sabotage;
use decant_vmm::disks::{find_image, place_id};
use decant_vmm::storage::Storage;

use super::claim::{Claim, User};
use super::register::{self, Seed, State};
use super::seal::Seal;
use super::{files, pass, rules};
use crate::Libvirt;
use crate::storage::copies::copy_targets::{OlderCopy, Place, Target, Wanted};
use crate::storage::copies::long_reads::write_stamp;
use crate::storage::images::qemu_img::Alone;

/// How long a move waits for a pass to give way. It then does without the seeds.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(5);

/// Dropping it takes back any seed that has a disk's real name.
pub(crate) struct Loan {
    libvirt: Libvirt,
    domain: Domain,
    /// A dry run has none, and changes nothing.
    claim: Option<Claim>,
}

impl Loan {
    /// Ends any pass that writes the seeds. `None` if they cannot be had.
    pub fn for_move(libvirt: &Libvirt, domain: &Domain) -> Option<Self> {
        Self::take(libvirt, domain, User::Move)
    }

    pub fn for_dry_run(libvirt: &Libvirt, domain: &Domain) -> Self {
        Self { libvirt: libvirt.clone(), domain: domain.clone(), claim: None }
    }

    pub(super) fn take(libvirt: &Libvirt, domain: &Domain, user: User) -> Option<Self> {
        let claim = take_claim(domain, user)?;
        let this = Self { libvirt: libvirt.clone(), domain: domain.clone(), claim: Some(claim) };
        this.take_back();
        Some(this)
    }

    pub(super) fn into_claim(mut self) -> Claim {
        self.claim.take().expect("only a dry run has none")
    }

    /// Has a `target` that would get a new file take a seed instead, if there is one for it. Call it once the
    /// target's base is proven, or is not.
    pub fn offer(&self, storage: &Storage, target: &mut Target) {
        let Some(seed) = self.seed_for(&target.wanted) else { return };
        let take = || {
            let Target { wanted, real, .. } = &*target;
            let directory = real.parent().unwrap_or(real).metadata()?;
            // Until Prepare has ended, the seed has the disk's name. A definition could start a guest on it.
            if target.place != Place::Missing || !wanted.can_be_made() || target.is_named {
                return Err(io::Error::other("a file or a definition has the disk's path"));
            } else if seed.file.metadata()?.dev() != directory.dev() {
                return Err(io::Error::other("it is on another file system"));
            }
            let older = self.examine(storage, &seed, wanted)?;
            let is_proven = |(base, format): &(PathBuf, String)| {
                let find = |base: &Path| find_image(storage, &wanted.path.with_file_name(base));
                wanted.backing.as_ref().is_some_and(|(proven, its_format)| {
                    let both = find(base).ok().zip(find(proven).ok());
                    format == its_format && both.is_some_and(|(one, other)| one.1.is_same(&other.1))
                })
            };
            match older.backing.as_ref().map_or(wanted.backing.is_none(), is_proven) {
                true => Ok(older),
                false => Err(io::Error::other("it does not lie on the base that a new copy would")),
            }
        };
        match take() {
            Ok(older) => target.take_older(older),
            Err(why) => self.pass_over(&seed, &why),
        }
    }

    pub(super) fn seed_for(&self, wanted: &Wanted) -> Option<Seed> {
        let mut seeds = register::read(self.domain.uuid).seeds.into_iter();
        seeds.find(|seed| wanted.can_seed && seed.path == wanted.path && seed.is_partial_copy())
    }

    fn examine(&self, storage: &Storage, seed: &Seed, wanted: &Wanted) -> io::Result<OlderCopy> {
        let refuse = |why| Err(io::Error::other(why));
        let Some((file, _)) = files::find(storage, &seed.file, &seed.place) else {
            return refuse("it has gone");
        };
        if matches!(seed.state, State::Lent { .. }) {
            return refuse("it is still lent to an earlier move");
        }
        let write_stamp = write_stamp(&seed.file)?;
        let now = match self.claim {
            Some(_) => Seal::of(&seed.file)?,
            None => Seal::at_a_glance(&seed.file)?,
        };
        let version = rules::version_of(seed, &now);
        let backing = files::examine(seed, wanted)?;
        // A pass may be writing what a dry run looks at.
        if self.claim.is_some() {
            if files::is_open(storage, file)? {
                return refuse("someone has it open");
            } else if seed.format == "qcow2" && version.is_none() {
                // Two of the guest's clusters in one place would not show in their digests.
                Alone::new(&seed.file, "qcow2", false).check()?;
            }
        }
        Ok(OlderCopy { file: seed.file.clone(), version, write_stamp, backing })
    }

    /// A partial copy that is of no use would only take the space of the new one.
    fn pass_over(&self, seed: &Seed, why: &io::Error) {
        if self.claim.is_some() {
            tracing::info!(vm = self.domain.name, path = ?seed.file, %why, "a seed is not used");
            _ = files::forget(&self.domain, seed);
        }
    }

    /// Call it before the `target` is claimed, which gives its seed the disk's name.
    pub fn lend(&self, target: &Target) -> io::Result<()> {
        let Some(older) = &target.older else { return Ok(()) };
        let version = older.version;
        let seed = self.seed_for(&target.wanted).ok_or(io::ErrorKind::NotFound)?;
        tracing::info!(vm = self.domain.name, path = ?seed.file, ?version, "a copy starts from a seed");
        older.check_unwritten().and_then(|()| files::groom(&seed))?;
        let (real, write_stamp) = (target.real.clone(), write_stamp(&seed.file)?);
        let seed = Seed { state: State::Lent { real, write_stamp, version }, ..seed };
        register::update(&self.domain, |register| register.put(seed))
    }

    /// Notes that the move is about to write these copies, each at its partial name. They are seeds if it fails.
    pub fn begin<'a>(
        &self,
        copies: impl Iterator<Item = (&'a Target, &'a Path)>,
    ) -> io::Result<()> {
        let mut seeds = Vec::new();
        for (Target { wanted, found, older, .. }, file) in copies {
            let Some(found) = found.filter(|_| wanted.can_seed) else { continue };
            if older.is_some() || wanted.space >= self.libvirt.seed_min_bytes() {
                seeds.push(Seed {
                    path: wanted.path.clone(),
                    file: file.into(),
                    place: place_id(&found)?,
                    format: wanted.format.clone(),
                    origin: SeedOrigin::FailedMove,
                    left_by: None,
                    state: State::Open,
                    booked_bytes: 0,
                    expires_ms: None,
                });
            }
        }
        let put = |register: &mut register::Register| {
            seeds.into_iter().for_each(|seed| register.put(seed));
        };
        register::update(&self.domain, put)
    }

    fn take_back(&self) {
        let seeds = register::read(self.domain.uuid).seeds;
        for seed in seeds.iter().filter(|_| !Sabotage::LentSeedForgotten.is_on()) {
            if let Err(error) = files::take_back(&self.domain, seed) {
                tracing::warn!(path = ?seed.path, %error, "cannot take a seed back yet");
            }
        }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.claim.iter().for_each(|_| self.take_back());
    }
}

/// Ends any pass that has the domain's seeds. `None` if a move has them.
pub(super) fn take_claim(domain: &Domain, user: User) -> Option<Claim> {
    let began = Instant::now();
    loop {
        pass::end(domain.uuid);
        match Claim::take(domain.uuid, user) {
            Err(User::Other) if began.elapsed() < PATIENCE => std::thread::sleep(POLL),
            claim => return claim.ok(),
        }
    }
}
