//! A host's certificate is revoked while it moves a VM.

use decant_api::{Phase, Postcopy};
use decant_engine::Settings;
use decant_trust::{Authority, Identity, Principal};
use tempfile::{TempDir, tempdir};

use crate::pair::{Moves, Pair, loopback, until};

/// The identities of hosts `a` and `b`.
pub struct Hosts(TempDir, [Identity; 2]);

impl Hosts {
    pub fn new() -> Self {
        let dir = tempdir().unwrap();
        let identities = ["a", "b"].map(|name| {
            let (authority, home) =
                (Authority::open_or_create(&dir).unwrap(), dir.path().join(name));
            authority.issue(&Principal::Host(name.into()), &home).unwrap();
            Identity::load(home).unwrap()
        });
        Self(dir, identities)
    }

    pub fn pair(&self, postcopy: Postcopy, bandwidth: Option<u64>) -> Pair {
        let [a, b] = &self.1;
        let source = |it: &mut Settings| (it.identity, it.bandwidth) = (Some(a.clone()), bandwidth);
        Pair::with_settings(postcopy, source, |it| it.identity = Some(b.clone()))
    }

    /// Only the other host is told: a thief would not listen.
    pub fn revoke(&self, name: &str) {
        let authority = Authority::open_or_create(&self.0).unwrap();
        let crl = authority.revoke(&[Principal::Host(name.into())], &[]).unwrap();
        self.1[usize::from(name == "a")].accept_crl(crl).unwrap();
    }
}

pub fn start(pair: &Pair) -> Moves {
    Moves { into: pair.receive(), out: pair.send(loopback(pair.destination.port())) }
}

fn revoking_in_precopy_ends_the_migration(name: &str) {
    let hosts = Hosts::new();
    // The copy would take half a minute.
    let mut pair = hosts.pair(Postcopy::Never, Some(400_000));
    pair.attempt.parameters.postcopy_timeout_ms = Some(0);
    let moves = start(&pair);
    until("it is copying", || moves.out.migration().phase == Phase::Active);
    hosts.revoke(name);
    let failure = pair.stayed(&moves);
    assert!(failure.message.contains("certificate was revoked"), "{failure:?}");
}

#[test]
fn a_revoked_source_is_cut_off_in_precopy_and_its_vm_stays() {
    revoking_in_precopy_ends_the_migration("a");
}

#[test]
fn a_revoked_destination_is_cut_off_in_precopy_and_the_vm_stays() {
    revoking_in_precopy_ends_the_migration("b");
}

#[test]
fn a_committed_migration_finishes_though_both_hosts_are_revoked() {
    let hosts = Hosts::new();
    let pair = hosts.pair(Postcopy::Force, None);
    *pair.new.on_resume.lock() = Some(Box::new(move |_| {
        ["a", "b"].into_iter().for_each(|name| hosts.revoke(name));
        Ok(())
    }));
    pair.moved(&start(&pair));
    assert!(pair.new.on_resume.lock().is_none());
    pair.assert_differs_in(&[]);
}
