//! Renewals in which the key stays in its directory.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use decant_trust::{Authority, Error, Identity, Principal};
use tempfile::TempDir;

const DAY: Duration = Duration::from_secs(86_400);

fn host(name: &str) -> Principal {
    Principal::Host(name.into())
}

/// Host `a` has a certificate for a day. The authority makes the next for two years.
fn site() -> (TempDir, Authority, PathBuf) {
    let root = tempfile::tempdir().unwrap();
    let (open, dir) = (|| Authority::open_or_create(root.path()).unwrap(), root.path().join("a"));
    open().with_validity(DAY).issue(&host("a"), &dir).unwrap();
    let authority = open();
    (root, authority, dir)
}

/// As a daemon that starts now finds it. It must be whole and valid.
fn is_renewed(dir: &Path) -> bool {
    Identity::load(dir).unwrap().expiry().unwrap() > SystemTime::now() + 2 * DAY
}

#[test]
fn a_crash_after_any_step_leaves_a_whole_pair_and_the_next_renewal_works() {
    for has_committed in [false, true] {
        let (_root, authority, dir) = site();
        let old_key = fs::read(dir.join("key.pem")).unwrap();
        let key = Identity::load(&dir).unwrap().begin_renewal().unwrap();
        if has_committed {
            fs::write(dir.join("cert.pem"), authority.certify(&host("a"), &key).unwrap()).unwrap();
        }
        assert_eq!(is_renewed(&dir), has_committed);

        let identity = Identity::load(&dir).unwrap();
        let key = identity.begin_renewal().unwrap();
        assert_eq!(is_renewed(&dir), has_committed);
        identity.complete_renewal(&authority.certify(&host("a"), &key).unwrap()).unwrap();
        assert!(is_renewed(&dir) && identity.expiry().unwrap() > SystemTime::now() + 2 * DAY);
        assert!(
            fs::read(dir.join("key.pem")).unwrap() != old_key && !dir.join("key-next.pem").exists()
        );
    }
}

#[test]
fn a_certificate_that_would_cut_the_host_off_is_refused() {
    let ((_root, authority, dir), (_other_root, foreign, _)) = (site(), site());
    let identity = Identity::load(&dir).unwrap();
    let (older_key, key) = (identity.begin_renewal().unwrap(), identity.begin_renewal().unwrap());
    let offer = |signer: &Authority, name, key: &[u8]| {
        identity.complete_renewal(&signer.certify(&host(name), key).unwrap())
    };
    assert!(matches!(offer(&authority, "a", &older_key), Err(Error::NotAskedFor)));
    assert!(matches!(offer(&authority, "b", &key), Err(Error::Holder { .. })));
    assert!(matches!(offer(&foreign, "a", &key), Err(Error::Refused(_))));
    assert!(matches!(identity.complete_renewal("nonsense"), Err(Error::NotAskedFor)));
    assert!(!is_renewed(&dir));
}

#[test]
fn a_daemon_that_reads_the_authoritys_directory_keeps_its_new_key() {
    let (_root, authority, dir) = site();
    let identity = Identity::load(&dir).unwrap();
    let certificate = authority.certify(&host("a"), &identity.begin_renewal().unwrap()).unwrap();
    identity.complete_renewal(&certificate).unwrap();
    authority.note_renewal(&dir, &certificate).unwrap();
    assert!(is_renewed(&dir));
}

#[test]
fn the_authoritys_copy_of_an_older_key_is_removed() {
    let (root, authority, dir) = site();
    let copy = root.path().join("copy");
    authority.issue(&host("a"), &copy).unwrap();
    let key = Identity::load(&dir).unwrap().begin_renewal().unwrap();
    authority.note_renewal(&copy, &authority.certify(&host("a"), &key).unwrap()).unwrap();
    assert!(!copy.join("key.pem").exists());
}

#[test]
fn files_that_have_lost_their_last_newline_keep_every_certificate() {
    let (root, _, dir) = site();
    for name in ["ca.pem", "issued.pem"] {
        let path = root.path().join(name);
        fs::write(&path, fs::read_to_string(&path).unwrap().trim_end()).unwrap();
    }
    let (authority, other) = (Authority::replace(root.path()).unwrap(), root.path().join("b"));
    authority.issue(&host("b"), &other).unwrap();
    authority.write_trust_files(&dir).unwrap();
    assert!(is_renewed(&other) && !is_renewed(&dir));
    assert_eq!(authority.revoke(&[host("a"), host("b")], &[]).unwrap().count(), 2);
}

#[test]
fn a_record_that_a_full_disk_has_cut_short_bars_no_revocation() {
    let (root, authority, _) = site();
    let path = root.path().join("issued.pem");
    let whole = fs::read_to_string(&path).unwrap();
    for kept in [9, 100, whole.len() - 9] {
        fs::write(&path, format!("{whole}{}", &whole[..kept])).unwrap();
        authority.issue(&host("b"), root.path().join(kept.to_string())).unwrap();
        _ = fs::remove_file(root.path().join("crl.pem"));
        assert_eq!(authority.revoke(&[host("a"), host("b")], &[]).unwrap().count(), 2);
    }
}
