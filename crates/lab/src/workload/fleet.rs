//! A fleet file: hosts, their VMs, what to drain and what goes wrong.

use std::collections::BTreeSet;
use std::path::Path;

use decant_api::{Parameters, Postcopy};
use decant_trust::Principal;
use serde::{Deserialize, Serialize};

use super::{
    Contents, Fault, Guest, Invalid, above_zero, at_least_zero, fault, number, require, share,
};
use crate::clock::Seconds;

const MAX_COUNT: u32 = 100_000;

/// A fleet file, checked and with its VMs spelt out. `docs/workloads.md` explains each key.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
pub struct Fleet {
    pub drain: Vec<String>,
    pub patch_s: Seconds,
    pub streams: u8,
    pub warmup_s: Seconds,
    pub settle_s: Seconds,
    pub deadline_s: Seconds,
    /// How long a host waits for a silent peer. A file cannot change it.
    pub postcopy_timeout_ms: u64,
    pub hosts: Vec<Host>,
    pub vms: Vec<Vm>,
    pub faults: Vec<Fault>,
}

/// A `[[host]]`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Host {
    pub name: String,
    pub capacity_mib: u64,
    #[serde(default = "number::<_, 25>")]
    pub link_gbit: f64,
    #[serde(default = "number::<_, 1>")]
    pub ports: u16,
    pub cap_gbit: Option<f64>,
    #[serde(default)]
    pub delay_ms: f64,
    #[serde(default)]
    pub jitter_ms: f64,
    #[serde(default)]
    pub loss: f64,
    #[serde(default)]
    pub cores: usize,
    /// Its cores are those of the host before it. A file cannot ask for that.
    #[serde(skip)]
    pub shares_cores: bool,
    #[serde(default)]
    pub tenants: u16,
    #[serde(default)]
    pub mismatched: bool,
}

/// One of the VMs that a `[[vm]]` stands for.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
pub struct Vm {
    pub name: String,
    pub host: String,
    pub guest: Guest,
    pub postcopy: Postcopy,
    pub max_brownout_ms: u64,
    pub expect: Option<Outcome>,
}

/// What became of a VM.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Outcome {
    /// It runs, and has changed hosts.
    Moved,
    /// It runs where it booted, and never ran elsewhere.
    Stayed,
    /// It runs nowhere.
    Failed,
}

impl std::fmt::Display for Outcome {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    drain: Vec<String>,
    #[serde(default)]
    patch_s: f64,
    #[serde(default = "number::<_, 16>")]
    streams: i64,
    #[serde(default = "number::<_, 5>")]
    warmup_s: f64,
    #[serde(default = "number::<_, 2>")]
    settle_s: f64,
    #[serde(default = "number::<_, 600>")]
    deadline_s: f64,
    host: Vec<Host>,
    #[serde(default)]
    vm: Vec<VmEntry>,
    #[serde(default)]
    fault: Vec<fault::Entry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct VmEntry {
    name: String,
    host: String,
    guest: toml::Value,
    #[serde(default = "number::<_, 1>")]
    count: u32,
    memory_mib: Option<u64>,
    seed: Option<i64>,
    #[serde(default)]
    postcopy: Postcopy,
    max_brownout_ms: Option<u64>,
    expect: Option<Outcome>,
}

impl Fleet {
    /// How long a host waits for a silent peer after the commit.
    pub fn postcopy_timeout(&self) -> f64 {
        self.postcopy_timeout_ms as f64 / 1e3
    }

    /// Reads a fleet file and the guest files that it names.
    pub fn read(path: &Path) -> Result<Self, Invalid> {
        let directory = path.parent().unwrap_or(path);
        read_with(path, |text| Self::parse(text, directory))
    }

    /// Parses a fleet file whose guest files are relative to `directory`.
    pub fn parse(text: &str, directory: &Path) -> Result<Self, Invalid> {
        let table: toml::Table = toml::from_str(text).map_err(Invalid::new)?;
        require(table.contains_key("host"), "this is not a fleet file: it has no [[host]]")?;
        let file: File = toml::from_str(text).map_err(Invalid::new)?;
        let streams = u8::try_from(file.streams).ok().filter(|streams| (1..=64).contains(streams));
        let mut fleet = Self {
            drain: file.drain,
            patch_s: file.patch_s,
            streams: streams.ok_or_else(|| Invalid::new("`streams` must be from 1 to 64"))?,
            warmup_s: file.warmup_s,
            settle_s: file.settle_s,
            deadline_s: file.deadline_s,
            // Shorter than the product's, so that a run in which a host dies soon ends.
            postcopy_timeout_ms: 30_000,
            hosts: file.host,
            vms: Vec::new(),
            faults: Vec::new(),
        };
        for entry in file.vm {
            let vms = entry.expand(directory);
            fleet.vms.extend(vms.map_err(|error| error.within(format!("VM `{}`", entry.name)))?);
        }
        fleet.validate()?;
        let names = fault::Names {
            hosts: fleet.hosts.iter().map(|host| &*host.name).collect(),
            vms: fleet.vms.iter().map(|vm| &*vm.name).collect(),
            streams: fleet.streams,
        };
        for (entry, number) in file.fault.into_iter().zip(1..) {
            let fault = entry.resolve(&names);
            fleet.faults.push(fault.map_err(|error| error.within(format!("fault {number}")))?);
        }
        Ok(fleet)
    }

    /// The host of that name.
    pub fn host(&self, name: &str) -> Option<&Host> {
        self.hosts.iter().find(|host| host.name == name)
    }

    /// The VM of that name.
    pub fn vm(&self, name: &str) -> Option<&Vm> {
        self.vms.iter().find(|vm| vm.name == name)
    }

    /// Each VM's `contents`.
    pub fn contents(&self) -> impl Iterator<Item = &Contents> {
        self.vms.iter().map(|vm| &vm.guest.contents)
    }

    /// Whether the host is one of those to drain.
    pub fn drains(&self, host: &str) -> bool {
        self.drain.iter().any(|name| name == host)
    }

    /// Whether drained hosts are patched and come back.
    pub fn is_rollout(&self) -> bool {
        self.patch_s > 0.0
    }

    /// The hosts that may receive VMs at some time.
    pub fn destinations(&self) -> impl Iterator<Item = &Host> {
        self.hosts.iter().filter(|host| self.is_rollout() || !self.drains(&host.name))
    }

    fn known_host(&self, name: &str) -> Result<(), Invalid> {
        require(self.host(name).is_some(), format_args!("no host is named `{name}`"))
    }

    fn validate(&self) -> Result<(), Invalid> {
        at_least_zero("patch_s", self.patch_s)?;
        at_least_zero("warmup_s", self.warmup_s)?;
        at_least_zero("settle_s", self.settle_s)?;
        above_zero("deadline_s", self.deadline_s)?;
        require(!self.hosts.is_empty(), "a fleet needs a [[host]]")?;
        unique("host", self.hosts.iter().map(|host| &host.name))?;
        unique("VM", self.vms.iter().map(|vm| &vm.name))?;
        unique("host in `drain`", self.drain.iter())?;
        for name in self.drain.iter().chain(self.vms.iter().map(|vm| &vm.host)) {
            self.known_host(name)?;
        }
        self.hosts.iter().try_for_each(|host| {
            host.validate(&self.vms).map_err(|error| error.within(format!("host `{}`", host.name)))
        })
    }
}

impl Host {
    /// A host with every default.
    pub fn new(name: &str, capacity_mib: u64) -> Self {
        serde_json::from_value(serde_json::json!({ "name": name, "capacity_mib": capacity_mib }))
            .expect("every other key has a default")
    }

    fn validate(&self, vms: &[Vm]) -> Result<(), Invalid> {
        Principal::Host(self.name.clone()).check().map_err(Invalid::new)?;
        require(!["source", "destination"].contains(&&*self.name), "that name is reserved")?;
        require(self.capacity_mib > 0, "`capacity_mib` must be 1 or more")?;
        above_zero("link_gbit", self.link_gbit)?;
        require([1, 2, 4].contains(&self.ports), "`ports` must be 1, 2 or 4")?;
        require(self.cap_gbit.is_none_or(|cap| cap >= 1e-3), "`cap_gbit` must be 0.001 or more")?;
        at_least_zero("delay_ms", self.delay_ms)?;
        at_least_zero("jitter_ms", self.jitter_ms)?;
        share("loss", self.loss)?;
        let here = vms.iter().filter(|vm| vm.host == self.name);
        let used: u64 = here.map(|vm| vm.guest.memory_mib).sum();
        let fits = used <= self.capacity_mib;
        require(fits, format_args!("no room: its VMs take {used} MiB, above `capacity_mib`"))
    }
}

impl VmEntry {
    fn expand(&self, directory: &Path) -> Result<Vec<Vm>, Invalid> {
        let plain = |c: char| c.is_ascii_alphanumeric() || "-_".contains(c);
        let well_named = !self.name.is_empty() && self.name.chars().all(plain);
        require(well_named, "a name is made of letters, digits, `-` and `_`")?;
        let counted = (1..=MAX_COUNT).contains(&self.count);
        require(counted, format_args!("`count` must be from 1 to {MAX_COUNT}"))?;
        let mut guest = self.read_guest(directory)?;
        guest.memory_mib = self.memory_mib.unwrap_or(guest.memory_mib);
        guest.seed = self.seed.unwrap_or(guest.seed);
        guest.validate()?;
        let vm = |index: u32| Vm {
            name: if self.count > 1 { format!("{}-{index}", self.name) } else { self.name.clone() },
            host: self.host.clone(),
            guest: Guest { seed: guest.seed.wrapping_add(index.into()), ..guest.clone() },
            postcopy: self.postcopy,
            max_brownout_ms: self.max_brownout_ms.unwrap_or(Parameters::default().max_brownout_ms),
            expect: self.expect,
        };
        Ok((0..self.count).map(vm).collect())
    }

    fn read_guest(&self, directory: &Path) -> Result<Guest, Invalid> {
        let finish = |parsed: Result<Guest, toml::de::Error>, directory: &Path| {
            let mut guest = parsed.map_err(Invalid::new)?;
            guest.contents.resolve(directory).map(|()| guest)
        };
        match &self.guest {
            toml::Value::String(path) => {
                let path = &directory.join(path);
                read_with(path, |text| finish(toml::from_str(text), path.parent().unwrap_or(path)))
            }
            table @ toml::Value::Table(_) => finish(table.clone().try_into(), directory),
            _ => Err(Invalid::new("`guest` must be a path or a table")),
        }
    }
}

fn read_with<T>(path: &Path, parse: impl Fn(&str) -> Result<T, Invalid>) -> Result<T, Invalid> {
    let text = std::fs::read_to_string(path).map_err(Invalid::new);
    text.and_then(|text| parse(&text)).map_err(|error| error.within(path.display()))
}

fn unique<'a>(what: &str, mut names: impl Iterator<Item = &'a String>) -> Result<(), Invalid> {
    let mut seen = BTreeSet::new();
    names.try_for_each(|name| {
        require(seen.insert(name), format_args!("more than one {what} is named `{name}`"))
    })
}
