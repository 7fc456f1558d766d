//! Real handshakes, in memory.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, SystemTime};

use decant_trust::{Authority, CertError, Error, Identity, Principal};
use rustls::{ClientConnection, Connection, ServerConnection};
use tempfile::{TempDir, tempdir};

fn host(name: &str) -> Principal {
    Principal::Host(name.into())
}

/// Reopens the authority each time, as a second `decant certs` would.
fn identity(authority: &TempDir, principal: &Principal) -> Identity {
    let dir = tempdir().unwrap();
    Authority::open_or_create(authority).unwrap().issue(principal, &dir).unwrap();
    Identity::load(&dir).unwrap()
}

/// Whom the server takes the client for.
fn handshake(
    client: &Identity,
    expected: &Principal,
    server: &Identity,
) -> Result<Principal, rustls::Error> {
    let mut client = ClientConnection::new(client.client_config(), expected.server_name())?.into();
    let mut server = ServerConnection::new(server.server_config())?.into();
    for _ in 0..2 {
        deliver(&mut client, &mut server)?;
        deliver(&mut server, &mut client)?;
    }
    Ok(Principal::of(&server.peer_certificates().unwrap()[0]).unwrap())
}

fn deliver(from: &mut Connection, to: &mut Connection) -> Result<(), rustls::Error> {
    let mut wire = Vec::new();
    from.write_tls(&mut wire).unwrap();
    let mut unread = &wire[..];
    while !unread.is_empty() {
        to.read_tls(&mut unread).unwrap();
        to.process_new_packets()?;
    }
    Ok(())
}

#[test]
fn the_server_learns_role_and_name() {
    let ca = tempdir().unwrap();
    let server = identity(&ca, &host("b"));
    for client in [Principal::Operator("ann".into()), Principal::controller(), host("x.operator")] {
        assert_eq!(handshake(&identity(&ca, &client), &host("b"), &server), Ok(client));
    }
}

#[test]
fn a_server_of_another_name_role_or_authority_is_refused() {
    let (ca, foreign) = (tempdir().unwrap(), tempdir().unwrap());
    let client = identity(&ca, &host("a"));
    let operator = Principal::Operator("b".into());
    for server in
        [identity(&ca, &host("c")), identity(&ca, &operator), identity(&foreign, &host("b"))]
    {
        let outcome = handshake(&client, &host("b"), &server);
        assert!(matches!(outcome, Err(rustls::Error::InvalidCertificate(_))), "{outcome:?}");
    }
}

#[test]
fn a_client_of_another_authority_is_refused() {
    let (ca, foreign, dir) = (tempdir().unwrap(), tempdir().unwrap(), tempdir().unwrap());
    let server = identity(&ca, &host("b"));
    Authority::open_or_create(&foreign).unwrap().issue(&host("a"), &dir).unwrap();
    std::fs::copy(ca.path().join("ca.pem"), dir.path().join("ca.pem")).unwrap();
    let outcome = handshake(&Identity::load(&dir).unwrap(), &host("b"), &server);
    assert!(matches!(outcome, Err(rustls::Error::InvalidCertificate(_))), "{outcome:?}");
}

#[test]
fn wildcards_and_paths_are_no_names() {
    let ca = tempdir().unwrap();
    let authority = Authority::open_or_create(&ca).unwrap();
    for name in ["*", "", "../x", "a b"] {
        assert!(matches!(authority.issue(&host(name), &ca), Err(Error::BadName(_))), "{name}");
    }
}

#[test]
fn keys_are_private() {
    let ca = tempdir().unwrap();
    Authority::open_or_create(&ca).unwrap().issue(&host("a"), ca.path().join("a")).unwrap();
    for key in ["ca-key.pem", "a/key.pem"] {
        assert_eq!(ca.path().join(key).metadata().unwrap().permissions().mode() & 0o077, 0);
    }
}

#[test]
fn a_renewal_is_taken_up_once_it_is_whole_and_only_if_it_is_good() {
    let [ca, dir, new] = [(); 3].map(|()| tempdir().unwrap());
    let authority = |life| Authority::open_or_create(&ca).unwrap().with_validity(life);
    let (hour, client) = (Duration::from_secs(3600), identity(&ca, &host("a")));
    authority(hour).issue(&host("b"), &dir).unwrap();
    let server = Identity::load(&dir).unwrap();
    let hours_left = || {
        assert_eq!(handshake(&client, &host("b"), &server), Ok(host("a")));
        let left = server.expiry().unwrap().duration_since(SystemTime::now()).unwrap();
        left.div_duration_f64(hour).round()
    };

    authority(5 * hour).issue(&host("c"), &dir).unwrap();
    assert_eq!(hours_left(), 1.0, "another host's certificate was taken up");
    authority(9 * hour).issue(&host("b"), &new).unwrap();
    let copy = |name| std::fs::copy(new.path().join(name), dir.path().join(name)).unwrap();
    copy("cert.pem");
    assert_eq!(hours_left(), 1.0, "a certificate was taken up without its key");
    copy("key.pem");
    assert_eq!(hours_left(), 9.0);
}

#[test]
fn a_refusal_is_told_by_its_cause() {
    let (ca, foreign) = (tempdir().unwrap(), tempdir().unwrap());
    let client = identity(&ca, &host("a"));
    let cert_error = |server| CertError::of(&handshake(&client, &host("b"), &server).unwrap_err());
    assert_eq!(cert_error(identity(&ca, &host("c"))), Some(CertError::Misnamed(host("c"))));
    assert_eq!(cert_error(identity(&foreign, &host("b"))), Some(CertError::Foreign));
}

#[test]
fn an_authority_that_lost_its_certificate_keeps_its_key() {
    let ca = tempdir().unwrap();
    Authority::open_or_create(&ca).unwrap();
    let key = || std::fs::read(ca.path().join("ca-key.pem")).unwrap();
    let before = key();
    std::fs::remove_file(ca.path().join("ca.pem")).unwrap();
    assert!(matches!(Authority::open_or_create(&ca), Err(Error::Unusable { .. })));
    assert_eq!(key(), before);
}

#[test]
fn a_connection_does_not_wait_while_another_reads_the_files() {
    let dir = tempdir().unwrap();
    let ca = tempdir().unwrap();
    Authority::open_or_create(&ca).unwrap().issue(&host("b"), &dir).unwrap();
    let (identity, fifo) = (Identity::load(&dir).unwrap(), dir.path().join("crl.pem"));
    assert!(Command::new("mkfifo").arg(&fifo).status().unwrap().success());
    let slow = identity.clone();
    thread::spawn(move || slow.server_config());
    // This returns once that thread has opened the FIFO, which it then reads for as long as this is open.
    let _writer = File::options().write(true).open(&fifo).unwrap();
    fs::remove_file(&fifo).unwrap();

    let (done, is_done) = mpsc::channel();
    thread::spawn(move || done.send(identity.client_config()));
    is_done.recv_timeout(Duration::from_secs(60)).expect("it waited for the other");
}
