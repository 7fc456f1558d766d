//! Operators' rules for where VMs may go: hosts' labels and pools, and each VM's own rules.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Parameters;

/// Keys with their values, as on a Kubernetes node.
pub type Labels = BTreeMap<String, String>;

/// The label whose value is a host's pool. The controller moves a VM only within its host's pool,
/// and the hosts without this label are a pool too.
pub const POOL_LABEL: &str = "pool";

/// Changes a host's labels.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LabelHost {
    /// The labels to set. `null` removes one, and those left out are kept.
    pub labels: BTreeMap<String, Option<String>>,
}

/// What an operator has said of one VM. It holds on every host, until it is unset or the VM is
/// destroyed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VmRules {
    /// The VM's name when its rules were last set.
    pub vm: String,
    /// A domain's UUID, which its rules go by.
    pub uuid: Option<String>,
    /// Whether the VM must stay on its host.
    pub pinned: bool,
    /// Replaces the group that the VM was booted with.
    pub anti_affinity_group: Option<String>,
    /// The labels that a host must have for the VM to be moved there.
    #[schema(value_type = BTreeMap<String, String>)]
    pub host_selector: Labels,
    /// Replaces the migration parameters that the VM was booted with, or a domain's defaults.
    pub parameters: Option<Parameters>,
}

impl VmRules {
    /// Whether nothing is set.
    pub fn is_empty(&self) -> bool {
        *self == Self { vm: self.vm.clone(), uuid: self.uuid.clone(), ..Self::default() }
    }
}

/// Changes a VM's rules. What is left out is kept.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SetVmRules {
    /// Pins or unpins the VM.
    pub pinned: Option<bool>,
    /// The VM's anti-affinity group. An empty name unsets it.
    pub anti_affinity_group: Option<String>,
    /// Replaces the VM's whole selector. An empty one unsets it.
    #[schema(value_type = Option<BTreeMap<String, String>>)]
    pub host_selector: Option<Labels>,
    /// Replaces all the VM's migration parameters.
    pub parameters: Option<Parameters>,
    /// Unsets the VM's migration parameters.
    pub unset_parameters: bool,
}
