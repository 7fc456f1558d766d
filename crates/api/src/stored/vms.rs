//! The on-disk format of VMs and their rules.

use serde::{Deserialize, Serialize};

use super::spec;
use crate::rules::{Labels, VmRules};
use crate::{Parameters, Vm, VmSpec, VmState};

storable! {
    VmSpec => StoredVmSpec,
    Vm => StoredVm,
    VmState => StoredVmState,
    VmRules => StoredVmRules,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "VmSpec")]
struct StoredVmSpec {
    name: String,
    memory_mib: u64,
    vmm: String,
    #[serde(default, rename = "group")]
    anti_affinity_group: Option<String>,
    #[serde(default)]
    settings: serde_json::Value,
    #[serde(default, rename = "goals", with = "super")]
    parameters: Parameters,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Vm")]
struct StoredVm {
    #[serde(flatten, with = "spec")]
    spec: VmSpec,
    host: String,
    epoch: u64,
    #[serde(with = "super")]
    state: VmState,
    reason: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "VmState", rename_all = "kebab-case")]
enum StoredVmState {
    Starting,
    Running,
    Paused,
    Leaving,
    Incoming,
    #[serde(rename = "arriving")]
    Postcopy,
    Held,
    Failed,
    Unknown,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "VmRules")]
struct StoredVmRules {
    vm: String,
    uuid: Option<String>,
    pinned: bool,
    anti_affinity_group: Option<String>,
    host_selector: Labels,
    #[serde(with = "super")]
    parameters: Option<Parameters>,
}
