//! `decant host`.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use decant_api::controller::{AddHost, Drain, DrainPlan, Host, StartDrain, UNKNOWN_DRAIN_ID};
use decant_api::lists::HostState;
use decant_api::preparation::PreparationGoal;
use decant_api::rollout::Unmovable;
use decant_api::{Migration, MigrationId};

use super::preparation::{self, Prepare};
use crate::session::{Session, Wait};
use crate::show::{self, progress::Progress, table};
use crate::{Error, units};

/// How often a drain's bars are redrawn.
const REDRAW: Duration = Duration::from_millis(100);

const LEFT: &str = "shut off, and left on the host";
const TO_RESTART: &str = "shut down, to be started before the host opens";
pub const NEEDS_CONFIRM: &str = "its agent says that the store was lost or put back, so no VM is \
                                 booted, shut down or started again; add any host that is missing, \
                                 then say `decant host confirm`";
pub const RULES_GONE: &str = "the store may lack pins, anti-affinity groups, labels, racks and cordons \
                              that another had; `decant store export --from OLD_STORE` and \
                              `decant store import` bring them";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a host known to the controller, or change its addresses or rack
    #[command(after_help = "Example:\n  decant host add a 192.0.2.10:7401 --rack r1")]
    Add {
        /// The name in its certificate and its agent's configuration
        name: String,
        /// The address of the host's agent; a name is looked up now, and its address kept
        #[arg(value_name = "HOST:PORT", value_parser = units::parse_address)]
        address: SocketAddr,
        /// The host's rack; by default it is kept, and "" removes it
        #[arg(long)]
        rack: Option<String>,
        /// The host's IP address on a migration network; by default it is kept, and "" removes it
        #[arg(long, value_name = "IP")]
        migration_address: Option<String>,
    },
    /// Forget a host that is empty, or switched off for good
    #[command(after_help = "Example:\n  decant host remove a")]
    Remove {
        /// The host
        name: String,
    },
    /// Say that every host has been added again, after the store was lost or put back
    Confirm,
    /// List the hosts
    #[command(
        after_help = "Examples:\n  decant host list --rack r1 --state unreachable\n  decant host list --not-on 6.12.48+deb13-amd64"
    )]
    List(super::lists::Hosts),
    /// Close a host to further VMs
    #[command(after_help = "Example:\n  decant host cordon a")]
    Cordon {
        /// The host
        name: String,
    },
    /// Open a host to VMs, and end its drain
    #[command(after_help = "Example:\n  decant host uncordon a")]
    Uncordon {
        /// The host
        name: String,
    },
    /// Cordon a host and move every VM off it; exit code 0 means that it may be rebooted
    #[command(after_help = "Examples:
  decant host drain a --dry-run
  decant host drain a --prepare --bandwidth 2gbit
  decant host drain a --timeout 30m && ssh a reboot")]
    Drain {
        /// The host
        name: String,
        /// Wait on while the drain is blocked, instead of exiting with code 3
        // Outlasts a block that clears by itself; the gain was not measured. Off because a block
        // may need an operator, and a script would then hang. Use it, with `--timeout`, when room
        // is about to come free. No journal entry discusses it.
        #[arg(long, conflicts_with_all = ["no_wait", "prepare"])]
        wait_blocked: bool,
        /// The longest that each VM should wait on pages after its pause, or `none` for the shortest drain; by default its own goal
        // `none` is off by default: see `Parameters` in crates/api/src/migration.rs.
        #[arg(long, value_name = "TIME", value_parser = units::parse_limit_ms, conflicts_with = "prepare")]
        max_brownout: Option<u64>,
        /// What to do about domains that cannot move: `block`, or `shut-down` until the host is uncordoned; by default what the drain under way does, or else `block`
        // `shut-down` is off by default: see `Unmovable` in crates/api/src/rollout.rs.
        #[arg(long, value_name = "POLICY", value_parser = super::rollout::parse_unmovable, conflicts_with_all = ["dry_run", "prepare"])]
        unmovable: Option<Unmovable>,
        /// Show where each VM would go, and change nothing; exit code 3 if one has nowhere to
        // Finds what would block the drain before any VM moves; the gain was not measured. Off
        // because it drains nothing. Use it ahead of the maintenance window. See
        // journal/bug-l16-slow-prepare-and-false-promises.md.
        #[arg(long, conflicts_with_all = ["wait_blocked", "wait", "no_wait", "timeout", "prepare"])]
        dry_run: bool,
        #[command(flatten)]
        prepare: Prepare,
        #[command(flatten)]
        wait: Wait,
    },
    /// Remove the old disks that moves have left on hosts, where their guests run on the new ones
    #[command(after_help = "Examples:
  decant host clean a --dry-run
  decant host clean --all --older-than 2d")]
    Clean(super::host_clean::Args),
    #[command(flatten)]
    Placement(super::host_placement::Command),
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<(), Error> {
        let Session { controller, output } = session;
        let host = match self {
            Self::Add { name, address, rack, migration_address } => {
                let host = controller
                    .add_host(&name, &AddHost { rack, migration_address, ..AddHost::at(address) })
                    .await?;
                if !host.reachable {
                    let reason = show::unreachable_reason(&host);
                    return Err(Error::Unreachable(format!(
                        "host {name} was added, but: {reason}"
                    )));
                }
                host
            }
            Self::Remove { name } => {
                controller.remove_host(&name).await?;
                output.done(format!("host {name} removed"));
                return Ok(());
            }
            Self::Confirm => {
                if controller.hosts().await?.iter().any(|host| host.needs_confirm) {
                    show::note(RULES_GONE);
                }
                controller.confirm_hosts().await?;
                output.done("the list of hosts is complete; VMs may be booted".into());
                return Ok(());
            }
            Self::List(filters) => {
                let hosts = filters.list(controller).await?;
                output.result(&hosts, |hosts| list(hosts));
                if !output.json {
                    filters.exposure(&hosts, controller).await.into_iter().for_each(show::note);
                }
                return Ok(());
            }
            Self::Clean(args) => return args.run(session).await,
            Self::Placement(command) => return command.run(session).await,
            Self::Cordon { name } => controller.cordon(&name).await?,
            Self::Uncordon { name } => controller.uncordon(&name).await?,
            Self::Drain { name, dry_run: true, .. } => return dry_run(session, &name).await,
            Self::Drain { name, max_brownout, unmovable, wait_blocked, prepare, wait, .. } => {
                if let Some(terms) = prepare.terms() {
                    return preparation::start(session, PreparationGoal::Drain(name), terms, wait)
                        .await;
                }
                // Only a controller that gives drains an ID knows this key.
                let keeps_unmovable =
                    unmovable.is_none() && controller.host(&name).await?.drain_id.is_some();
                let unmovable = unmovable.unwrap_or_default();
                let request =
                    StartDrain { max_brownout_ms: max_brownout, unmovable, keeps_unmovable };
                if !wait.no_wait {
                    return drain(session, &name, request, wait_blocked, wait).await;
                }
                controller.drain_with(&name, &request).await?
            }
        };
        output
            .result(&host, |host| format!("host {}: {}", host.name, state(host)) + &shut_off(host));
        Ok(())
    }
}

async fn dry_run(session: &Session, name: &str) -> Result<(), Error> {
    let plan = session.controller.drain_plan(name).await?;
    session.output.result(
        &plan,
        |DrainPlan { moves, blockers, refusals, shut_off, disk_bytes }| {
            let moves = show::planned(moves)
                + &show::refusals(refusals)
                + &domains(LEFT, shut_off)
                + &show::preparation::unseeded(*disk_bytes);
            format!("{moves}\n{}", show::blockers(blockers, "\n")).trim_end().into()
        },
    );
    if let Some(harm) = no_way_back(session, name, &plan).await {
        show::note(format!("Beware: {harm}."));
    }
    match plan.blockers[..] {
        [] => show::check_undoubted(plan.moves.iter().map(|it| &it.doubt)),
        _ => Err(Error::Blocked(format!("a drain of host {name} would be blocked"))),
    }
}

/// Set if the plan sends a guest from the host `name` to a newer QEMU.
async fn no_way_back(session: &Session, name: &str, plan: &DrainPlan) -> Option<String> {
    let version = session.controller.host(name).await.ok()?.qemu_version?;
    let mut hosts = session.controller.hosts().await.ok()?;
    hosts.retain(|host| {
        plan.moves.iter().any(|it| it.source == name && it.destination == host.name)
    });
    show::versions::no_way_back((name, &version), &show::versions::of_hosts(&hosts))
}

async fn drain(
    session: &Session,
    name: &str,
    request: StartDrain,
    wait_blocked: bool,
    wait: Wait,
) -> Result<(), Error> {
    let earlier = session.controller.host_migrations(name).await?;
    let stale = earlier.iter().filter(|it| it.phase.is_over()).map(|it| it.id).collect();
    let started = Instant::now();
    let id = session.controller.drain_with(name, &request).await?.drain_id;
    let goes_on = format!("the drain goes on by itself; `decant host uncordon {name}` ends it");
    let host = wait.on(follow(session, name, id, wait_blocked, stale), goes_on.clone()).await?;

    session.output.result(&host, |host| {
        let outcome = match &host.drain {
            Some(Drain::Drained) => {
                format!(
                    "host {name} drained in {}; it may be rebooted, unless it runs guests or serves storage \
                     by a program that decant does not know",
                    units::time(started.elapsed())
                )
            }
            Some(Drain::Blocked { blockers }) => show::blockers(blockers, "\n"),
            _ => format!("host {name}: {}", state(host)),
        };
        outcome + &shut_off(host)
    });
    match host.drain {
        Some(Drain::Drained) => Ok(()),
        Some(_) => Err(Error::Blocked(format!(
            "host {name} is not drained, so do not reboot it; {goes_on}"
        ))),
        None => Err(Error::Failed(format!("host {name} was uncordoned before it was drained"))),
    }
}

/// Shows the migrations of the drain `id`, but for the `stale` ones, until there is no more to wait for.
async fn follow(
    Session { controller, .. }: &Session,
    name: &str,
    id: Option<u64>,
    wait_blocked: bool,
    stale: HashSet<MigrationId>,
) -> Result<Host, Error> {
    let mut progress = Progress::default();
    let mut watch = controller.watch_host(name).await?;
    let mut host = watch.next().await?;
    loop {
        // Whoever began another drain may open the host again at any time.
        let latest = host.drain_id.filter(|it| *it != UNKNOWN_DRAIN_ID);
        if id.zip(latest).is_some_and(|(own, latest)| own != latest) {
            return Err(Error::Failed(format!(
                "this drain of host {name} was ended, and another has begun; do not reboot it"
            )));
        }
        let relevant = |it: &&Migration| it.source == name && !stale.contains(&it.id);
        for migration in controller.host_migrations(name).await?.iter().filter(relevant) {
            progress.update(migration);
        }
        match host.drain {
            Some(Drain::Draining) => {}
            Some(Drain::Blocked { .. }) if wait_blocked => {}
            _ => return Ok(host),
        }
        if let Ok(next) = tokio::time::timeout(REDRAW, watch.next()).await {
            // A watch ends with its controller's lead, and the next one finds the new leader.
            let Ok(next) = next else {
                watch = controller.watch_host(name).await?;
                continue;
            };
            let earlier = std::mem::replace(&mut host, next);
            if let Some(Drain::Blocked { blockers }) = &host.drain
                && wait_blocked
                && host.drain != earlier.drain
            {
                progress.say(&show::blockers(blockers, "\n"));
            }
        }
    }
}

fn list(hosts: &[Host]) -> String {
    let row = |host: &Host| {
        [
            host.name.clone(),
            state(host),
            host.vms.to_string(),
            units::mib(host.used_mib),
            units::mib(host.capacity_mib),
            host.rack.clone().unwrap_or("-".into()),
            host.address.to_string(),
            host.version.clone().unwrap_or("-".into()),
            host.qemu_version.clone().unwrap_or("-".into()),
            show::labels(&host.labels),
            host.kernel.clone().unwrap_or("-".into()),
            note(host),
        ]
    };
    let head = [
        "NAME", "STATE", "VMS", "USED", "CAPACITY", "RACK", "ADDRESS", "VERSION", "QEMU", "LABELS",
        "KERNEL", "NOTE",
    ];
    table(head, hosts.iter().map(row))
}

/// The most pressing remark on a host, and then the domains that are off.
fn note(host: &Host) -> String {
    let remark = (host.unreachable_reason.clone().or(show::unbelieved_room(host)))
        .or(host.needs_confirm.then(|| format!("{NEEDS_CONFIRM}; {RULES_GONE}")))
        .or(host.may_reboot.as_ref().map(|why| format!("it may reboot: {why}")))
        .or(host.compute_service.as_ref().map(compute_service))
        .or(host.cloud.as_ref().map(|how| format!("it is a cloud's: {how}")))
        .or(host.migration_address.map(|it| format!("VMs arrive at {it}")));
    (remark.unwrap_or_default() + &shut_off(host)).trim_start().replace('\n', "; ")
}

/// A line each for the domains that a drain has found shut off, and for those that it has shut down.
fn shut_off(host: &Host) -> String {
    domains(LEFT, &host.shut_off) + &domains(TO_RESTART, &host.to_restart)
}

/// A line that names the domains, if there are any.
fn domains(what: &str, names: &[String]) -> String {
    if names.is_empty() { String::new() } else { format!("\n{what}: {}", names.join(", ")) }
}

fn compute_service(service: &decant_api::controller::ComputeService) -> String {
    let reason = service.reason.as_ref().map(|it| format!(" ({it})")).unwrap_or_default();
    format!("its compute service is {}{reason}", show::word(service.status))
}

fn state(host: &Host) -> String {
    let service = show::word(HostState::of(host));
    if host.reachable { service } else { format!("{service}, unreachable") }
}
