//! A certificate is stolen, and revoked under running daemons.

use std::io::{BufRead, BufReader, Read};
use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use crate::site::Site;

/// The authority is in `authority/`, and the daemons have their copies in `certs/`.
fn site() -> Site {
    let mut site = Site::start();
    site.launch("agent");
    site.expect("host add a IP:7401", 0, "open");
    site.copy("certs", "authority");
    site
}

#[test]
fn a_revoked_operator_is_cut_off_at_once_and_for_good() {
    let mut site = site();
    site.copy("certs/operator", "stolen");
    let mut command = site.command("events --follow --certs stolen");
    let mut thief = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut events = BufReader::new(thief.stdout.take().unwrap());
    assert!(events.read_line(&mut String::new()).unwrap() > 0);

    // With the very certificate that it revokes.
    let revoke = "certs revoke --dir authority authority/operator --certs authority/operator";
    site.expect(revoke, 0, "certificates revoked: 1; daemons reached: 2");
    // An open connection ends within a second.
    sleep(Duration::from_secs(1));
    site.expect("host cordon a --certs authority/operator", 0, "");
    site.expect_soon("events --certs authority/operator", "/cordon");
    thief.kill().and(thief.wait()).unwrap();
    let mut overheard = String::new();
    events.read_to_string(&mut overheard).unwrap();
    assert!(!overheard.contains("/cordon"), "{overheard}");

    site.kill("agent");
    site.kill("controller");
    site.launch("controller");
    site.expect("host list --certs stolen", 4, "our certificate was revoked");
    site.expect("host list --certs authority/operator", 0, "unreachable");
}

#[test]
fn a_revoked_host_is_unreachable_until_it_has_its_fresh_certificate() {
    let site = site();
    // A renewal leaves the stolen certificate valid, and no longer in the authority's directory.
    site.expect("certs renew --dir authority", 0, "made");
    site.expect(
        "certs revoke --dir authority authority/hosts/a",
        0,
        "made a fresh authority/hosts/a",
    );
    site.expect_soon("host list", "its certificate was revoked");
    site.expect("doctor --agent-config agent.toml", 1, "certs/hosts/a was revoked");
    site.copy("authority/hosts/a", "certs/hosts/a");
    site.expect_soon("host list --json", r#""reachable": true"#);
    site.expect("doctor", 0, "every daemon enforces list 1");
}

#[test]
fn a_revoked_controller_commands_no_agent() {
    let site = site();
    site.expect("certs revoke --dir authority authority/controller", 0, "daemons reached: 2");
    site.expect_soon("host list --json", r#""reachable": false"#);
    site.expect("host list --certs authority/operator", 4, "its certificate was revoked");
    site.copy("authority/controller", "certs/controller");
    site.expect_soon("host list --json --certs authority/operator", r#""reachable": true"#);
}

#[test]
fn a_daemon_that_was_down_gets_the_list_from_the_other() {
    let mut site = site();
    site.kill("agent");
    site.expect("certs revoke --dir authority authority/monitor", 4, "has not reached\n  host `a`");
    site.expect("doctor", 1, "cannot tell whether list 1 has reached host `a`");
    site.launch("agent");
    site.expect_soon("doctor", "every daemon enforces list 1");

    site.kill("controller");
    site.expect("certs revoke --dir authority authority/hosts/b", 4, "has not reached\n  any host");
    site.copy("authority/crl.pem", "certs/hosts/a/crl.pem");
    site.launch("controller");
    site.expect_soon("doctor", "every daemon enforces list 2");
}

#[test]
fn the_doctor_finds_a_missing_or_bad_list_and_neither_stops_a_daemon() {
    let mut site = site();
    site.expect("certs publish-revocations --dir authority", 2, "no certificate has been revoked");
    site.expect("certs revoke --dir authority authority/nobody", 2, "cannot use authority/nobody");
    site.expect(
        "certs revoke --dir authority authority/monitor --controller IP:1",
        4,
        "not reached",
    );
    let doctor = "doctor --certs authority/operator";
    site.expect(doctor, 1, ":7400, host `a`; run `decant certs publish-revocations --dir DIR`");
    site.expect("certs publish-revocations --dir authority", 0, "list 1: certificates revoked: 1");
    site.expect(doctor, 0, "every daemon enforces list 1");

    site.expect("certs init --dir foreign", 0, "made");
    site.expect("certs revoke --dir foreign foreign/monitor", 4, "not signed by an authority");
    site.write("certs/hosts/a/crl.pem", "nonsense");
    site.kill("agent");
    site.launch("agent");
    site.expect("doctor --agent-config agent.toml", 1, "hosts/a/crl.pem is not a numbered X.509");
    site.expect_soon(doctor, "every daemon enforces list 1");
}

#[test]
fn a_host_is_revoked_though_the_authoritys_directory_is_from_before_its_renewal() {
    let mut site = site();
    site.kill("agent");
    site.expect("certs renew --dir certs", 0, "made");
    site.launch("agent");
    site.expect("certs revoke --dir authority authority/hosts/a", 0, "certificates revoked: 2");
    site.expect_soon("host list", "its certificate was revoked");
}

#[test]
fn daemons_are_renewed_with_keys_of_their_own_which_a_revocation_still_finds() {
    let mut site = site();
    let key_in = |dir: &str| std::fs::read(site.path(dir).join("key.pem")).ok();
    let old_keys = ["certs/hosts/a", "certs/controller"].map(|dir| (dir, key_in(dir)));
    site.expect("host add b IP:1", 4, "was added");
    let (code, said) = site.run("certs renew --dir authority --online");
    assert!(
        code == 4 && said.contains("daemons renewed: 2") && said.contains("  host `b`: "),
        "{said}"
    );
    for (dir, old) in old_keys {
        assert!(key_in(dir) != old && key_in(dir) != key_in(&dir.replace("certs", "authority")));
    }
    assert!(key_in("authority/hosts/a").is_none() && key_in("authority/hosts/b").is_some());

    site.expect("host remove b", 0, "");
    for daemon in ["agent", "controller"] {
        site.kill(daemon);
        site.launch(daemon);
    }
    site.expect_soon("host list --json", r#""reachable": true"#);
    site.expect("certs revoke --dir authority authority/hosts/a", 0, "certificates revoked: 2");
    site.expect_soon("host list", "its certificate was revoked");
    // This operator's directory lacks the list.
    site.expect("certs renew --dir authority --online", 4, "its certificate was revoked");
}

#[test]
fn the_authority_is_replaced_though_it_has_no_hosts_key() {
    let site = site();
    site.expect("certs rotate-ca --dir authority", 0, "changed");
    site.copy("authority/ca.pem", "certs/operator/ca.pem");
    site.copy("authority/ca.pem", "certs/controller/ca.pem");
    // A host that does not trust the new authority yet keeps its certificate.
    let renew = "certs renew --dir authority --online";
    site.expect(renew, 4, "host `a`: the new certificate");
    site.copy("authority/ca.pem", "certs/hosts/a/ca.pem");
    site.expect(renew, 0, "daemons renewed: 2");
    site.expect("certs retire-old-ca --dir authority", 2, "hosts/b");
    std::fs::remove_dir_all(site.path("authority/hosts/b")).unwrap();
    site.expect("certs retire-old-ca --dir authority", 0, "changed");
}
