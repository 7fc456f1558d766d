//! Peers that are not who they should be, at either end, with TLS.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use decant_api::agent::Attempt;
use decant_api::{MigrationId, Phase, Postcopy};
use decant_engine::LocalState;
use decant_protocol::frame::{Kind, Label};
use decant_protocol::handover::source::Step;
use decant_protocol::handshake::{Lane, Refusal, Reply};
use decant_protocol::message::{ToDestination, ToSource};
use decant_protocol::{Page, Round};
use decant_trust::{Authority, Identity, Principal};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use rustls::{ClientConfig, RootCertStore};
use tempfile::{TempDir, tempdir};

use crate::guest::Puppet;
use crate::pair::{Flag, Moves, Pair, loopback, until};
use crate::peer::{BULK, Peer, Tls, hello, label, poison};

const PAGE: Page = 700;

/// The fleet's certificate authority.
struct Fleet(TempDir);

impl Fleet {
    fn new() -> Self {
        let fleet = Self(tempdir().unwrap());
        Authority::open_or_create(&fleet.0).unwrap();
        fleet
    }

    fn host(&self, name: &str) -> Identity {
        self.issue(&self.0, Principal::Host(name.into()))
    }

    /// A certificate for the right name from another authority. Its holder trusts ours.
    fn forged(&self, name: &str) -> Identity {
        self.issue(&tempdir().unwrap(), Principal::Host(name.into()))
    }

    fn issue(&self, authority: &TempDir, principal: Principal) -> Identity {
        let dir = tempdir().unwrap();
        Authority::open_or_create(authority).unwrap().issue(&principal, &dir).unwrap();
        std::fs::copy(self.0.path().join("ca.pem"), dir.path().join("ca.pem")).unwrap();
        Identity::load(&dir).unwrap()
    }

    /// TLS without a certificate.
    fn nobody(&self) -> Arc<ClientConfig> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(self.0.path().join("ca.pem")).unwrap()).unwrap();
        ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth()
            .into()
    }

    fn pair(&self, destination: Option<Identity>) -> Pair {
        Pair::with_settings(
            Postcopy::Force,
            |settings| settings.identity = Some(self.host("a")),
            |settings| settings.identity = destination.clone(),
        )
    }
}

/// Runs `meddle` at the worst moment: the guest is paused, and [`PAGE`] is missing.
fn during_handover(pair: &Pair, meddle: impl FnOnce()) -> Moves {
    let (loading, done) = (Flag::default(), Flag::default());
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        guest.write(PAGE, 1);
        Ok(())
    }));
    *pair.new.on_load.lock() = Some(Box::new({
        let (loading, done) = (loading.clone(), done.clone());
        move |_| {
            loading.raise();
            done.wait("the meddling is over");
            Ok(())
        }
    }));
    let moves = Moves { into: pair.receive(), out: pair.send(loopback(pair.destination.port())) };
    loading.wait("the handover begins");
    meddle();
    done.raise();
    moves
}

/// A caller, with what it claims.
#[derive(Clone)]
struct Caller {
    port: u16,
    tls: Option<Tls>,
    claim: Attempt,
    /// The attempt that its frames name after the greeting.
    target: Label,
}

impl Caller {
    /// The true source, from which each impostor differs in one thing.
    fn source(fleet: &Fleet, pair: &Pair) -> Self {
        let (port, tls) = (pair.destination.port(), Some((fleet.host("a").client_config(), "b")));
        Self { port, tls, claim: pair.attempt.clone(), target: label(&pair.attempt) }
    }

    /// Does its worst on `lane` without waiting to be let in, and gives the answer to its greeting.
    /// Whatever that is, no page may follow.
    fn attack(&self, lane: Lane) -> Option<Reply> {
        let mut peer = Peer::connect(self.port, self.tls.clone(), label(&self.claim));
        peer.greet(&hello(&self.claim, lane));
        peer.label = self.target;
        match lane {
            Lane::Control => peer.tell(&ToDestination::Step(Step::Stayed, None)),
            _ => peer.send(Kind::Pages, Round::FINAL, &poison(PAGE)),
        }
        peer.tell(&ToSource::Fetch(PAGE));
        let reply = peer.reply();
        assert!(!peer.hear_out().contains(&Kind::Pages));
        reply
    }

    /// Hanging up with its frames unread may cost it the refusal.
    #[track_caller]
    fn assert_refused(&self, who: &str) {
        for lane in [Lane::Control, Lane::Urgent, BULK] {
            let reply = self.attack(lane);
            assert!(matches!(reply, None | Some(Err(Refusal::Unknown))), "{who}: {reply:?}");
        }
    }
}

fn assert_unharmed(pair: &Pair, moves: &Moves) {
    pair.moved(moves);
    assert_eq!(pair.new.read(PAGE), 1);
    pair.assert_differs_in(&[]);
}

/// So the other tests can fail.
#[test]
fn the_attack_works_with_the_sources_certificate_and_ticket() {
    let fleet = Fleet::new();
    let pair = fleet.pair(Some(fleet.host("b")));
    let source = Caller::source(&fleet, &pair);
    pair.stayed(&during_handover(&pair, || drop(source.attack(Lane::Control))));
}

#[test]
fn the_ticket_is_useless_without_the_sources_certificate() {
    let fleet = Fleet::new();
    let pair = fleet.pair(Some(fleet.host("b")));
    let of = |identity: Identity| Some(identity.client_config());
    let impostors = [
        ("plain TCP", None),
        ("no certificate", Some(fleet.nobody())),
        ("a foreign authority", of(fleet.forged("a"))),
        ("another host", of(fleet.host("c"))),
        ("the destination itself", of(fleet.host("b"))),
        ("an operator of that name", of(fleet.issue(&fleet.0, Principal::Operator("a".into())))),
        ("the controller", of(fleet.issue(&fleet.0, Principal::controller()))),
    ];
    let source = Caller::source(&fleet, &pair);
    let moves = during_handover(&pair, || {
        for (who, config) in impostors {
            Caller { tls: config.map(|it| (it, "b")), ..source.clone() }.assert_refused(who);
        }
    });
    assert_unharmed(&pair, &moves);
}

#[test]
fn nobody_can_ask_the_source_for_a_page() {
    let fleet = Fleet::new();
    let pair = fleet.pair(Some(fleet.host("b")));
    let at_source = Caller { port: pair.source.port(), ..Caller::source(&fleet, &pair) };
    let moves = during_handover(&pair, || {
        for host in ["a", "b"] {
            let tls = Some((fleet.host(host).client_config(), "a"));
            Caller { tls, ..at_source.clone() }.assert_refused(host);
        }
    });
    assert_unharmed(&pair, &moves);
}

#[test]
fn a_ticket_for_another_vm_or_an_earlier_attempt_changes_nothing() {
    let fleet = Fleet::new();
    let pair = fleet.pair(Some(fleet.host("b")));
    let expect = |id: u64, name: &str, epoch| {
        let (id, ticket) = (MigrationId(id), format!("{id:032x}"));
        let mut attempt = Attempt { id, ticket, epoch, ..pair.attempt.clone() };
        attempt.vm.name = name.into();
        let guest = Puppet::new(&pair.new.path.with_extension(id.to_string())).guest();
        (pair.destination.receive(attempt.clone(), guest).unwrap(), attempt)
    };
    let (_, other) = expect(2, "other", pair.attempt.epoch);
    let (ended, earlier) = expect(3, "vm", pair.attempt.epoch - 1);
    ended.cancel().unwrap();
    until("the earlier attempt has ended", || ended.local_state() == LocalState::Gone);

    let source = Caller::source(&fleet, &pair);
    let claiming = |claim| Caller { claim, ..source.clone() };
    let this = || pair.attempt.clone();
    let moves = during_handover(&pair, || {
        for ticket in [&other.ticket, &earlier.ticket, &this().ticket[..31], ""] {
            claiming(Attempt { ticket: ticket.into(), ..this() }).assert_refused(ticket);
        }
        claiming(Attempt { epoch: earlier.epoch, ..this() }).assert_refused("an earlier epoch");
        // Each of these may come in for its own attempt, and then speaks of this one.
        for claim in [&other, &earlier] {
            for lane in [Lane::Control, Lane::Urgent, BULK] {
                claiming(claim.clone()).attack(lane);
            }
        }
    });
    assert_unharmed(&pair, &moves);
    assert_eq!(ended.migration().phase, Phase::Cancelled);
}

/// The false destination is a real engine that has been given the ticket.
fn gets_no_page(identity: impl FnOnce(&Fleet) -> Option<Identity>, complaint: &str) {
    let fleet = Fleet::new();
    let mut pair = fleet.pair(identity(&fleet));
    pair.attempt.parameters.postcopy_timeout_ms = Some(0);
    let moves = Moves { into: pair.receive(), out: pair.send(loopback(pair.destination.port())) };
    let failure = pair.stayed(&moves);
    assert!(failure.message.contains(complaint), "{failure:?}");
    assert_eq!(moves.out.migration().stats.sent_bytes, 0);
    assert_eq!(pair.new.path.metadata().unwrap().blocks(), 0);
}

#[test]
fn a_destination_with_another_hosts_certificate_gets_no_page() {
    gets_no_page(|fleet| Some(fleet.host("c")), "certificate not valid for name");
}

#[test]
fn a_destination_of_a_foreign_authority_gets_no_page() {
    gets_no_page(|fleet| Some(fleet.forged("b")), "invalid peer certificate");
}

#[test]
fn a_destination_without_tls_gets_no_page() {
    gets_no_page(|_| None, "the connection to the other host failed");
}
