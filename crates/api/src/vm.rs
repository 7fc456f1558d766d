//! Virtual machines.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Parameters;

/// All that a host needs to launch a VM. It travels with the VM.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VmSpec {
    /// Unique in the fleet: letters, digits, `-` and `_`.
    pub name: String,
    /// The size of the VM's RAM.
    pub memory_mib: u64,
    /// One of the VMMs that hosts name in their configuration.
    pub vmm: String,
    /// VMs of one anti-affinity group are never placed on the same host.
    // Keeps one host's loss from taking two replicas; the gain was not measured. Off because only
    // the owner knows which VMs those are, and a group narrows where a drain may put them. Set it
    // on the replicas of one service. No journal entry discusses it.
    #[serde(default)]
    pub anti_affinity_group: Option<String>,
    /// Settings for that VMM.
    #[serde(default)]
    pub settings: serde_json::Value,
    /// The VM's migration parameters, unless a request gives others.
    #[serde(default)]
    pub parameters: Parameters,
}

impl VmSpec {
    /// A VM with no anti-affinity group or settings, and the default parameters.
    pub fn new(name: &str, memory_mib: u64, vmm: &str) -> Self {
        let (group, settings, parameters) = (None, serde_json::Value::Null, Parameters::default());
        Self {
            name: name.into(),
            memory_mib,
            vmm: vmm.into(),
            anti_affinity_group: group,
            settings,
            parameters,
        }
    }
}

/// One host's copy of a VM.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Vm {
    /// What the copy was launched from.
    pub spec: VmSpec,
    /// Where this copy is.
    pub host: String,
    /// Raised by every attempt to move the VM. Of two copies, the higher is the newer. It
    /// starts at the time of boot in milliseconds, and so above any earlier VM of the same name.
    pub epoch: u64,
    /// What this copy is doing.
    pub state: VmState,
    /// Why the copy is `paused`, `held`, `failed` or `unknown`. In another state, what else is
    /// amiss.
    pub reason: Option<String>,
}

/// What a copy of a VM is doing. Every state but `failed` takes up its host's capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum VmState {
    /// The VMM is being launched, to boot the VM.
    Starting,
    /// The VM runs here, depends on no other host, and may be moved.
    Running,
    /// The VMM has stopped the guest, after a disk error or because the guest halted. The VM is not
    /// moved until it runs again.
    Paused,
    /// The VM is being moved away: it runs here, or is paused and serves pages to the destination.
    Leaving,
    /// The VM is being moved here, and has not run here yet.
    Incoming,
    /// The VM runs here, but is still fetching pages or restoring its huge pages, so it may not
    /// move yet.
    Postcopy,
    /// The migration failed after the commit, so the VM may have run elsewhere. This copy stays
    /// paused until it is resolved.
    Held,
    /// This copy died. From the controller, it means that the VM is dead. The entry stays until the
    /// VM is destroyed.
    Failed,
    /// Only from the controller: it cannot tell whether the VM lives. `reason` names every host that
    /// may have it, and `host` is the first of those.
    Unknown,
}

impl VmState {
    /// Every state.
    pub const ALL: [Self; 9] = {
        use VmState::*;
        [Starting, Running, Paused, Leaving, Incoming, Postcopy, Held, Failed, Unknown]
    };
}

/// Part of what a VM wrote to its serial console. Only the latest output is kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Console {
    /// The output.
    pub text: String,
    /// The offset to ask for next. It counts bytes since boot, so it holds on any host.
    pub next: u64,
}

impl Console {
    /// The `bytes` at `offset`. A character that is not whole yet is left for next time.
    pub fn new(offset: u64, bytes: &[u8]) -> Self {
        let unfinished = bytes.utf8_chunks().last().map_or(0, |chunk| chunk.invalid().len());
        let bytes = &bytes[..bytes.len() - unfinished];
        Self { text: String::from_utf8_lossy(bytes).into(), next: offset + bytes.len() as u64 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A source compares the attempt's spec with its own.
    #[test]
    fn m21_a_fraction_in_the_settings_is_the_same_after_a_hop() {
        let settings = Vec::from_iter((1..1000).map(|it| f64::from(it).sqrt() / 7.0)).into();
        let spec = VmSpec { settings, ..VmSpec::new("vm", 4, "process") };
        let json = serde_json::to_string(&spec).unwrap();
        assert!(serde_json::from_str::<VmSpec>(&json).unwrap() == spec);
    }
}
