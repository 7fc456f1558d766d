//! Asks a held domain's destination before its source resumes it.

use decant_api::agent::Arrival;
use decant_api::{MigrationId, Vm};

use crate::state::{Error, Fleet};

impl Fleet {
    /// The host that must be asked before a `held` domain is resumed, and about which move. Only its disk may
    /// know that the guest has run there. An operator has vouched for a host that is removed.
    pub fn witness_of(&self, held: &Vm) -> Option<(String, MigrationId)> {
        let attempt = &self.handover_of(held).filter(|_| held.spec.domain().is_some())?.attempt;
        let destination = &attempt.destination;
        self.hosts.contains_key(destination).then(|| (destination.clone(), attempt.id))
    }

    /// Fails unless that host's `word` lets the copy of `vm` be resumed. `None` if it does not answer.
    pub fn check_word(vm: &str, host: String, word: Option<Arrival>) -> Result<(), Error> {
        match word {
            None | Some(Arrival::Pending) => {
                Err(Error::Silent { hosts: vec![host], vm: vm.into() })
            }
            Some(Arrival::Completed | Arrival::Lost) => Err(Error::Stale { vm: vm.into(), host }),
            Some(_) => Ok(()),
        }
    }
}
