//! `decant rollout`.

use std::collections::HashMap;

use decant_api::preparation::PreparationGoal;
use decant_api::rollout::{
    Checks, DailyWindow, DryRun, DryRunProgress, Forecast, Policy, RetryRollout, Rollout, Schedule,
    Stage, StartRollout, State, Unmovable,
};
use decant_api::steps::Reboot;

use decant_api::rules::Labels;

use super::preparation::{self, Prepare};
use super::vm_rules::parse_selector;
use crate::session::{Session, Wait};
use crate::show::rollout::{forecast, headline, list, outlook, stage, status};
use crate::{Error, units};

/// What a dry run takes `--patch-time` to be.
const DRY_RUN_PATCH_MS: u64 = 15 * 60_000;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Drain, patch and bring back hosts, as many at once as there is room for
    #[command(after_help = "\
With `--reboot`, each host installs the patch and reboots by its own steps. Otherwise the controller's
`patch_hook` does that for each drained host. Without one, do it yourself when a host is handed over,
and say `decant rollout done HOST` once it has rebooted.

Examples:
  decant rollout start --kernel 6.12.48+deb13-amd64 --reboot kexec
  decant rollout start --max-unavailable 40 --max-unavailable-per-rack 4 --dry-run
  decant rollout start --max-unavailable 40 --prepare --bandwidth 2gbit
  decant rollout start --canaries 2 --kernel 6.12.48+deb13-amd64 --skip-patched
  decant rollout start --start-time 22:00 --end-time 06:00 --time-zone Europe/Berlin")]
    Start(Box<Start>),
    /// Show how far the rollout has come, and what holds it up
    #[command(after_help = "Examples:\n  decant rollout status\n  decant rollout status 7")]
    Status {
        /// An earlier rollout, by its number in `rollout list`
        id: Option<u64>,
    },
    /// List the latest rollout, and those before it
    List,
    /// Patch the hosts that a rollout has left unpatched, with the same limits and checks
    #[command(after_help = "Examples:\n  decant rollout retry\n  decant rollout retry 7")]
    Retry {
        /// That rollout, by its number in `rollout list`; by default the latest
        id: Option<u64>,
        #[command(flatten)]
        wait: Wait,
    },
    /// Take no further host out, and hand none over
    Pause,
    /// Go on after a pause
    Resume,
    /// End the rollout; hosts that are being patched still return
    Abort,
    /// Say that a host has been patched, if no hook does; or that a failed host's hook is over
    #[command(after_help = "Example:\n  decant rollout done a")]
    Done {
        /// The host
        host: String,
    },
}

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("uses_link").multiple(true)))]
#[command(group(clap::ArgGroup::new("uses_patch_time").args(["dry_run", "start_time"]).multiple(true)))]
#[command(group(clap::ArgGroup::new("has_canaries").args(["canaries", "reboot"]).multiple(true)))]
pub struct Start {
    /// The hosts to patch; by default all
    hosts: Vec<String>,
    /// Patch only the hosts that have all these labels; `rack=NAME` also matches a rack
    #[arg(long, value_name = "KEY=VALUE,...", value_parser = parse_selector)]
    selector: Option<Labels>,
    /// Hosts out of service at once; by default as many as spare capacity allows
    // Off by default: see `Policy` in crates/api/src/rollout.rs.
    #[arg(long, value_name = "N")]
    max_unavailable: Option<usize>,
    /// Hosts of one rack out of service at once
    // Off by default: see `Policy` in crates/api/src/rollout.rs.
    #[arg(long, value_name = "N")]
    max_unavailable_per_rack: Option<usize>,
    /// Moves that leave one host at once [default: 4, or up to 12 to keep its link busy]
    #[arg(long, value_name = "N")]
    moves_per_host: Option<usize>,
    /// What a rack's uplink gives to migrations, such as 125gbit; hosts' links are taken to be `--link`
    // Off by default: see `Policy` in crates/api/src/rollout.rs.
    #[arg(long, value_name = "RATE", value_parser = units::parse_rate, group = "uses_link")]
    rack_uplink: Option<u64>,
    /// Memory to leave free for the VMs that are created meanwhile, such as 2TiB
    // Off by default: see `Policy` in crates/api/src/rollout.rs.
    #[arg(long, value_name = "SIZE", value_parser = units::parse_mib)]
    headroom: Option<u64>,
    /// Fill no host's memory beyond this, such as 80%; by default VMs are spread as room allows
    // Off by default: see `Policy` in crates/api/src/rollout.rs.
    #[arg(long, value_name = "PERCENT", value_parser = parse_fill)]
    max_fill: Option<u8>,
    /// Give no host more vCPUs than this for each of its processors, such as 4 or 1.5
    // Off by default: see `Policy` in crates/api/src/rollout.rs.
    #[arg(long, value_name = "RATIO", value_parser = parse_vcpu_percent)]
    max_vcpu_ratio: Option<u32>,
    /// Pause at more failed hosts and lost VMs than this; by default 10 and 2% of those patched, but at most 5% of all
    #[arg(long, value_name = "N")]
    max_failures: Option<usize>,
    /// Give up on a host that is not back this long after its handover [default: 30m, or as little as 10m for a silent host once others are back]
    #[arg(long, value_name = "TIME", value_parser = units::parse_ms)]
    patch_timeout: Option<u64>,
    /// How long it is meant to take, such as 6h, for the web page and alerts; unlike `--end-time`, it stops nothing
    // Off by default: see `Policy` in crates/api/src/rollout.rs.
    #[arg(long, value_name = "TIME", value_parser = units::parse_ms, conflicts_with = "start_time")]
    window: Option<u64>,
    /// When each day's window opens, such as 22:00; repeat it, and `--end-time`, for several a day
    // Off by default: see `Policy` in crates/api/src/rollout.rs.
    #[arg(long, value_name = "HH:MM", requires_all = ["end_time", "time_zone"])]
    start_time: Vec<String>,
    /// When it closes; no host is taken out that is not expected back by then
    #[arg(long, value_name = "HH:MM", requires = "start_time")]
    end_time: Vec<String>,
    /// The time zone of those, such as Europe/Berlin or UTC
    #[arg(long, value_name = "ZONE", requires = "start_time")]
    time_zone: Option<String>,
    /// The days on which a window opens, such as mo,tu,we; by default all
    #[arg(long, value_name = "DAYS", value_delimiter = ',', requires = "start_time")]
    reboot_days: Vec<String>,
    /// The kernel that a patched host must run, as `uname -r` prints it
    // Off by default: see `Checks` in crates/api/src/rollout.rs.
    #[arg(long, value_name = "RELEASE")]
    kernel: Option<String>,
    /// Have each host install that kernel and boot it, by `kexec` or a `full` boot; with no `--kernel`, upgrade all its packages
    // Off by default: see `Policy` in crates/api/src/rollout.rs.
    #[arg(long, value_name = "HOW", value_parser = parse_reboot, conflicts_with = "no_reboot")]
    reboot: Option<Reboot>,
    /// Skip the hosts that run that kernel already, as `--reboot` does anyway
    // Off by default: see `Checks` in crates/api/src/rollout.rs.
    #[arg(long, requires = "kernel")]
    skip_patched: bool,
    /// Let a patched host return though `decant doctor` fails there
    // Gets a rollout past a fault that the hosts had before. Off because the fault may be the patch's.
    // Use it once you have read the doctor's findings. See journal/unattended-rollouts.md.
    #[arg(long)]
    no_doctor: bool,
    /// Give up on a host whose checks have failed for so long; with `--reboot`, also a new kernel's time to pass them [default: 5m]
    #[arg(long, value_name = "TIME", value_parser = units::parse_ms)]
    check_timeout: Option<u64>,
    /// Patch so many hosts first, try each under a few guests, and pause at any failure until they have passed [default: 1 with --reboot, or else 0]
    // Off by default: see `Checks` in crates/api/src/rollout.rs.
    #[arg(long, value_name = "N")]
    canaries: Option<usize>,
    /// How long a canary must carry its guests, and keep passing its checks [default: 10m]
    #[arg(long, value_name = "TIME", value_parser = units::parse_ms, requires = "has_canaries")]
    min_ready: Option<u64>,
    /// Hosts that install the patch at once; by default a tenth
    #[arg(long, value_name = "N")]
    max_installing: Option<usize>,
    /// What to do about VMs that cannot move: `block`, `skip` their hosts, or `shut-down` and start them again
    // The others are off by default: see `Unmovable` in crates/api/src/rollout.rs.
    #[arg(long, value_name = "POLICY", default_value = "block", value_parser = parse_unmovable)]
    unmovable: Unmovable,
    /// The longest that each VM should wait on pages after its pause, or `none` for the shortest drain; by default its own goal
    // `none` is off by default: see `Parameters` in crates/api/src/migration.rs.
    #[arg(long, value_name = "TIME", value_parser = units::parse_limit_ms)]
    max_brownout: Option<u64>,
    /// The patch needs no reboot, so do not wait for one
    // Off by default: see `Policy` in crates/api/src/rollout.rs.
    #[arg(long)]
    no_reboot: bool,
    /// Show the plan and how long it should take, and change nothing; exit code 3 if a host would be blocked
    // Forecasts the night; the gain was not measured. Off because it patches nothing. Use it to
    // choose the limits beforehand. No journal entry is about the flag;
    // journal/planning-the-night.md has the planner that it runs.
    #[arg(long, group = "uses_link")]
    dry_run: bool,
    /// For a dry run or `--rack-uplink`: what a host's link gives to migrations
    #[arg(long, value_name = "RATE", default_value = "25gbit", value_parser = units::parse_rate, requires = "uses_link")]
    link: u64,
    /// How long a host takes to patch and reboot: for a dry run [default: 15m], and for a window until one has [default: the patch timeout]
    #[arg(long, value_name = "TIME", value_parser = units::parse_ms, requires = "uses_patch_time")]
    patch_time: Option<u64>,
    #[command(flatten)]
    prepare: Prepare,
    #[command(flatten)]
    wait: Wait,
}

pub fn parse_unmovable(text: &str) -> Result<Unmovable, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "give `block`, `skip` or `shut-down`")
}

fn parse_reboot(text: &str) -> Result<Reboot, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "give `kexec` or `full`")
}

fn parse_fill(text: &str) -> Result<u8, &'static str> {
    let percent = text.strip_suffix('%').unwrap_or(text).parse().ok();
    percent
        .filter(|percent| (1..=100).contains(percent))
        .ok_or("give a whole percentage, from 1% to 100%")
}

fn parse_vcpu_percent(text: &str) -> Result<u32, &'static str> {
    let ratio = text.parse::<f64>().ok().filter(|ratio| (0.01..=1000.0).contains(ratio));
    ratio.map(|ratio| (ratio * 100.0).round() as u32).ok_or("give a number from 0.01 to 1000")
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<(), Error> {
        let Session { controller, output } = session;
        match self {
            Self::Start(start) => start.run(session).await?,
            Self::Status { id: None } => output.result(&controller.rollout().await?, status),
            Self::Status { id: Some(id) } => {
                output.result(&controller.one_rollout(id).await?, status)
            }
            Self::List => output.result(&controller.rollouts().await?, |all| list(all)),
            Self::Retry { id, wait } => {
                see_through(session, controller.retry_rollout(&RetryRollout { id }).await?, wait)
                    .await?
            }
            Self::Pause => output.result(&controller.pause_rollout().await?, headline),
            Self::Resume => output.result(&controller.resume_rollout().await?, headline),
            Self::Abort => output.result(&controller.abort_rollout().await?, headline),
            Self::Done { host } => {
                controller.patch_done(&host).await?;
                let rollout = controller.rollout().await?;
                let member = rollout.hosts.iter().find(|it| it.name == host);
                output.done(format!("{host}: {}", member.map_or("noted".into(), stage)));
            }
        }
        Ok(())
    }
}

impl Start {
    async fn run(self, session: &Session) -> Result<(), Error> {
        let Session { controller, output } = session;
        let rollout = StartRollout { policy: self.policy()?, hosts: self.hosts };
        if self.dry_run {
            let request = DryRun {
                rollout,
                link_rate: self.link,
                patch_ms: self.patch_time.unwrap_or(DRY_RUN_PATCH_MS),
                preparation: self.prepare.terms(),
            };
            let plan = dry_run(session, &request).await?;
            output.result(&plan, |it| forecast(it, &request));
            return match plan.blocked.len() {
                0 => crate::show::check_undoubted(plan.moves.iter().map(|it| &it.doubt)),
                count => Err(Error::Blocked(format!("{count} of the hosts would not be patched"))),
            };
        }
        if let Some(terms) = self.prepare.terms() {
            let goal = PreparationGoal::Rollout(rollout.into());
            return preparation::start(session, goal, terms, self.wait).await;
        }
        let started = controller.start_rollout(&rollout).await?;
        see_through(session, started, self.wait).await
    }

    fn policy(&self) -> Result<Policy, Error> {
        if self.start_time.len() != self.end_time.len() {
            return Err(Error::Usage("give one --end-time for each --start-time"));
        }
        let times = self.start_time.iter().cloned().zip(self.end_time.iter().cloned());
        let schedule = self.time_zone.clone().map(|time_zone| Schedule {
            windows: times
                .map(|(start_time, end_time)| DailyWindow { start_time, end_time })
                .collect(),
            time_zone,
            days: self.reboot_days.clone(),
            patch_ms: self.patch_time,
        });
        let default = Checks::default();
        Ok(Policy {
            max_unavailable: self.max_unavailable,
            max_unavailable_per_rack: self.max_unavailable_per_rack,
            moves_per_host: self.moves_per_host,
            max_failures: self.max_failures,
            patch_timeout_ms: self.patch_timeout.unwrap_or(Policy::default().patch_timeout_ms),
            reboot: !self.no_reboot,
            window_ms: self.window,
            max_brownout_ms: self.max_brownout,
            links_per_uplink: self.rack_uplink.map(|it| (it / self.link.max(1)).max(1) as usize),
            headroom_mib: self.headroom,
            checks: Checks {
                doctor: !self.no_doctor,
                kernel: self.kernel.clone(),
                skip_patched: self.skip_patched || self.reboot.is_some() && self.kernel.is_some(),
                timeout_ms: self.check_timeout.unwrap_or(default.timeout_ms),
                canaries: self.canaries.unwrap_or(self.reboot.is_some().into()),
                min_ready_ms: self.min_ready.unwrap_or(default.min_ready_ms),
            },
            schedule,
            max_installing: self.max_installing,
            unmovable: self.unmovable,
            selector: self.selector.clone().unwrap_or_default(),
            max_fill_percent: self.max_fill,
            max_vcpu_percent: self.max_vcpu_ratio,
            host_steps: self.reboot,
        })
    }
}

/// Follows a rollout that has just started, and fails unless it patches every host.
async fn see_through(session: &Session, started: Rollout, wait: Wait) -> Result<(), Error> {
    let output = &session.output;
    if wait.no_wait {
        output.result(&started, headline);
        return Ok(());
    }
    let goes_on = "the rollout goes on; see `decant rollout status`".into();
    let last = wait.on(follow(session, started.started_ms), goes_on).await?;
    output.result(&last, status);
    let all_patched = last.hosts.iter().all(|host| host.stage == Stage::Patched)
        && last.skipped.iter().all(|host| host.blocked_by.is_none());
    match last.state {
        State::Paused { .. } => Err(Error::Blocked("`decant rollout resume` goes on".into())),
        _ if all_patched => Ok(()),
        _ => Err(Error::Failed("not every host was patched".into())),
    }
}

/// Prints a dry run's progress, until it has its result.
async fn dry_run(
    Session { controller, .. }: &Session,
    request: &DryRun,
) -> Result<Forecast, Error> {
    let mut watch = controller.watch_dry_run(request).await?;
    loop {
        crate::show::note(match watch.next().await? {
            DryRunProgress::Simulating { done, total } => {
                format!("simulated {done} of {total} hosts")
            }
            DryRunProgress::Asking { done, total } => {
                format!("asked the hosts of {done} of {total} moves")
            }
            DryRunProgress::Done(forecast) => return Ok(*forecast),
            DryRunProgress::Failed(problem) => {
                return Err(decant_http::Error::Refused(problem).into());
            }
        });
    }
}

/// Prints each host's changes of stage, until the rollout of `started_ms` ends or needs an operator.
async fn follow(Session { controller, .. }: &Session, started_ms: u64) -> Result<Rollout, Error> {
    let (mut shown, mut waits_for) = (HashMap::new(), None);
    loop {
        let mut watch = controller.watch_rollout().await?;
        // A watch ends with its controller's lead, and the next one finds the new leader.
        while let Ok(rollout) = watch.next().await {
            if rollout.started_ms != started_ms {
                let why = "another rollout has replaced this one, or the store was put back, so it \
                           is not known which hosts it patched";
                return Err(Error::Failed(why.into()));
            }
            for host in &rollout.hosts {
                let now = stage(host);
                let before = shown.entry(host.name.clone()).or_insert_with(|| "waiting".to_owned());
                if *before != now {
                    crate::show::note(format!("{}: {now}", host.name));
                    *before = now;
                }
            }
            if rollout.waits_for != waits_for && rollout.waits_for.is_some() {
                crate::show::note(outlook(&rollout).trim_start());
            }
            waits_for.clone_from(&rollout.waits_for);
            if !matches!(rollout.state, State::Running | State::Blocked) {
                return Ok(rollout);
            }
        }
    }
}
