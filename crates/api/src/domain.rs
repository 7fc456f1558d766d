//! libvirt's domains, which are VMs like any other but for how they are found and moved.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::memory::MemoryLayout;
use crate::{Vm, VmSpec, VmState};

/// The [`VmSpec::vmm`] of every domain.
pub const LIBVIRT: &str = "libvirt";

/// The key in the [`VmSpec::settings`] of a domain that would move paused.
const PAUSED: &str = "paused";

/// The key in the [`VmSpec::settings`] of a domain whose RAM comes from the pool of huge pages.
const HUGE_PAGES: &str = "huge_pages";

/// The key in the [`VmSpec::settings`] of a domain whose RAM is not all ordinary, for its [`MemoryLayout`].
const MEMORY: &str = "memory";

/// The key in the [`VmSpec::settings`] of a domain that cannot move, for its [`Veto`].
const VETO: &str = "veto";

/// Follows a cloud's name in [`DomainSettings::why`]. Release 0.3.0 has only that for a [`Veto`].
const RUNS_IT: &str = " runs it and would lose track of it";

/// Ends a [`DomainSettings::why`] that may pass by itself, likewise.
const MAY_PASS: &str = "; that may pass";

/// How long libvirt may take to start an arriving QEMU, which may first allocate all its RAM.
pub fn prepare_timeout(memory_mib: u64) -> Duration {
    Duration::from_secs(90 + (memory_mib >> 10))
}

/// What carries a VM's memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum MigrationEngine {
    /// decant's own.
    #[default]
    Decant,
    /// libvirt's own migration, which is QEMU's.
    Libvirt,
}

/// The [`VmSpec::settings`] of a domain, as its agent found them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DomainSettings {
    /// libvirt's UUID for it.
    pub uuid: String,
    /// What would move it. With `None` it cannot be moved.
    pub engine: Option<MigrationEngine>,
    /// Why that is not decant's engine.
    pub why: Option<String>,
}

/// What kind of thing keeps a domain from moving. Programs decide on this, and people read its `why`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Veto {
    /// This cloud runs it, and alone may order its moves.
    Cloud(String),
    /// It may pass by itself, as a backup does.
    ForNow,
    /// Someone must mend it.
    Lasting,
}

impl Veto {
    /// What release 0.3.0 means by those words.
    fn of_release_0_3(why: &str) -> Self {
        match why.split_once(RUNS_IT) {
            Some((cloud, _)) => Self::Cloud(cloud.into()),
            None if why.ends_with(MAY_PASS) => Self::ForNow,
            None => Self::Lasting,
        }
    }
}

impl DomainSettings {
    /// The [`Self::why`] of a cloud's domain.
    pub fn why_of_cloud(cloud: &str) -> String {
        format!("{cloud}{RUNS_IT}; have {cloud} move it")
    }

    /// The [`Self::why`] of a domain that cannot move only for now.
    pub fn why_for_now(cause: &str) -> String {
        // Short enough that no limit on a reason cuts the end off.
        format!("{cause:.900}{MAY_PASS}")
    }

    /// The domain as a VM.
    pub fn into_spec(self, name: &str, memory_mib: u64) -> VmSpec {
        let settings = serde_json::to_value(self).expect("they are plain data");
        VmSpec { settings, ..VmSpec::new(name, memory_mib, LIBVIRT) }
    }
}

impl Vm {
    /// Whether the copy is in a state from which a move can start.
    pub fn can_leave(&self) -> bool {
        self.state == VmState::Running || self.state == VmState::Paused && self.spec.is_paused()
    }

    /// The [`reason`](Self::reason) of a domain whose disk has failed.
    pub const DISK_FAILED: &str =
        "a disk request has failed; mend its storage, then say `virsh resume`";
    /// The same, for one that its QEMU has stopped by itself, as at an error of KVM or a guest's panic.
    pub const HALTED: &str =
        "it has crashed, or QEMU has stopped it; see `virsh domstate --reason`";

    /// Whether the guest has stopped for a fault. A domain also stops for much that its owner does.
    pub fn has_faulted(&self) -> bool {
        let is_fault = |reason| [Self::DISK_FAILED, Self::HALTED].contains(&reason);
        self.state == VmState::Paused
            && (self.spec.vmm != LIBVIRT || self.reason.as_deref().is_some_and(is_fault))
    }
}

impl VmSpec {
    /// Whether it is a domain that someone has paused. It moves like any other, and stays paused.
    pub fn is_paused(&self) -> bool {
        self.vmm == LIBVIRT && self.settings[PAUSED] == true
    }

    /// The same domain, marked as paused if it is.
    pub fn with_pause(mut self, is_paused: bool) -> Self {
        if is_paused {
            self.settings[PAUSED] = true.into();
        }
        self
    }

    /// Whether it is a domain whose RAM all comes from its host's pool of huge pages.
    pub fn has_huge_pages(&self) -> bool {
        self.vmm == LIBVIRT && self.settings[HUGE_PAGES] == true
    }

    /// The same domain, marked as having huge pages if it has.
    pub fn with_huge_pages(mut self, has_them: bool) -> Self {
        if has_them {
            self.settings[HUGE_PAGES] = true.into();
        }
        self
    }

    /// How its RAM differs from ordinary memory. An agent of 0.3.0 tells only [`Self::has_huge_pages`].
    pub fn memory_layout(&self) -> MemoryLayout {
        let layout = self.settings.get(MEMORY).filter(|_| self.vmm == LIBVIRT);
        layout.and_then(|layout| MemoryLayout::deserialize(layout).ok()).unwrap_or_default()
    }

    /// The same domain with this layout, marked as having huge pages if it has no others.
    pub fn with_memory_layout(mut self, layout: &MemoryLayout) -> Self {
        if let Some(settings) = self.settings.as_object_mut().filter(|_| self.vmm == LIBVIRT) {
            match *layout == MemoryLayout::default() {
                true => settings.remove(MEMORY),
                false => settings
                    .insert(MEMORY.into(), serde_json::to_value(layout).expect("it is plain data")),
            };
        }
        let is_all_huge = layout.is_all_huge(self.memory_mib);
        self.with_huge_pages(is_all_huge)
    }

    /// What it takes of its host's capacity: its RAM, but for what is unplugged.
    pub fn booked_mib(&self) -> u64 {
        let layout = self.settings.get(MEMORY).filter(|_| self.vmm == LIBVIRT);
        let unplugged_mib = layout.and_then(|layout| layout["unplugged_mib"].as_u64());
        self.memory_mib.saturating_sub(unplugged_mib.unwrap_or(0))
    }

    /// Its settings, if it is a domain.
    pub fn domain(&self) -> Option<DomainSettings> {
        (self.vmm == LIBVIRT).then(|| DomainSettings::deserialize(&self.settings).ok())?
    }

    /// Its UUID, if it is a domain.
    pub fn uuid(&self) -> Option<&str> {
        self.settings.get("uuid").filter(|_| self.vmm == LIBVIRT)?.as_str()
    }

    /// What keeps it from moving, if anything does.
    pub fn veto(&self) -> Option<Veto> {
        let why = self.settings["why"].as_str().filter(|_| self.engine().is_none())?;
        Some(match self.settings.get(VETO) {
            Some(veto) => Veto::deserialize(veto).unwrap_or(Veto::Lasting),
            None => Veto::of_release_0_3(why),
        })
    }

    /// The same domain, marked with its veto if it has one.
    pub fn with_veto(mut self, veto: Option<&Veto>) -> Self {
        if let Some(veto) = veto {
            self.settings[VETO] = serde_json::to_value(veto).expect("it is plain data");
        }
        self
    }

    /// Whether what keeps it from moving may pass by itself.
    pub fn may_move_soon(&self) -> bool {
        self.veto() == Some(Veto::ForNow)
    }

    /// What would move it, if anything can.
    pub fn engine(&self) -> Option<MigrationEngine> {
        self.domain().map_or(Some(MigrationEngine::Decant), |domain| domain.engine)
    }

    /// The same domain, to go by libvirt's own migration for this reason. `None` unless it is a domain
    /// that decant's engine would move.
    pub fn by_libvirt(&self, why: String) -> Option<Self> {
        let domain = self.domain().filter(|it| it.engine == Some(MigrationEngine::Decant))?;
        let domain =
            DomainSettings { engine: Some(MigrationEngine::Libvirt), why: Some(why), ..domain };
        let settings = domain.into_spec(&self.name, 0).settings;
        let spec = Self { settings, ..self.clone() }.with_pause(self.is_paused());
        Some(spec.with_memory_layout(&self.memory_layout()).with_huge_pages(self.has_huge_pages()))
    }

    /// Why decant's engine would not move it, fit for a terminal.
    pub fn why_not_decant(&self) -> Option<String> {
        Some(self.domain()?.why?.chars().filter(|it| !it.is_control()).take(1000).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reasons_words_count_only_if_its_agent_names_no_veto() {
        let cloud = (DomainSettings::why_of_cloud("oVirt"), Veto::Cloud("oVirt".into()));
        for (why, meant) in [cloud, (DomainSettings::why_for_now("a backup"), Veto::ForNow)] {
            let settings = DomainSettings { uuid: "1".into(), engine: None, why: Some(why) };
            let spec = settings.into_spec("vm", 1);
            assert_eq!(spec.veto().as_ref(), Some(&meant));
            assert_eq!(spec.clone().with_veto(Some(&meant)).veto(), Some(meant));
            assert_eq!(spec.with_veto(Some(&Veto::Lasting)).veto(), Some(Veto::Lasting));
        }
    }
}
