//! Keeps each silent host's [last word](super::last_words) in the store, and takes it up from there.

use decant_api::Vm;

use super::last_words::{LastWord, Silence};
use crate::state::vms::registry::as_entry;
use crate::state::{Change, Fleet};

/// For so long, a VM on a silent host keeps the state that it was last reported in.
pub(in crate::state) const LAST_WORD_MS: u64 = 5 * 60_000;
/// A longer last word is not stored, so the next leader counts its host as never heard.
const MAX_LAST_WORD_BYTES: usize = 128 << 10;

impl Fleet {
    /// Call this when a host fails to answer.
    pub(in crate::state) fn begin_silence(&mut self, name: &str) {
        let since_ms = self.steady_ms();
        let host = self.host_mut(name);
        if host.silence.is_none() {
            host.silence = Some(Silence { since_ms, is_long: false, last_word: None });
            host.unconfirmed = host.expected.iter().map(|spec| spec.name.clone()).collect();
            let last_word = self.store_silence(name);
            self.charge(name, 2, &[&last_word]);
        }
    }

    /// Call this before a host's whole report is taken in.
    pub(in crate::state) fn end_silence(&mut self, name: &str) {
        let host = self.host_mut(name);
        host.unconfirmed.clear();
        if host.silence.take().is_some() {
            self.changes.record(Change::Silence(name.into(), None));
        }
    }

    pub(in crate::state) fn time_silences(&mut self, now_ms: u64) {
        for (name, host) in &mut self.hosts {
            let Some(silence) = host.silence.as_mut().filter(|it| !it.is_long) else { continue };
            silence.is_long = now_ms.saturating_sub(silence.since_ms) >= LAST_WORD_MS;
            // An earlier leader's clock may have been ahead.
            if silence.is_long || silence.since_ms > now_ms.max(self.noted_ms) {
                silence.since_ms = silence.since_ms.min(now_ms);
                self.changes.record(Change::Silence(name.clone(), Some(silence.clone().into())));
            }
        }
    }

    /// Stores a host's last word if it is silent, and returns that as JSON. Call this again once the
    /// registry's entries of its VMs have changed.
    pub(in crate::state) fn store_silence(&mut self, name: &str) -> String {
        let Some(host) = self.hosts.get(name).filter(|it| it.silence.is_some()) else {
            return String::new();
        };
        let last_word = host.last_boot_id().map(|boot_id| {
            let is_registered = |copy: &Vm| self.entry_on(name, &copy.spec.name) == Some(copy);
            let (registered, others): (Vec<_>, _) =
                host.copies().iter().map(as_entry).partition(is_registered);
            LastWord {
                boot_id: boot_id.into(),
                registered: registered.into_iter().map(|copy| copy.spec.name).collect(),
                others,
                unconfirmed: host.unconfirmed.clone(),
            }
        });
        let json = serde_json::to_string(&last_word).expect("intent can be written as JSON");
        let json = Some(json).filter(|json| json.len() <= MAX_LAST_WORD_BYTES);
        let silence = self.host_mut(name).silence.as_mut().expect("the host is silent");
        silence.last_word = last_word.filter(|_| json.is_some());
        let change = Change::Silence(name.into(), Some(silence.clone().into()));
        self.changes.record(change);
        json.unwrap_or_default()
    }

    /// Takes up a silence from the store.
    pub(in crate::state) fn inherit_silence(&mut self, name: &str, silence: Silence) {
        let Some(host) = self.hosts.get_mut(name) else { return };
        let last_word = host.silence.insert(silence).last_word.clone();
        if let Some(LastWord { registered, mut others, unconfirmed, .. }) = last_word {
            host.unconfirmed = unconfirmed;
            others.extend(registered.iter().filter_map(|vm| self.entry_on(name, vm)).cloned());
            self.replace_copies(name, others);
        }
    }

    /// Forgets the last word of a host that has not reported in this term, since the store is old.
    pub(in crate::state) fn forget_last_word(&mut self, name: &str) {
        let host = self.host_mut(name);
        let silence = host.silence.as_mut().filter(|_| host.report.is_none());
        if silence.and_then(|it| it.last_word.take()).is_some() {
            host.unconfirmed.clear();
            self.replace_copies(name, Vec::new());
            self.store_silence(name);
        }
    }

    fn replace_copies(&mut self, name: &str, copies: Vec<Vm>) {
        let host = self.host_mut(name);
        let vms =
            Vec::from_iter(host.copies().iter().chain(&copies).map(|it| it.spec.name.clone()));
        host.set_copies(copies);
        vms.iter().for_each(|vm| self.reindex_copy(vm, name));
        self.refresh_occupants(name, &Vec::from_iter(vms.iter().map(String::as_str)));
    }
}
