//! Operators' rules for where VMs may go: hosts' labels and pools, and each VM's own rules.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Parameters, Postcopy};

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
    /// Changes some of the VM's migration parameters.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub change_parameters: Option<ParameterChanges>,
    /// Unsets the VM's migration parameters.
    pub unset_parameters: bool,
}

/// New values for some migration parameters. What is left out is kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
#[expect(missing_docs, reason = "they are those of `Parameters`")]
pub struct ParameterChanges {
    pub postcopy: Option<Postcopy>,
    pub max_downtime_ms: Option<u64>,
    pub max_throttle_percent: Option<u8>,
    pub max_brownout_ms: Option<u64>,
    pub postcopy_timeout_ms: Option<u64>,
    /// Removes the postcopy timeout.
    pub waits_forever: bool,
    pub streams: Option<u8>,
    pub bandwidth: Option<u64>,
}

impl ParameterChanges {
    /// The parameters that result.
    pub fn over(&self, old: Parameters) -> Parameters {
        let timeout = self.postcopy_timeout_ms.or(old.postcopy_timeout_ms);
        Parameters {
            postcopy: self.postcopy.unwrap_or(old.postcopy),
            max_downtime_ms: self.max_downtime_ms.unwrap_or(old.max_downtime_ms),
            max_throttle_percent: self.max_throttle_percent.unwrap_or(old.max_throttle_percent),
            max_brownout_ms: self.max_brownout_ms.unwrap_or(old.max_brownout_ms),
            postcopy_timeout_ms: timeout.filter(|_| !self.waits_forever),
            streams: self.streams.unwrap_or(old.streams),
            bandwidth: self.bandwidth.or(old.bandwidth),
        }
    }
}
