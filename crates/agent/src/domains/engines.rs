//! What a controller must know of a host to choose between the engine and libvirt's own migration.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use decant_api::agent::EngineRefusal;
use decant_domain::Libvirt;

/// Only another try can show that the host has been mended.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(300);

/// It is kept from the last survey, so that a report waits for no disk.
#[derive(Default)]
pub struct Engines {
    /// Why the engine can bring no domain here.
    refusal: Option<String>,
    /// The domains that it could not bring lately, by name.
    refused: BTreeMap<String, (Instant, String)>,
}

impl Engines {
    /// Looks at the host anew, without the lock. `confinement` is what libvirtd has said.
    pub fn refresh(
        this: &parking_lot::Mutex<Self>,
        libvirt: &Libvirt,
        confinement: Option<String>,
    ) {
        let refusal = libvirt.check_destination().err().or(confinement);
        let mut this = this.lock();
        this.refusal = refusal;
        this.refused.retain(|_, (at, _)| at.elapsed() < REFUSAL_LIFETIME);
    }

    pub fn note_refusal(&mut self, vm: &str, why: &impl ToString) {
        let why = format!("{}; a restart of its agent has that tried again", why.to_string());
        self.refused.insert(vm.into(), (Instant::now(), why));
    }

    pub fn refusals(&self) -> Vec<EngineRefusal> {
        let of_all = self.refusal.iter().map(|why| (None, why));
        let of_one = self.refused.iter().map(|(vm, (_, why))| (Some(vm.clone()), why));
        of_all.chain(of_one).map(|(vm, why)| EngineRefusal { vm, why: why.clone() }).collect()
    }
}
