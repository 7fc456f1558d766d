//! The values that libvirt's calls take and give.

use std::collections::BTreeMap;
use std::fmt;

use crate::xdr::{Decoder, Encoder, Malformed};

/// The flags of the migration calls (`virDomainMigrateFlags`).
#[expect(missing_docs, reason = "they are libvirt's, without `VIR_MIGRATE_`")]
pub mod flags {
    pub const LIVE: u32 = 1;
    pub const PEER2PEER: u32 = 1 << 1;
    pub const TUNNELLED: u32 = 1 << 2;
    pub const PERSIST_DEST: u32 = 1 << 3;
    pub const UNDEFINE_SOURCE: u32 = 1 << 4;
    pub const PAUSED: u32 = 1 << 5;
    pub const NON_SHARED_DISK: u32 = 1 << 6;
    pub const NON_SHARED_INC: u32 = 1 << 7;
    pub const CHANGE_PROTECTION: u32 = 1 << 8;
    pub const UNSAFE: u32 = 1 << 9;
    pub const OFFLINE: u32 = 1 << 10;
    pub const COMPRESSED: u32 = 1 << 11;
    pub const ABORT_ON_ERROR: u32 = 1 << 12;
    pub const AUTO_CONVERGE: u32 = 1 << 13;
    pub const POSTCOPY: u32 = 1 << 15;
    pub const TLS: u32 = 1 << 16;
    pub const PARALLEL: u32 = 1 << 17;
    pub const POSTCOPY_RESUME: u32 = 1 << 19;
    pub const ZEROCOPY: u32 = 1 << 20;
    /// `PARALLEL`, and the flags that then depend on it.
    pub const MULTIFD: u32 = PARALLEL | COMPRESSED | ZEROCOPY;
}

/// What names a domain on every host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Uuid(pub [u8; 16]);

impl fmt::Display for Uuid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().enumerate().try_for_each(|(index, byte)| {
            write!(f, "{}{byte:02x}", if matches!(index, 4 | 6 | 8 | 10) { "-" } else { "" })
        })
    }
}

impl std::str::FromStr for Uuid {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let digits = text.replace('-', "");
        let number = u128::from_str_radix(&digits, 16).ok().filter(|_| digits.len() == 32);
        number.map(|it| Self(it.to_be_bytes())).ok_or(Malformed("it is no UUID"))
    }
}

/// A handle on a domain. libvirtd finds the domain by its UUID alone, so a handle outlives its
/// connection, and may come to mean a later QEMU.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Domain {
    /// The domain's name, which is unique on its host.
    pub name: String,
    /// The domain's UUID, which is the same on every host.
    pub uuid: Uuid,
}

impl Domain {
    /// Reads a `remote_nonnull_domain`.
    pub fn decode(from: &mut Decoder<'_>) -> Result<Self, Malformed> {
        let (name, uuid, _id) = (from.string()?, Uuid(from.fixed()?), from.i32()?);
        Ok(Self { name, uuid })
    }

    /// Starts the arguments of a call on this domain.
    pub fn encode(&self) -> Encoder {
        Encoder::default().bytes(&self.name).fixed(&self.uuid.0).u32(0)
    }
}

/// What has happened to a domain (`virDomainEventType`).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lifecycle {
    /// It has a new QEMU.
    Started,
    /// Its guest has begun to run.
    Resumed,
    /// A migration has ended its QEMU.
    Left,
    /// It was paused or saved, or anything else that needs a whole guest.
    Used,
    /// Its QEMU has ended, and the guest with it.
    Ended,
    /// Its guest has powered itself off, and libvirt is about to end its QEMU.
    PoweredOff,
    /// It was defined or undefined, or its QEMU is about to end.
    Other,
}

impl Lifecycle {
    pub(crate) fn of(event: u32, detail: u32) -> Self {
        match (event, detail) {
            (6, 1) => Self::PoweredOff,
            (0 | 1 | 6, _) => Self::Other,
            (2, _) => Self::Started,
            (4, _) => Self::Resumed,
            // It was shut down or destroyed, or has crashed or failed.
            (5, 0 | 1 | 2 | 5) => Self::Ended,
            (5, 3) => Self::Left,
            _ => Self::Used,
        }
    }
}

/// What a domain is doing (`virDomainState`).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum State {
    /// The domain's vCPUs run.
    Running,
    /// The domain's vCPUs are paused.
    Paused(PauseReason),
    /// QEMU is about to exit: its guest has powered off, or it has had a signal. libvirt says this of a
    /// QEMU whose guest has never run, too.
    ShuttingDown,
    /// The guest has panicked, and QEMU is still there.
    Crashed,
    /// The guest has suspended itself to RAM.
    Asleep,
    /// The domain has no QEMU process.
    ShutOff {
        /// Whether a migration took it elsewhere.
        has_migrated: bool,
    },
    /// "No state", or one of a later libvirt, by its number. Nothing follows from it.
    Unknown(i32),
}

/// Why a domain is paused (`virDomainPausedReason`).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum PauseReason {
    /// Someone asked, or a migration left it paused as it was asked to.
    User,
    /// The domain waits for an incoming migration, or was paused during an outgoing one.
    Migration,
    /// A disk request failed.
    IoError,
    /// QEMU is being started.
    StartingUp,
    /// libvirt failed to resume the domain.
    ApiError,
    /// Any other, by its number.
    Other(i32),
}

impl PauseReason {
    /// Whether libvirt knows of no command behind the pause, or blames the guest's watchdog or a crash.
    pub fn is_fault(self) -> bool {
        matches!(self, Self::Other(0 | 6 | 10))
    }
}

impl State {
    pub(crate) fn decode(from: &mut Decoder<'_>) -> Result<Self, Malformed> {
        Ok(match (from.i32()?, from.i32()?) {
            (1 | 2, _) => Self::Running,
            (3, 1) => Self::Paused(PauseReason::User),
            (3, 2) => Self::Paused(PauseReason::Migration),
            (3, 5) => Self::Paused(PauseReason::IoError),
            (3, 11) => Self::Paused(PauseReason::StartingUp),
            (3, 14) => Self::Paused(PauseReason::ApiError),
            (3, reason) => Self::Paused(PauseReason::Other(reason)),
            (4, _) => Self::ShuttingDown,
            (5, reason) => Self::ShutOff { has_migrated: reason == 4 },
            (6, _) => Self::Crashed,
            (7, _) => Self::Asleep,
            (state, _) => Self::Unknown(state),
        })
    }
}

/// The value of a `virTypedParameter`.
#[derive(Clone, Debug, PartialEq)]
pub enum Parameter {
    /// Any of the integers, or a boolean. It is encoded as an `unsigned long long`.
    Number(u64),
    /// An `int`, for the parameters that libvirt takes as no other type. It is decoded as a `Number`.
    Int(i32),
    /// A `double`.
    Real(f64),
    /// A string.
    Text(String),
}

impl Parameter {
    /// Reads an array of named parameters.
    pub fn decode_all(from: &mut Decoder<'_>) -> Result<Vec<(String, Self)>, Malformed> {
        from.array(Self::decode)
    }

    /// Reads one of them.
    pub fn decode(from: &mut Decoder<'_>) -> Result<(String, Self), Malformed> {
        let name = from.string()?;
        let value = match from.u32()? {
            1 | 2 | 6 => Self::Number(from.u32()?.into()),
            3 | 4 => Self::Number(from.u64()?),
            5 => Self::Real(f64::from_bits(from.u64()?)),
            7 => Self::Text(from.string()?),
            _ => return Err(Malformed("a parameter is of no known type")),
        };
        Ok((name, value))
    }

    /// Appends an array of named parameters.
    pub fn encode_all(to: Encoder, parameters: &[(&str, Self)]) -> Encoder {
        parameters.iter().fold(to.u32(parameters.len() as u32), |to, (name, value)| match value {
            Self::Number(number) => to.bytes(name).u32(4).u64(*number),
            Self::Int(int) => to.bytes(name).u32(1).u32(int.cast_unsigned()),
            Self::Real(real) => to.bytes(name).u32(5).u64(real.to_bits()),
            Self::Text(text) => to.bytes(name).u32(7).bytes(text),
        })
    }
}

impl From<&str> for Parameter {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

/// The statistics of a domain's job, by libvirt's names (`VIR_DOMAIN_JOB_*`).
#[derive(Clone, Debug, Default, PartialEq)]
pub struct JobStats(pub BTreeMap<String, Parameter>);

impl JobStats {
    /// The value called `name`, or 0 if there is none.
    pub fn get(&self, name: &str) -> u64 {
        if let Some(Parameter::Number(number)) = self.0.get(name) { *number } else { 0 }
    }

    /// Whether the job is a migration from this host.
    pub fn is_outgoing_migration(&self) -> bool {
        self.get("operation") == 5
    }
}
