//! One drain, measured in the same way whoever moves the domain.

use std::ops::Range;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result, ensure};
use decant_api::MigrationEngine;
use serde::{Deserialize, Serialize};

use super::bare;
use super::case::{Case, Scene};
use super::image::{BASE, Image};
use super::mover::{Journey, Mover};
use super::report::{Figures, Run};
use super::storage::Storage;
use crate::bench::drain::report::LINK_INTERVAL;
use crate::bench::qemu_tls;
use crate::bench::qemus::{Printed, Qemus};
use crate::clock::{self, Seconds};
use crate::history::Attempt;
use crate::libvirt::{HOSTS, MetalDomain, Rig};
use crate::qemu::metal::Mailbox;
use crate::qemu::metal::writer::{self, Writes};
use crate::testbed::{Libvirtd, Options};
use crate::threads::side_by_side;

const DOMAIN: &str = "vm";

/// How long the guest runs undisturbed before a timed move.
const REST: Seconds = 3.0;

/// What one run is to do.
#[derive(Debug, Serialize, Deserialize)]
pub struct Trial {
    pub(super) scene: Scene,
    pub(super) case: Case,
    pub(super) mover: Mover,
    pub(super) seed: u64,
}

/// Two hosts, their storage, and the disk that is moved between them.
struct Site<'a> {
    trial: &'a Trial,
    rig: &'a Rig,
    storage: Vec<Storage<'a>>,
    image: Image,
    qemus: Arc<Qemus>,
}

/// What a drain or a comparison has taken.
struct Measured {
    time: Range<Seconds>,
    /// The source's count of sent bytes, at the start and after each [`LINK_INTERVAL`].
    sent: Vec<u64>,
    /// What the destination has sent.
    returned: u64,
    cpu_s: Seconds,
    /// `None` if the guest is idle.
    lost_work_s: Option<Seconds>,
}

/// Call it once, in a sandbox.
pub fn run_one(trial: &Trial, mut options: Options) -> Result<Run> {
    let Trial { scene, case, mover, .. } = trial;
    let plan = scene.plan(*case);
    let [from, to] = if *case == Case::Back { [HOSTS[1], HOSTS[0]] } else { [HOSTS[0], HOSTS[1]] };
    options.debian.extend(scene.debian.clone());
    let settings = |table: &mut toml::Table| match mover {
        Mover::Proxy => table.extend(toml::toml!(proxy_socket = (Libvirtd::PROXY_SOCKET))),
        _ => table.retain(|key, _| ["inject", "directories"].contains(&key)),
    };
    let rig = Arc::new(Rig::start_fleet(scene.fleet(plan, to)?, options, settings)?);
    let site = Site::new(trial, &rig)?;
    let journey = Journey { rig: &rig, mover: *mover, plan, domain: DOMAIN, from, to };
    if *case == Case::OverlayAgain {
        site.boot("first")?;
        site.make(Journey { domain: "first", ..journey }, 0)?;
    }
    let data = site.boot(DOMAIN)?;
    match case {
        Case::Retry => {
            site.make_room(journey, data)?;
            journey.cancel_after(data / 10 * 9)?;
        }
        Case::Back => site.make(Journey { from: to, to: from, ..journey }, data)?,
        Case::Prepared => site.on(to).warm(data).and_then(|()| journey.prepare())?,
        _ => {}
    }
    let compared = (*case == Case::Comparison).then(|| site.compare(journey, data)).transpose()?;

    let listeners = side_by_side([from, to], |host| Printed::on(&rig, host))?;
    clock::sleep(REST);
    site.make_room(journey, data)?;
    let attempts_before = attempts(&rig).len();
    let drain = site.measure(journey, to, || journey.make())?;

    let pause_s = pause(&rig, &listeners)?;
    let attempts = rig.retry("the agents to tell of the move", || {
        let attempts = attempts(&rig).split_off(attempts_before);
        let is_over = |attempt: &Attempt| attempt.source.iter().any(|view| view.phase.is_over());
        ensure!(*mover == Mover::Virsh || attempts.last().is_some_and(is_over));
        Ok(attempts)
    })?;
    let migration = attempts.last().and_then(|attempt| attempt.source.as_ref());
    let marks = attempts.iter().flat_map(|attempt| &attempt.marks);

    let replayed_writes = site.domain(DOMAIN).mailbox(&rig, to)?.stop_writing()?;
    let wrong_blocks = site.wrong_blocks(journey, replayed_writes)?;
    let (Measured { time, sent, returned, cpu_s, lost_work_s }, storage_s) = match compared {
        Some(comparison) => (comparison, site.time_bare_read(&site.image.file(DOMAIN))?),
        None if *case == Case::Overlay => {
            (drain, site.time_bare_read(BASE)? + site.time_bare_copy(journey, data)?)
        }
        None => (drain, site.time_bare_copy(journey, data)?),
    };
    let (drain_s, link_rate) = (time.end - time.start, plan.link_gbit * 125e6);
    let (wire, data) = ((sent[sent.len() - 1] - sent[0]) as f64, data as f64);
    let write_share = lost_work_s.map(|lost_s| (1.0 - lost_s / drain_s).clamp(0.0, 1.0));
    let used = |pair: &[u64]| (pair[1] - pair[0]) as f64 / link_rate / LINK_INTERVAL;
    Ok(Run {
        figures: Figures {
            drain_s,
            storage_s,
            storage_ratio: drain_s / storage_s,
            wire_ratio: drain_s * link_rate / data,
            wire_gb: wire / 1e9,
            data_gb: data / 1e9,
            sent_share: wire / data,
            return_gb: returned as f64 / 1e9,
            pause_ms: pause_s * 1e3,
            cpu_s_per_gib: cpu_s / data * f64::from(1 << 30),
            writes_per_s: write_share.map(|share| share * f64::from(plan.writes)),
            write_share,
        },
        link_use: sent.windows(2).map(used).collect(),
        steps: marks.map(|(step, at)| (*step, at - time.start)).collect(),
        attempts: attempts.len().max(1),
        by_decant: migration.is_some_and(|view| view.engine == MigrationEngine::Decant),
        replayed_writes,
        wrong_blocks,
    })
}

impl<'a> Site<'a> {
    fn new(trial: &'a Trial, rig: &'a Arc<Rig>) -> Result<Self> {
        let Trial { scene, case, mover, seed } = trial;
        let (qemus, mut parents) = (Qemus::watch(rig.clone())?, scene.directories().iter().cycle());
        let mount =
            |host: &&'static str| Storage::mount(rig, host, parents.next().map(AsRef::as_ref));
        let storage = rig.hosts().iter().map(mount).collect::<Result<Vec<_>>>()?;
        let image = Image::new(scene.plan(*case), *seed, scene.size_mib())?;
        image.make_bases(&storage)?;
        // The first move would otherwise wait while its destination's libvirtd probes QEMU, once ever.
        side_by_side(rig.hosts(), |host| rig.virsh(host, "domcapabilities"))?;
        if *mover == Mover::Virsh { qemu_tls::install(rig) } else { rig.testbed.start_agents() }?;
        Ok(Self { trial, rig, storage, image, qemus })
    }

    fn on(&self, host: &str) -> &Storage<'a> {
        self.storage.iter().find(|storage| storage.host == host).expect("every host has storage")
    }

    fn domain(&self, name: &'a str) -> MetalDomain<'a> {
        MetalDomain { name, vcpus: 1 }
    }

    fn writes(&self) -> Writes {
        let Trial { scene, case, seed, .. } = self.trial;
        Writes { seed: *seed, rate: scene.plan(*case).writes, span: self.image.bytes() }
    }

    /// Starts a domain on the first host. Returns the bytes of its disk's own data.
    fn boot(&self, domain: &'a str) -> Result<u64> {
        let (Trial { scene, mover, .. }, storage) = (self.trial, &self.storage[0]);
        let data = self.image.make(storage, domain)?;
        self.storage.iter().try_for_each(Storage::settle)?;
        let disk = self.image.xml(domain, &scene.driver);
        let (host, memory_mib) = (storage.host, writer::MEMORY_MIB);
        let mailbox =
            self.domain(domain).start_with(self.rig, host, memory_mib, writer::IMAGE, &disk)?;
        mailbox.write_to_disk(self.writes())?;
        if *mover == Mover::Decant {
            self.rig.settle(domain)?.context("the domain has died")?;
        }
        Ok(data)
    }

    /// Readies the destination for so many bytes. libvirt's callers make the copy's place themselves.
    fn make_room(&self, journey: Journey, bytes: u64) -> Result<()> {
        let storage = self.on(journey.to);
        if journey.mover != Mover::Decant {
            self.image.make_blank(storage, journey.domain)?;
        }
        storage.warm(bytes)
    }

    /// A move that is not timed.
    fn make(&self, journey: Journey, bytes: u64) -> Result<()> {
        self.make_room(journey, bytes)?;
        journey.make().map(drop)
    }

    /// Measures `work`, after which the guest is on `host`.
    fn measure(
        &self,
        journey: Journey,
        host: &str,
        work: impl FnOnce() -> Result<Range<Seconds>> + Send,
    ) -> Result<Measured> {
        let lag_on = |host| lag(&self.domain(DOMAIN).mailbox(self.rig, host)?, journey.plan.writes);
        let (cpu_before, returned_before) =
            (self.qemus.movers_cpu(), journey.sent_bytes(journey.to)?);
        let lag_before = lag_on(journey.from)?;
        let (time, sent) = watching(journey, work)?;
        let lost_work_s = lag_on(host)?.zip(lag_before).map(|(now, then)| now - then);
        let cpu_s = self.qemus.movers_cpu() - cpu_before;
        let returned = journey.sent_bytes(journey.to)? - returned_before;
        Ok(Measured { time, sent, returned, cpu_s, lost_work_s })
    }

    /// Copies the disk ahead, and measures from when the link has carried its `data` until the seed is fresh.
    fn compare(&self, journey: Journey, data: u64) -> Result<Measured> {
        self.on(journey.to).warm(data)?;
        let enough = journey.sent_bytes(journey.from)? + data;
        thread::scope(|scope| {
            let command = scope.spawn(|| journey.prepare().map(|()| clock::now()));
            journey.await_sent(enough, &|| Ok(command.is_finished()))?;
            let started = clock::now();
            let until_fresh = move || Ok(started..command.join().expect("it does not panic")?);
            self.measure(journey, journey.from, until_fresh)
        })
    }

    /// It removes the guest's copy, to make room.
    fn time_bare_copy(&self, journey: Journey, data: u64) -> Result<Seconds> {
        let (from, to) = (self.on(journey.from), self.on(journey.to));
        to.script("rm -f ./*; sync -f .")?;
        to.warm(data)?;
        bare::copy(&from.find(&self.image.file(DOMAIN))?, &to.path)
    }

    /// Of both hosts' copies of an `image`.
    fn time_bare_read(&self, image: &str) -> Result<Seconds> {
        self.storage.iter().try_for_each(Storage::settle)?;
        bare::read(&[&self.storage[0].find(image)?, &self.storage[1].find(image)?])
    }

    /// Ends the domain, and compares its disk with a replay of so many writes.
    fn wrong_blocks(&self, journey: Journey, writes: u64) -> Result<u64> {
        let replay = self.writes().replay(writes);
        self.rig.virsh(journey.to, &format!("destroy {DOMAIN}"))?;
        self.image.wrong_blocks(self.on(journey.to), DOMAIN, &replay)
    }
}

fn attempts(rig: &Rig) -> Vec<Attempt> {
    rig.testbed.log.read().vms.get(DOMAIN).map(|vm| vm.attempts.clone()).unwrap_or_default()
}

/// The lab's clock, less the seconds of writing that the guest has done. `None` if it is idle.
fn lag(mailbox: &Mailbox, rate: u32) -> Result<Option<Seconds>> {
    let written = mailbox.operations()? as f64;
    Ok((rate > 0).then(|| clock::now() - written / f64::from(rate)))
}

/// Does the `work`. Also returns the source's count of sent bytes, before it and in each [`LINK_INTERVAL`].
fn watching(
    journey: Journey,
    work: impl FnOnce() -> Result<Range<Seconds>> + Send,
) -> Result<(Range<Seconds>, Vec<u64>)> {
    let (started, mut sent) = (clock::now(), vec![journey.sent_bytes(journey.from)?]);
    thread::scope(|scope| {
        let mover = scope.spawn(work);
        loop {
            clock::sleep_until(started + LINK_INTERVAL * sent.len() as f64);
            let has_ended = mover.is_finished();
            sent.push(journey.sent_bytes(journey.from)?);
            if has_ended {
                return Ok((mover.join().expect("it does not panic")?, sent));
            }
        }
    })
}

/// From the last `STOP` of the source's QEMU to the `RESUME` of the destination's.
fn pause(rig: &Rig, listeners: &[Printed]) -> Result<Seconds> {
    let mut times = [None, None];
    rig.retry("word of the pause", || {
        for ((time, listener), name) in times.iter_mut().zip(listeners).zip(["STOP", "RESUME"]) {
            let last = listener.take().into_iter().rfind(|event| event.name == name);
            *time = last.map(|event| event.at).or(*time);
        }
        Ok(times[1].context("no RESUME")? - times[0].context("no STOP")?)
    })
}
