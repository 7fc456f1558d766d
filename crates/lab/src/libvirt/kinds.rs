//! `decant-lab libvirt kinds`: each kind of domain moves there in precopy and back in postcopy.
//! Those of big VMs then move once more, and [all their RAM is compared](self::comparison).

mod bare;
pub mod comparison;

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{fmt, thread};

use anyhow::{Context, Result, ensure};
use decant_api::{MigrationEngine, MigrationId, Milestone, Phase, Postcopy};
use serde::{Deserialize, Serialize};

use self::bare::Bare;
use self::comparison::{Compared, move_and_compare};
use super::domain::{Devices, Domain, Kind};
use super::guest::Guest;
use super::rig::Rig;
use crate::progress::progress;
use crate::qemu::reached;
use crate::testbed::Options;
use crate::threads::side_by_side;

/// Each keeps its vCPUs busy.
const AT_ONCE: usize = 6;

/// Slow enough for a postcopy to last.
const GBIT: f64 = 0.5;

const RESIZE_INTERVAL: Duration = Duration::from_millis(700);

/// Gives the nested machine what hosts with vhost-net need. Its KVM runs on the emulator's SVM. Disks get
/// a file system of their own, since a tmpfs takes no direct I/O before Linux 6.6.
pub const PREPARE_NESTED: &str =
    "modprobe -a kvm_amd vhost_net tun veth bridge sch_tbf loop ext4 &&
    truncate -s 4G /run/disks && mkfs.ext4 -q -O ^has_journal /run/disks &&
    mount -o loop /run/disks /var/tmp";

/// How it went.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// Whether every kind moved by its carrier, and no check failed.
    pub ok: bool,
    /// Each kind that was run.
    pub kinds: Vec<Outcome>,
}

/// How one kind fared.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    /// As `--only` and `--domains` take it.
    pub name: String,
    /// Whether its hosts were in the nested machine, since this one's kernel cannot run it.
    pub nested: bool,
    /// What carried its last move, if it made any.
    pub carrier: Option<MigrationEngine>,
    /// Moves that completed.
    pub moves: u64,
    /// Files, echoes and uses of a device, and stressapptest's verdict.
    pub guest_checks: u64,
    /// Checks that failed.
    pub guest_check_failures: u64,
    /// Pages of RAM that were compared on both hosts.
    pub pages_compared: u64,
    /// Those that differed.
    pub wrong_pages: u64,
    /// What went wrong.
    pub errors: Vec<String>,
}

/// Runs them on this machine, or each that needs that in a nested one.
pub fn run(kinds: &[Kind], options: Options) -> Result<Report> {
    let (nested, local): (Vec<Kind>, _) = kinds.iter().partition(|it| it.needs_nested_machine());
    let mut lab = vec![options.lab.display().to_string(), "libvirt".into(), "kinds".into()];
    lab.push(format!("--decant={}", options.decant.display()));
    lab.extend(options.debian.iter().map(|suite| format!("--debian={suite}")));
    let kinds = thread::scope(|scope| {
        let nested = scope.spawn(|| side_by_side(nested, |kind| Ok(run_nested(&lab, kind))));
        let mut outcomes = if local.is_empty() { Vec::new() } else { run_here(&local, options)? };
        outcomes.extend(nested.join().expect("it does not panic")?);
        anyhow::Ok(outcomes)
    })?;
    Ok(Report { ok: !kinds.is_empty() && kinds.iter().all(|it| it.errors.is_empty()), kinds })
}

/// Has `command`, which is this one, run `kind` alone.
fn run_nested(command: &[String], kind: Kind) -> Outcome {
    let name = kind.name();
    let run = || {
        ensure!(!decant_nested::is_inside(), "the nested machine has no KVM, or no vhost-net");
        progress(format_args!("starting {name} in the nested machine, which takes minutes"));
        // The nested machine has no network to fetch their packages by.
        crate::qemu::build_images()?;
        let command = Vec::from_iter(command.iter().map(decant_nested::quoted)).join(" ");
        // Status 1 comes with a report.
        let script = format!("{PREPARE_NESTED}; {command} --only {name} --json; [ $? -le 1 ]");
        let output = decant_nested::run(bare::kernel_args(kind), &script)?;
        output.lines().filter(|it| it.contains(": paused ")).for_each(|it| progress(it.trim()));
        let report = &output[output.find("\n{").with_context(|| output.clone())?..];
        let mut report: serde_json::Value = serde_json::from_str(report)?;
        Ok(serde_json::from_value(report["kinds"][0].take())?)
    };
    let failed = |error| Outcome { errors: vec![format!("{error:#}")], ..Outcome::default() };
    let outcome = run().unwrap_or_else(failed);
    Outcome { name, nested: true, ..outcome }
}

/// Runs them a few at a time, on two hosts.
fn run_here(kinds: &[Kind], options: Options) -> Result<Vec<Outcome>> {
    let domains = (0..).zip(kinds).map(|(number, &kind)| Domain::typical(number, kind));
    let domains = Vec::from_iter(domains);
    let mut rig = Rig::start_for(2, GBIT, &domains, options)?;
    let mut all = Vec::new();
    // Each has a nested machine to itself.
    if let [domain] = &domains[..]
        && domain.kind.is_bare()
    {
        // An emulated agent takes minutes to read a GiB, if the machine is busy.
        rig.patience *= 3.0;
        let mut outcome = Outcome { name: domain.kind.name(), ..Outcome::default() };
        let ended = Bare { rig: &rig, domain, outcome: &mut outcome }.move_and_check();
        outcome.errors.extend(ended.err().map(|error| format!("{error:#}")));
        return Ok(vec![outcome]);
    }
    for (index, few) in domains.chunks(AT_ONCE).enumerate() {
        progress(format_args!(
            "starting {}",
            Vec::from_iter(few.iter().map(|it| &*it.name)).join(", ")
        ));
        let guests = side_by_side(few, |domain| Ok(Guest::boot(&rig, "a", domain.clone())))?;
        if index == 0 {
            rig.testbed.start_agents()?;
        }
        let outcomes = side_by_side(few.iter().zip(guests), |(domain, guest)| {
            let mut outcome = Outcome { name: domain.kind.name(), ..Outcome::default() };
            let ended = guest.and_then(|guest| outcome.move_and_check(&rig, guest));
            outcome.errors.extend(ended.err().map(|error| format!("{error:#}")));
            Ok(outcome)
        });
        all.extend(outcomes?);
    }
    let mishaps = rig.testbed.log.read().mishaps.clone();
    ensure!(mishaps.is_empty(), "{mishaps:?}");
    Ok(all)
}

impl Outcome {
    fn move_and_check(&mut self, rig: &Rig, mut guest: Guest) -> Result<()> {
        if let Err(error) = self.there_and_back(rig, &mut guest) {
            let failures = guest.failures_so_far()?;
            self.guest_check_failures = failures.len() as u64;
            self.errors.extend(failures);
            return guest.bury().and(Err(error));
        }
        let tally = guest.finish()?;
        (self.guest_checks, self.guest_check_failures) =
            (tally.checks, tally.failures.len() as u64);
        self.errors.extend(tally.failures);
        Ok(())
    }

    fn there_and_back(&mut self, rig: &Rig, guest: &mut Guest) -> Result<()> {
        let (name, kind) = (guest.domain.name.clone(), guest.domain.kind);
        let has_postcopy = kind.engine() == MigrationEngine::Decant && !kind.has_no_postcopy();
        guest.expect_on("a")?;
        // One that can have no postcopy must do without, though it is allowed.
        let postcopy = if kind.has_no_postcopy() { Postcopy::Auto } else { Postcopy::Never };
        self.follow(rig, guest, ("b", false), |_| rig.send(&name, "b", postcopy))?;
        self.follow(rig, guest, ("a", has_postcopy), |_| match has_postcopy {
            // The rate holds for its disks too, which have no postcopy.
            true if kind.has_local_disk() => rig.send_in_postcopy_at(&name, "a", 8 << 20),
            true => rig.send_in_postcopy(&name, "a"),
            false if kind.has_no_postcopy() => rig.send(&name, "a", Postcopy::Force),
            false => rig.send(&name, "a", Postcopy::Never),
        })?;
        if !kind.is_compared() {
            return Ok(());
        }
        // So that the suspend finds a request in flight.
        if kind == Kind::VhostUserDisk {
            guest.domain.slow_requests(rig, "a", 1)?;
        }
        self.follow(rig, guest, ("b", false), |this| {
            let Compared { migration, pages, wrong_pages } =
                move_and_compare(rig, &name, "a", "b")?;
            (this.pages_compared, this.wrong_pages) = (pages, wrong_pages);
            ensure!(
                wrong_pages == 0,
                "{wrong_pages} of its {pages} pages differ from its source's"
            );
            Ok(migration.id)
        })
    }

    /// Sees the move that `order` starts to its end, which must be on `to`, and by postcopy or not.
    fn follow(
        &mut self,
        rig: &Rig,
        guest: &mut Guest,
        (to, in_postcopy): (&str, bool),
        order: impl FnOnce(&mut Self) -> Result<MigrationId>,
    ) -> Result<()> {
        let Domain { name, kind, .. } = guest.domain.clone();
        let migration = while_resizing(rig, &guest.domain, || rig.await_end(order(self)?))?;
        ensure!(migration.phase == Phase::Completed, "a move failed: {:?}", migration.failure);
        (self.moves, self.carrier) = (self.moves + 1, Some(migration.engine));
        ensure!(migration.engine == kind.engine(), "it went by {:?}", migration.engine);
        guest.expect_on(to)?;
        guest.expect_huge_mappings()?;
        let migration = rig.await_end(migration.id)?;
        let was_in_postcopy = reached(&migration, Milestone::Postcopy).is_some();
        ensure!(was_in_postcopy == in_postcopy, "it was in postcopy: {was_in_postcopy}");
        progress(format_args!(
            "{name} to {to}: paused {} ms, {} remote faults",
            migration.stats.downtime_us.unwrap_or_default() / 1000,
            migration.stats.remote_faults
        ));
        Ok(())
    }
}

/// Keeps a domain's virtio-mem growing and shrinking meanwhile, if it has one.
fn while_resizing<T>(rig: &Rig, domain: &Domain, work: impl FnOnce() -> T) -> T {
    let (working, stop) = mpsc::channel::<()>();
    thread::scope(|scope| {
        let _working = working;
        if domain.kind == Kind::VirtioMem {
            scope.spawn(move || {
                let goes_on = |_: &usize| {
                    stop.recv_timeout(RESIZE_INTERVAL) == Err(RecvTimeoutError::Timeout)
                };
                (0..).take_while(goes_on).for_each(|turn| Devices::resize(rig, domain, turn));
            });
        }
        work()
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Outcome { name, moves, guest_checks, guest_check_failures, errors, .. } in &self.kinds {
            writeln!(
                f,
                "{name}: {moves} moves, {guest_check_failures} of {guest_checks} checks failed"
            )?;
            errors.iter().try_for_each(|error| writeln!(f, "    {error}"))?;
        }
        write!(f, "{}", if self.ok { "ok" } else { "FAILED" })
    }
}
