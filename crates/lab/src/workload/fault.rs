//! Faults: what goes wrong, where and when. A fleet file can ask for only some kinds.

use std::fmt;

use serde::Deserialize;

use super::{Invalid, above_zero, at_least_zero, require};
use crate::clock::Seconds;
use crate::guest::Step;

/// One fault.
#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    /// What happens.
    pub kind: Kind,
    /// What the fault acts on.
    pub target: Target,
    /// The one direction of the target's connections that is affected, if not both.
    pub direction: Option<Direction>,
    /// The event that sets it off, the first time that it happens.
    pub when: Trigger,
    /// The VM that the event is about. Only [`Trigger::Drain`] needs none.
    pub vm: Option<String>,
    /// The delay after the event.
    pub after_s: Seconds,
    /// How long it lasts, if it ends before the run does.
    pub for_s: Option<Seconds>,
}

/// What a fault does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// Kills every process of a host, which comes back empty.
    Crash,
    /// A crash, after which the host comes back with the records that it had earlier.
    Rollback,
    /// Kills a host's agent.
    AgentCrash,
    /// Kills a host's libvirtd.
    LibvirtdCrash,
    /// Kills a host's agent and restores older records, while its guests live on.
    AgentRollback,
    /// Kills every controller.
    ControllerCrash,
    /// Stops the first controller's process.
    ControllerFreeze,
    /// Kills the controller, which comes back with an old copy of its store.
    StoreRollback,
    /// Kills the controller, which comes back with an empty store.
    StoreLoss,
    /// Kills the controller of that index, for good.
    ReplicaCrash(usize),
    /// Kills the etcd member of that index, for good.
    EtcdCrash(usize),
    /// Kills a host's copy of the VM.
    GuestExit,
    /// Stops every process of a host.
    Freeze,
    /// Drops every packet.
    Cut,
    /// Drops what a host sends to the controller.
    CutToController,
    /// Cuts connections until the VM's pause, and keeps it paused until their data has arrived.
    Withhold,
    /// Closes connections.
    Reset,
    /// Lets no new connection to or from a host be made.
    NoConnect,
    /// Drops large packets, to a host or on connections, as a mismatch of MTUs does.
    DropLarge,
    /// Limits the rate, to that many Gbit/s.
    Slow(f64),
    /// Flips one bit.
    Corrupt,
    /// Leaves no free space on a host's tmpfs.
    FullTmpfs,
    /// Cancels the migration, as an operator would. Healing it repeats the drain.
    Cancel,
    /// Starts postcopy at once, as an operator would.
    Hurry,
}

/// What a fault acts on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Target {
    /// The host of that name.
    Host(String),
    /// The source of the migration that raised the event.
    Source,
    /// The destination of that migration.
    Destination,
    /// One of that migration's connections.
    Connection(Connection),
    /// Every migration connection from its source to its destination but these, including those
    /// that are dialled later.
    AllBut(Vec<Connection>),
}

/// One of a migration's connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(untagged, expecting = "expected a stream's number, \"urgent\" or \"control\"")]
pub enum Connection {
    /// A bulk stream, in order of connection.
    Stream(usize),
    /// The one that carries a channel when the fault fires.
    Channel(Channel),
}

/// One direction of a migration's connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Direction {
    /// Pages and pings.
    ToDestination,
    /// Acknowledgements, fetches and pongs.
    ToSource,
}

/// What a migration's connections carry, apart from bulk pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Channel {
    /// Demand fetches.
    Urgent,
    /// Control messages.
    Control,
}

/// The events that can set a fault off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    /// The drain starts.
    Drain,
    /// The destination accepts the VM.
    Setup,
    /// The VM's first page is sent.
    Copy,
    /// The source says that the VM is throttled.
    Throttle,
    /// The guest reaches a step of the handover. With no delay, it waits there for the fault.
    Step(Step),
    /// The guest resumes with pages missing.
    Postcopy,
    /// An agent says that its migration has completed.
    Completed,
}

impl Kind {
    /// Whether it acts on controllers or their store, and so ignores its target.
    pub fn is_of_control_plane(self) -> bool {
        use Kind::*;
        matches!(self, ControllerCrash | ControllerFreeze | StoreRollback | StoreLoss)
            || matches!(self, ReplicaCrash(_) | EtcdCrash(_))
    }

    /// Whether it can be aimed at a single connection.
    pub fn suits_a_connection(self) -> bool {
        self.drops_packets() || matches!(self, Self::Reset | Self::Slow(_) | Self::Corrupt)
    }

    /// Whether it can be aimed at one direction, or at all connections but some.
    pub fn drops_packets(self) -> bool {
        matches!(self, Self::Cut | Self::Withhold | Self::DropLarge)
    }
}

impl Target {
    /// Whether it is a whole host, and not some of a migration's connections.
    pub fn is_host(&self) -> bool {
        !matches!(self, Self::Connection(_) | Self::AllBut(_))
    }
}

impl fmt::Display for Connection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Stream(index) => write!(f, "stream {index}"),
            Self::Channel(Channel::Urgent) => f.write_str("the urgent connection"),
            Self::Channel(Channel::Control) => f.write_str("the control connection"),
        }
    }
}

impl Fault {
    /// The VM and the step of its handover that starts or ends this fault, if one does.
    pub fn step(&self) -> Option<(String, Step)> {
        match self.when {
            _ if self.kind == Kind::Withhold => Some((self.vm.clone()?, Step::Pause)),
            Trigger::Step(step) => Some((self.vm.clone()?, step)),
            _ => None,
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.kind {
            Kind::Crash => f.write_str("crash of"),
            Kind::Rollback => f.write_str("crash and rollback of"),
            Kind::AgentCrash => f.write_str("agent crash on"),
            Kind::LibvirtdCrash => f.write_str("libvirtd crash on"),
            Kind::ControllerCrash => f.write_str("controller crash"),
            Kind::GuestExit => f.write_str("guest exit on"),
            Kind::Freeze => f.write_str("freeze of"),
            Kind::Cut => f.write_str("cut of"),
            Kind::Withhold => f.write_str("cut, until the pause, of"),
            Kind::Reset => f.write_str("reset of"),
            Kind::NoConnect => f.write_str("block on new connections of"),
            Kind::DropLarge if self.target.is_host() => f.write_str("loss of large packets to"),
            Kind::DropLarge => f.write_str("loss of large packets on"),
            Kind::Slow(gbit) => write!(f, "limit of {gbit} Gbit/s on"),
            Kind::Corrupt => f.write_str("flipped bit from"),
            Kind::FullTmpfs => f.write_str("full tmpfs on"),
            Kind::Cancel => f.write_str("cancel"),
            Kind::Hurry => f.write_str("order to start postcopy"),
            other => write!(f, "{other:?}"),
        }?;
        match &self.target {
            _ if self.kind.is_of_control_plane()
                || matches!(self.kind, Kind::Cancel | Kind::Hurry) =>
            {
                Ok(())
            }
            Target::Host(name) => write!(f, " host {name}"),
            Target::Source => f.write_str(" the source"),
            Target::Destination => f.write_str(" the destination"),
            Target::Connection(connection) => write!(f, " {connection}"),
            Target::AllBut(spared) => {
                let spared: Vec<_> = spared.iter().map(Connection::to_string).collect();
                write!(f, " all connections but {}", spared.join(", "))
            }
        }?;
        f.write_str(match self.direction {
            Some(Direction::ToDestination) => ", towards the destination",
            Some(Direction::ToSource) => ", towards the source",
            None => "",
        })?;
        if let Some(for_s) = self.for_s {
            write!(f, " for {for_s} s")?;
        }
        let when = match self.when {
            Trigger::Step(step) => format!("{step:?}"),
            other => format!("{other:?}"),
        };
        write!(f, ", {} s after `{}`", (self.after_s * 1e6).round() / 1e6, when.to_lowercase())?;
        self.vm.iter().try_for_each(|vm| write!(f, " of {vm}"))
    }
}

/// What a `[[fault]]` may refer to.
pub(super) struct Names<'a> {
    pub hosts: Vec<&'a str>,
    pub vms: Vec<&'a str>,
    pub streams: u8,
}

/// A `[[fault]]` as written.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Entry {
    kind: EntryKind,
    #[serde(default)]
    when: When,
    #[serde(default)]
    after_s: f64,
    vm: Option<String>,
    host: Option<String>,
    stream: Option<usize>,
    channel: Option<Channel>,
    except: Option<Vec<Connection>>,
    direction: Option<Direction>,
    #[serde(default)]
    for_s: f64,
    gbit: Option<f64>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum EntryKind {
    Crash,
    AgentCrash,
    Freeze,
    Cut,
    Withhold,
    Reset,
    NoConnect,
    DropLarge,
    Slow,
    Corrupt,
    Cancel,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum When {
    #[default]
    Drain,
    Copy,
    Throttle,
    Pause,
    Postcopy,
}

impl Entry {
    pub(super) fn resolve(self, fleet: &Names) -> Result<Fault, Invalid> {
        at_least_zero("after_s", self.after_s)?;
        at_least_zero("for_s", self.for_s)?;
        match &self.vm {
            Some(vm) => {
                require(fleet.vms.contains(&vm.as_str()), format_args!("no VM is named `{vm}`"))
            }
            None => {
                require(self.when == When::Drain, "`vm` is required unless `when` is \"drain\"")
            }
        }?;
        let kind = self.kind()?;
        let target = if kind == Kind::Cancel { self.no_target() } else { self.target(fleet) }?;
        require(
            kind.suits_a_connection() || target.is_host(),
            "this kind needs a `host`, not a `stream`, a `channel` or `except`",
        )?;
        let direction = self.direction;
        require(
            kind.drops_packets() || (direction.is_none() && self.except.is_none()),
            "`direction` and `except` are only for \"cut\", \"withhold\" and \"drop-large\"",
        )?;
        require(direction.is_none() || !target.is_host(), "`direction` is not for a `host`")?;
        let for_s = (self.for_s > 0.0).then_some(self.for_s);
        match kind {
            Kind::AgentCrash => above_zero("for_s", self.for_s),
            Kind::Withhold if target.is_host() || self.when != When::Copy => Err(Invalid::new(
                "\"withhold\" is for connections, not a `host`, and needs `when = \"copy\"`",
            )),
            Kind::Reset | Kind::Corrupt | Kind::Withhold => {
                require(for_s.is_none(), "this kind takes no `for_s`")
            }
            _ => Ok(()),
        }?;
        let when = match self.when {
            When::Drain => Trigger::Drain,
            When::Copy => Trigger::Copy,
            When::Throttle => Trigger::Throttle,
            When::Pause => Trigger::Step(Step::Pause),
            When::Postcopy => Trigger::Postcopy,
        };
        Ok(Fault { kind, target, direction, when, vm: self.vm, after_s: self.after_s, for_s })
    }

    fn kind(&self) -> Result<Kind, Invalid> {
        match (self.kind, self.gbit) {
            (EntryKind::Slow, Some(gbit)) => above_zero("gbit", gbit).map(|()| Kind::Slow(gbit)),
            (EntryKind::Slow, None) => Err(Invalid::new("\"slow\" needs `gbit`")),
            (_, Some(_)) => Err(Invalid::new("`gbit` is only for \"slow\"")),
            (EntryKind::Crash, None) => Ok(Kind::Crash),
            (EntryKind::AgentCrash, None) => Ok(Kind::AgentCrash),
            (EntryKind::Freeze, None) => Ok(Kind::Freeze),
            (EntryKind::Cut, None) => Ok(Kind::Cut),
            (EntryKind::Withhold, None) => Ok(Kind::Withhold),
            (EntryKind::Reset, None) => Ok(Kind::Reset),
            (EntryKind::NoConnect, None) => Ok(Kind::NoConnect),
            (EntryKind::DropLarge, None) => Ok(Kind::DropLarge),
            (EntryKind::Corrupt, None) => Ok(Kind::Corrupt),
            (EntryKind::Cancel, None) => Ok(Kind::Cancel),
        }
    }

    /// A cancel goes to the source of whichever migration the VM has then.
    fn no_target(&self) -> Result<Target, Invalid> {
        require(self.vm.is_some(), "\"cancel\" needs `vm`")?;
        let is_aimed = self.host.is_some() || self.stream.is_some() || self.channel.is_some();
        require(!is_aimed, "\"cancel\" takes no `host`, `stream` or `channel`")?;
        Ok(Target::Source)
    }

    fn target(&self, fleet: &Names) -> Result<Target, Invalid> {
        let streams = usize::from(fleet.streams);
        let known = |connection| match connection {
            Connection::Stream(index) if index >= streams => {
                Err(Invalid::new(format_args!("a stream's number must be below {streams}")))
            }
            _ => Ok(connection),
        };
        let target = match (self.host.as_deref(), self.stream, self.channel, &self.except) {
            (Some("source"), None, None, None) => Target::Source,
            (Some("destination"), None, None, None) => Target::Destination,
            (Some(name), None, None, None) => {
                require(fleet.hosts.contains(&name), format_args!("no host is named `{name}`"))?;
                return Ok(Target::Host(name.into()));
            }
            (None, Some(index), None, None) => {
                Target::Connection(known(Connection::Stream(index))?)
            }
            (None, None, Some(channel), None) => Target::Connection(Connection::Channel(channel)),
            (None, None, None, Some(spared)) => {
                require(
                    !spared.is_empty(),
                    "`except` must spare a connection; or strike a `host`",
                )?;
                Target::AllBut(spared.iter().copied().map(known).collect::<Result<_, _>>()?)
            }
            _ => {
                let keys = "`host`, `stream`, `channel` and `except`";
                return Err(Invalid::new(format_args!("give exactly one of {keys}")));
            }
        };
        require(self.when != When::Drain, "no migration raises \"drain\", so name a host")?;
        Ok(target)
    }
}
