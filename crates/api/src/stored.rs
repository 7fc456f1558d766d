//! The on-disk format of the values that daemons store, declared apart from the HTTP API's.
//!
//! A record's field takes this format with `#[serde(with = "decant_api::stored")]`. Each definition
//! is a serde [remote derive](https://serde.rs/remote-derive.html), so no serde attribute of the API
//! reaches the disk, and a field that the API gains or renames does not compile until it is given
//! its place here.
//!
//! **Never change a key or a word.** What any release has stored must still open, and the last release
//! reads an agent's records after a rollback. Give a new field `#[serde(default)]`. What `VmSpec`,
//! `Parameters` and `Policy` have gained since 39a7c91 is stored beside them: see [`spec`].

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::controller::{Unmovable, is_default};
use crate::migration::{is_default_brownout, is_default_throttle};
use crate::rollout::{Checks, Policy, Schedule};
use crate::rules::Labels;
use crate::steps::Reboot;
use crate::{Parameters, VmSpec};

/// A value that has an on-disk format.
pub trait Storable: Sized {
    /// Writes the on-disk format.
    fn store<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error>;
    /// Reads the on-disk format.
    fn load<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error>;
}

/// For `#[serde(with)]`.
pub fn serialize<T: Storable, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
    value.store(to)
}

/// For `#[serde(with)]`.
pub fn deserialize<'de, T: Storable, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    T::load(from)
}

/// Gives a value that is not a record's field its on-disk format.
#[derive(Serialize, Deserialize)]
#[serde(transparent, bound = "T: Storable")]
pub struct Stored<T>(#[serde(with = "self")] pub T);

impl<T: Storable + Clone> Storable for Option<T> {
    fn store<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.clone().map(Stored).serialize(to)
    }

    fn load<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(Option::deserialize(from)?.map(|Stored(value)| value))
    }
}

impl<T: Storable + Clone> Storable for Vec<T> {
    fn store<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.iter().cloned().map(Stored))
    }

    fn load<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(Vec::deserialize(from)?.into_iter().map(|Stored(value)| value).collect())
    }
}

macro_rules! storable {
    ($($type:ty => $format:ty,)*) => {$(
        impl super::Storable for $type {
            fn store<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                <$format>::serialize(self, to)
            }

            fn load<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                <$format>::deserialize(from)
            }
        }
    )*};
}

mod migrations;
mod rollouts;
mod vms;

/// The goals that are stored beside a value, and not in it.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct LaterGoals {
    max_throttle_percent: Option<u8>,
    max_brownout_ms: Option<u64>,
    /// A VM's postcopy timeout of 30 s was chosen, and is not the default of 39a7c91.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_timeout_chosen: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    links_per_uplink: Option<usize>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    headroom_mib: Option<u64>,
    #[serde(default, skip_serializing_if = "is_default", with = "self")]
    checks: Checks,
    #[serde(default, skip_serializing_if = "Option::is_none", with = "self")]
    schedule: Option<Schedule>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    max_installing: Option<usize>,
    #[serde(default, skip_serializing_if = "is_default", with = "self")]
    unmovable: Unmovable,
    #[serde(default, skip_serializing_if = "Option::is_none", with = "self")]
    host_steps: Option<Reboot>,
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    selector: Labels,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    max_fill_percent: Option<u8>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    max_vcpu_percent: Option<u32>,
}

trait HasGoals {
    /// Leaves the defaults in their place, which are not written.
    fn take_later_goals(&mut self) -> LaterGoals;
    fn put_later_goals(&mut self, later: LaterGoals);
}

impl HasGoals for Parameters {
    fn take_later_goals(&mut self) -> LaterGoals {
        let (all, default) = (*self, Self::default());
        self.max_throttle_percent = default.max_throttle_percent;
        self.max_brownout_ms = default.max_brownout_ms;
        LaterGoals {
            max_throttle_percent: Some(all.max_throttle_percent)
                .filter(|it| !is_default_throttle(it)),
            max_brownout_ms: Some(all.max_brownout_ms).filter(|it| !is_default_brownout(it)),
            ..LaterGoals::default()
        }
    }

    fn put_later_goals(&mut self, later: LaterGoals) {
        self.max_throttle_percent = later.max_throttle_percent.unwrap_or(self.max_throttle_percent);
        self.max_brownout_ms = later.max_brownout_ms.unwrap_or(self.max_brownout_ms);
    }
}

impl HasGoals for VmSpec {
    fn take_later_goals(&mut self) -> LaterGoals {
        let is_timeout_chosen =
            self.parameters.postcopy_timeout_ms == Parameters::OLD_POSTCOPY_TIMEOUT_MS;
        LaterGoals { is_timeout_chosen, ..self.parameters.take_later_goals() }
    }

    fn put_later_goals(&mut self, later: LaterGoals) {
        if !later.is_timeout_chosen {
            self.parameters.renew_default_timeout();
        }
        self.parameters.put_later_goals(later);
    }
}

impl HasGoals for Policy {
    fn take_later_goals(&mut self) -> LaterGoals {
        LaterGoals {
            max_brownout_ms: self.max_brownout_ms.take(),
            links_per_uplink: self.links_per_uplink.take(),
            headroom_mib: self.headroom_mib.take(),
            checks: std::mem::take(&mut self.checks),
            schedule: self.schedule.take(),
            max_installing: self.max_installing.take(),
            unmovable: std::mem::take(&mut self.unmovable),
            host_steps: self.host_steps.take(),
            selector: std::mem::take(&mut self.selector),
            max_fill_percent: self.max_fill_percent.take(),
            max_vcpu_percent: self.max_vcpu_percent.take(),
            ..LaterGoals::default()
        }
    }

    fn put_later_goals(&mut self, later: LaterGoals) {
        self.max_brownout_ms = later.max_brownout_ms.or(self.max_brownout_ms);
        (self.links_per_uplink, self.headroom_mib) = (later.links_per_uplink, later.headroom_mib);
        (self.checks, self.schedule) = (later.checks, later.schedule);
        (self.max_installing, self.unmovable) = (later.max_installing, later.unmovable);
        (self.host_steps, self.selector) = (later.host_steps, later.selector);
        (self.max_fill_percent, self.max_vcpu_percent) =
            (later.max_fill_percent, later.max_vcpu_percent);
    }
}

macro_rules! with_later_goals {
    ($($key:ident and $later:ident: $type:ident,)*) => {$(
        #[doc = concat!("For `#[serde(flatten, with)]`: the key `", stringify!($key), "`, and beside ")]
        #[doc = concat!("it `", stringify!($later), "`, in which 39a7c91 ignores unknown keys.")]
        pub mod $key {
            use super::*;

            #[derive(Serialize, Deserialize)]
            struct Keys {
                $key: Stored<$type>,
                #[serde(default, skip_serializing_if = "is_default")]
                $later: LaterGoals,
            }

            /// Writes both keys.
            pub fn serialize<S: Serializer>(value: &$type, to: S) -> Result<S::Ok, S::Error> {
                let mut value = value.to_owned();
                let $later = value.take_later_goals();
                Keys { $key: Stored(value), $later }.serialize(to)
            }

            /// Reads both keys.
            pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<$type, D::Error> {
                let Keys { $key: Stored(mut value), $later } = Keys::deserialize(from)?;
                value.put_later_goals($later);
                Ok(value)
            }
        }
    )*};
}

with_later_goals! {
    spec and later_goals: VmSpec,
    vm and later_vm_goals: VmSpec,
    goals and later_goals: Parameters,
    policy and later_goals: Policy,
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, from_value, to_value};

    use super::*;
    use crate::agent::Attempt;
    use crate::{Migration, MigrationId, Stats, Vm};

    /// Whether the first release, which refuses unknown keys under these, could read a record.
    fn suits_the_first_release(record: &Value) -> bool {
        let text = ["goals", "vm", "spec"].map(|key| record[key].to_string()).concat();
        !["max_brownout_ms", "max_throttle_percent", "later"].iter().any(|it| text.contains(it))
    }

    #[test]
    fn a_vm_that_39a7c91_stored_with_its_default_timeout_gets_todays_and_a_chosen_one_is_kept() {
        let timeout_of = |record: Value| {
            from_value::<Stored<Vm>>(record).unwrap().0.spec.parameters.postcopy_timeout_ms
        };
        let of_39a7c91 = |grace_ms: Option<u64>| {
            let goals = serde_json::json!({
                "postcopy": "auto", "max_pause_ms": 50, "grace_ms": grace_ms, "streams": 16,
            });
            serde_json::json!({
                "spec": { "name": "web", "memory_mib": 128, "vmm": "qemu", "goals": goals },
                "host": "a", "epoch": 1, "state": "running", "reason": null,
            })
        };
        let loaded = [Some(30_000), Some(9000), None].map(|it| timeout_of(of_39a7c91(it)));
        assert_eq!(loaded, [Some(600_000), Some(9000), None]);

        let Stored::<Vm>(mut vm) = from_value(of_39a7c91(None)).unwrap();
        vm.spec.parameters.postcopy_timeout_ms = Some(30_000);
        assert_eq!(timeout_of(to_value(Stored(vm)).unwrap()), Some(30_000));
    }

    #[test]
    fn later_goals_are_kept_where_the_first_release_does_not_look() {
        let parameters =
            Parameters { max_brownout_ms: 7, max_throttle_percent: 0, ..Default::default() };
        let own = Parameters { max_brownout_ms: 8, ..parameters };
        let vm = VmSpec { parameters: own, ..VmSpec::new("vm", 1, "vmm") };
        let (ticket, source, destination) = Default::default();
        let attempt = Attempt {
            id: MigrationId(1),
            ticket,
            vm,
            epoch: 1,
            source,
            destination,
            parameters,
            timed_by_controller: false,
        };
        let migration = attempt.unstarted(Stats::default());

        let record = to_value(Stored(attempt.clone())).unwrap();
        assert!(suits_the_first_release(&record), "{record}");
        assert_eq!(from_value::<Stored<Attempt>>(record).unwrap().0, attempt);
        let mut record = to_value(Stored(migration.clone())).unwrap();
        assert!(suits_the_first_release(&record), "{record}");
        assert_eq!(from_value::<Stored<Migration>>(record.clone()).unwrap().0, migration);

        // As the releases in between wrote it.
        record.as_object_mut().unwrap().remove("later_goals").unwrap();
        record["goals"] = to_value(Stored(parameters)).unwrap();
        assert_eq!(from_value::<Stored<Migration>>(record).unwrap().0, migration);
    }
}
