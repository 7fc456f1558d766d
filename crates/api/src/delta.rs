//! The difference between two reports. Most of a report is the same as in the last, and a
//! controller hears hundreds.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::MigrationId;
use crate::agent::Report;

/// What has changed since a host's last report.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Delta {
    /// The new report, with only those VMs and migrations that are new or differ.
    pub report: Report,
    /// The VMs that the report no longer lists.
    pub vms_gone: Vec<String>,
    /// The migrations that the report no longer lists.
    pub migrations_gone: Vec<MigrationId>,
}

impl Delta {
    /// The delta that turns `old` into `new`.
    pub fn between(old: &Report, new: &Report) -> Self {
        let (vms, vms_gone) = compare(&old.vms, &new.vms, |vm| &vm.spec.name);
        let (migrations, migrations_gone) = compare(&old.migrations, &new.migrations, |it| &it.id);
        let report = Report {
            host: new.host.clone(),
            boot_id: new.boot_id.clone(),
            features: new.features.clone(),
            vmms: new.vmms.clone(),
            vms,
            migrations,
            memory_stats: new.memory_stats.clone(),
            ..*new
        };
        Self { report, vms_gone, migrations_gone }
    }
}

/// The items that are new or differ, and the keys of those that are gone.
fn compare<T, K>(old: &[T], new: &[T], key: fn(&T) -> &K) -> (Vec<T>, Vec<K>)
where
    T: Clone + PartialEq,
    K: Clone + PartialEq,
{
    let changed = new.iter().filter(|item| !old.contains(item));
    let gone = old.iter().map(key).filter(|&known| !new.iter().any(|item| key(item) == known));
    (changed.cloned().collect(), gone.cloned().collect())
}
