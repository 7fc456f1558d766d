//! Three real controllers on etcd roll out over thousands of stand-ins for agents, while operators
//! watch, a rack is cut off and the leader is killed. All is measured from outside the controllers.

mod morning;
mod report;
mod routes;
mod stand_in;
mod watchers;
mod zone;

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use decant_api::VmState;
use decant_api::controller::AddHost;
use decant_api::rollout::StartRollout;
use decant_http::ControllerClient;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::clock::{self, Seconds};
use crate::progress::progress;
use crate::sandbox::DIRECTORY;
use crate::testbed::{Control, Daemon, Options, Store, drop_packets, kib};
pub use report::{Report, Spread};
use stand_in::HOSTS_A_RACK;
use watchers::{Watchers, follow};
use zone::Zone;

/// For how long the rack is cut off, at a speed of 1.
const CUT: Seconds = 60.0;
/// A VM whose moves failed in the cut may be backed off for about this long afterwards.
const BACKOFF: Seconds = 5.0;
/// For each step, however busy the machine is. A drain takes five minutes.
const PATIENCE: Seconds = 120.0;
const DRAIN_PATIENCE: Seconds = 900.0;

/// What to run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Settings {
    /// The size of the fleet
    #[arg(long, value_parser = clap::value_parser!(u32).range(200..=50_000))]
    hosts: u32,
    /// The VMs on each host
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u16).range(12..=500))]
    vms: u16,
    /// How many times faster than 25 Gbit/s moves go, which gives the controller as much more work
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=8))]
    speed: u8,
    /// The seed of every draw
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// First time the rollout's dry run
    // Shows that a dry run answers at this size. Off because it adds a minute or two. Use it after
    // changing the planner or the rehearsal. See journal/one-leader.md.
    #[arg(long)]
    dry_run: bool,
    /// Run the rollout to its end, and kill the leader once more when nine tenths are patched
    // Shows what a night's history of moves costs. Off because it takes ten times as long. Use it
    // after changing what is kept of a move. See journal/one-leader.md.
    #[arg(long)]
    whole: bool,
    /// Afterwards send every VM back, with the leader killed half way, and then spread them
    // Shows what a zone's rebalance costs. Off because it takes as long as the rollout. Use it after
    // changing how one is planned. See journal/sending-vms-back.md.
    #[arg(long, requires = "whole")]
    rebalance: bool,
    /// Cut the rack off for half as long, and stop once it is heard again, before any host is patched
    // Gives each figure in a third of the time. Off because it checks no reboot, and not where the
    // VMs end up. Use it to time a change many times. See journal/one-leader.md.
    #[arg(long, conflicts_with = "whole")]
    brief: bool,
}

struct Run {
    settings: Settings,
    control: Control,
    watchers: Arc<Watchers>,
    report: Report,
    /// From each death of a leader until the next one's first order.
    takeovers: Vec<Range<Seconds>>,
    cut: Range<Seconds>,
}

/// Call it once, in a sandbox.
pub fn run(settings: Settings, options: Options) -> Result<Report> {
    let Settings { hosts, vms, speed, seed, .. } = settings;
    progress(format_args!("starting {hosts} stand-ins of {vms} VMs each"));
    let hooks = Path::new(DIRECTORY).join("hooks");
    fs::write(&hooks, "")?;
    let patch_hook = ["sh", "-c", &format!("echo $DECANT_HOST >>{hooks:?}")].map(Into::into).into();
    let options = Options { store: Store::Etcd, patch_hook, ..options };
    let (control, trust) = Control::start_alone(&options)?;
    fs::write("/proc/sys/net/core/somaxconn", u16::MAX.to_string())?;
    // A stand-in that waits for a core falls silent, and the controller is then blamed for its alarm.
    let threads = (hosts as usize / 500).clamp(4, 16);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let _in_runtime = runtime.enter();

    let zone = Zone::draw(hosts, vms.into(), speed.into(), seed);
    runtime.spawn(routes::serve(zone.clone(), &trust)?);
    runtime.spawn(zone.clone().keep_moving());
    let patched = zone.clone();
    let reboot = move |host: &str| {
        tokio::spawn(patched.clone().reboot(patched.index_of(host).expect("it is a stand-in")));
    };
    runtime.spawn(async move { follow(&hooks, reboot).await });

    let operator = crate::testbed::Trust::operator();
    let watchers = Arc::new(Watchers {
        zone,
        api: ControllerClient::any_of(&control.addresses(), trust.identity(&operator)?.as_ref()),
        decant: options.decant.clone(),
        controllers: control.controllers.len(),
        certs: trust.directory(&operator)?.context("it runs only with TLS")?,
        seen: Default::default(),
    });
    for controller in &control.controllers {
        runtime.spawn(watchers.clone().keep_reading(controller.log().into()));
    }
    let (report, takeovers, cut) = Default::default();
    Ok(runtime.block_on(Run { settings, control, watchers, report, takeovers, cut }.measure()))
}

impl Run {
    async fn measure(mut self) -> Report {
        let (names, origins): (Vec<_>, Vec<_>) =
            self.watchers.zone.copies().into_iter().map(|copy| (copy.0, copy.1)).unzip();
        (self.report.hosts, self.report.vms) = (self.watchers.zone.hosts.len(), names.len());
        let mut outcome = self.prepare().await;
        if outcome.is_ok() {
            let mut operators = JoinSet::new();
            let (started, cpu_before) = (clock::now(), self.cpu());
            outcome = self.roll_out(&mut operators, &names).await;
            self.report.rollout_s = clock::now() - started;
            self.report.controller_cores = (self.cpu() - cpu_before) / self.report.rollout_s;
        }
        if outcome.is_ok() && !self.settings.brief {
            outcome = self.check_at_rest(&names).await.and(self.check_report().await);
        }
        if outcome.is_ok() && self.settings.rebalance {
            outcome = self.rebalance(&names, &origins).await;
        }
        self.report.problems.extend(outcome.err().map(|error| format!("{error:#}")));
        self.sum_up()
    }

    async fn prepare(&mut self) -> Result<()> {
        let Watchers { zone, api, .. } = &*self.watchers;
        until("a controller to lead", PATIENCE, async || api.hosts().await.is_ok()).await?;
        progress("adding the hosts");
        let hosts = stream::iter(zone.hosts.iter().enumerate()).map(Ok);
        let adding = hosts.try_for_each_concurrent(32, async |(index, host)| {
            let rack = Some(format!("r{}", index / HOSTS_A_RACK));
            api.add_host(&host.name, &AddHost { rack, ..AddHost::at(host.address) }).await.map(drop)
        });
        adding.await.context("adding the hosts")?;
        if self.settings.dry_run {
            progress("making a dry run");
            let asked = clock::now();
            let outcome = self.watchers.run("rollout start --dry-run").await;
            self.report.dry_run_s = Some(clock::now() - asked);
            self.report.problems.extend(outcome.err().map(|error| format!("the dry run: {error}")));
        }
        Ok(())
    }

    async fn roll_out(&mut self, operators: &mut JoinSet<()>, names: &[String]) -> Result<()> {
        let watchers = self.watchers.clone();
        let Watchers { zone, api, seen, .. } = &*watchers;
        progress("starting the rollout");
        api.start_rollout(&StartRollout::default()).await.context("starting the rollout")?;
        operators.spawn(watchers.clone().keep_asking());
        operators.spawn(watchers.clone().keep_viewing());
        operators.spawn(watchers.clone().keep_listing(names.into()));
        until("a host to drain", PATIENCE, async || seen.lock().draining > 0).await?;
        let (wave, speed) = (seen.lock().draining, f64::from(self.settings.speed));
        let drain_patience =
            PATIENCE + DRAIN_PATIENCE * f64::from(self.settings.vms) / 40.0 / speed;
        let has_moved = async || zone.record.lock().completed_moves >= wave;
        until("the first moves", drain_patience, has_moved).await?;

        let rack = self.busiest_rack();
        let [first, last] = [rack.start, rack.end - 1].map(|it| zone.hosts[it].address.ip());
        progress(format_args!("cutting off the rack of {}", zone.hosts[rack.start].name));
        let set_cut = |is_cut_off| {
            for host in &zone.hosts[rack.clone()] {
                host.change(|it| (it.is_cut_off, it.returned) = (is_cut_off, clock::now()));
            }
        };
        self.cut = clock::now()..Seconds::INFINITY;
        set_cut(true);
        let heal = drop_packets(&format!(
            "chain rack {{
                 type filter hook input priority 0
                 ip daddr {first}-{last} drop
                 ip saddr {first}-{last} drop
             }}"
        ))?;
        let is_noticed = async || seen.lock().true_alarms.len() == rack.len();
        until("the rack to be called unreachable", PATIENCE, is_noticed).await?;
        // The next leader has to wait for the silent hosts, as it does at any time of a real night.
        self.kill_leader().await?;
        let cut = if self.settings.brief { CUT / 2.0 } else { CUT };
        sleep(clock::until(self.cut.start + cut / speed)).await;
        progress("healing the rack");
        heal()?;
        set_cut(false);
        let is_heard = async || {
            let hosts = api.hosts().await;
            hosts.is_ok_and(|all| all[rack.clone()].iter().all(|it| it.reachable || it.vms == 0))
        };
        until("the rack to be heard", PATIENCE, is_heard).await?;
        self.cut.end = clock::now() + BACKOFF;
        if self.settings.brief {
            sleep(clock::until(self.cut.end + BACKOFF)).await;
            return Ok(());
        }

        let has_patched = |hosts: usize| async move || seen.lock().patched >= hosts;
        until("half a wave to be patched", drain_patience, has_patched(wave.div_ceil(2))).await?;
        if self.settings.whole {
            let (hosts, patience) = (zone.hosts.len(), 10.0 * drain_patience);
            until("most hosts to be patched", patience, has_patched(hosts * 9 / 10)).await?;
            until("a move", drain_patience, async || zone.is_moving()).await?;
            self.kill_leader().await?;
            return until("all hosts to be patched", patience, has_patched(hosts)).await;
        }
        api.abort_rollout().await.map(drop).context("aborting the rollout")
    }

    /// The rack with the most VMs on their way from it or to it.
    fn busiest_rack(&self) -> Range<usize> {
        let hosts = &self.watchers.zone.hosts;
        let moving = |index: usize| {
            let state = hosts[index].state.lock();
            state.report.vms.iter().filter(|vm| vm.state != VmState::Running).count()
        };
        let racks =
            (0..hosts.len() / HOSTS_A_RACK).map(|it| it * HOSTS_A_RACK..(it + 1) * HOSTS_A_RACK);
        racks.max_by_key(|rack| rack.clone().map(moving).sum::<usize>()).expect("there are racks")
    }

    async fn kill_leader(&mut self) -> Result<()> {
        let watchers = self.watchers.clone();
        let Watchers { zone, api, .. } = &*watchers;
        api.host(&zone.hosts[0].name).await.context("finding the leader")?;
        self.note_memory();
        let last_order = || zone.record.lock().first_orders.values().last().copied();
        let (leader, killed) = (&self.control.controllers[api.leader()], clock::now());
        progress("killing the leader");
        leader.kill()?;
        let has_ordered = async || last_order() > Some(killed);
        let outcome = until("the next leader's first order", PATIENCE, has_ordered).await;
        self.takeovers.push(killed..last_order().filter(|&it| it > killed).unwrap_or(clock::now()));
        outcome.and(leader.start())
    }

    /// Once the last moves have ended, each VM must run on one host, and be listed there.
    async fn check_at_rest(&mut self, names: &[String]) -> Result<()> {
        let Watchers { zone, api, .. } = &*self.watchers;
        progress("waiting for the last moves");
        let agrees = async || {
            !zone.is_moving()
                && api.vms().await.is_ok_and(|listed| {
                    listed.into_iter().map(|vm| (vm.spec.name, vm.host, vm.state)).eq(zone.copies())
                })
        };
        until("the list of VMs to agree with the hosts", DRAIN_PATIENCE, agrees).await?;
        let copies = zone.copies();
        if !copies.iter().filter(|copy| copy.2 != VmState::Incoming).map(|it| &it.0).eq(names) {
            self.report.violations.push("the hosts do not have one copy of each VM".into());
        }
        Ok(())
    }

    fn cpu(&self) -> Seconds {
        self.control.controllers.iter().map(Daemon::cpu).sum()
    }

    fn note_memory(&mut self) {
        let status = |it: &Daemon| fs::read_to_string(format!("/proc/{}/status", it.pid()?)).ok();
        for peak_kib in self.control.controllers.iter().filter_map(|it| kib(&status(it)?, "VmHWM"))
        {
            let peak_mib = &mut self.report.controller_peak_mib;
            *peak_mib = peak_mib.max(peak_kib as f64 / 1024.0);
        }
    }

    fn sum_up(mut self) -> Report {
        self.note_memory();
        let Self { watchers, mut report, takeovers, cut, control, .. } = self;
        let (seen, record) = (watchers.seen.lock(), watchers.zone.record.lock());
        let overlap = |a: &Range<Seconds>, b: &Range<Seconds>| a.start < b.end && b.start < a.end;
        let had_leader = |span: &&Range<Seconds>| !takeovers.iter().any(|it| overlap(it, span));
        let waits = || record.slot_waits.iter().filter(had_leader);
        report.slot_to_order = Spread::of(waits().filter(|wait| !overlap(wait, &cut)));
        report.slot_to_order_in_faults = Spread::of(waits().filter(|wait| overlap(wait, &cut)));
        report.slot_to_order_p99_s = Spread::of(waits()).p99_s;
        for (&name, calls) in &seen.calls {
            let calls = || calls.iter().filter(|call| had_leader(&&call.span));
            report.calls.insert(name, Spread::of(calls().map(|call| &call.span)));
            let error = calls().find_map(|call| call.error.as_ref());
            report.problems.extend(error.map(|error| format!("`{name}` failed: {error}")));
        }
        let statuses = report.calls.iter().filter(|(name, _)| **name != "vm list");
        report.status_p99_s = statuses.map(|(_, spread)| spread.p99_s).fold(f64::NAN, f64::max);
        report.takeover_s = takeovers.iter().map(|it| it.end - it.start).reduce(f64::max);
        report.false_unreachable = seen.false_alarms.len();
        let mut terms = record.first_orders.keys();
        if let (Some(first), Some(last)) = (terms.next(), terms.next_back())
            && last - first > takeovers.len() as u64
        {
            report.problems.push("a leader that was not killed lost the lead".into());
        }
        let deaths = control.daemons().filter_map(|(name, it)| Some((name, it.supervise()?)));
        report.problems.extend(deaths.map(|(name, cause)| format!("{name} died: {cause}")));
        report.violations.extend(record.violations.iter().cloned());
        let load = fs::read_to_string("/proc/loadavg").unwrap_or_default();
        Report {
            ok: report.violations.is_empty()
                && report.problems.is_empty()
                && seen.false_alarms.is_empty(),
            moves: record.completed_moves,
            failed_moves: record.failed_moves,
            late_commands: record.late_commands,
            reboots: record.reboots,
            stand_in_lag_s: record.worst_lag,
            load_average: load.split(' ').next().and_then(|it| it.parse().ok()).unwrap_or(f64::NAN),
            ..report
        }
    }
}

async fn until(what: &str, patience: Seconds, holds: impl AsyncFn() -> bool) -> Result<()> {
    let deadline = clock::now() + patience;
    while !holds().await {
        ensure!(clock::now() < deadline, "waited {patience:.0} s for {what}");
        sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}
