//! Revocation lists: who may sign one, which of two wins, and what outlasts a restart.

use std::fs;
use std::path::PathBuf;

use decant_trust::{Authority, CertError, Crl, CrlError, Error, Identity, Principal};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, KeyPair, KeyUsagePurpose};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tempfile::{TempDir, tempdir};

/// An authority's directory, with hosts `a`, `b` and `c` in it.
struct Fleet(TempDir);

fn host(name: &str) -> Principal {
    Principal::Host(name.into())
}

impl Fleet {
    fn new() -> Self {
        Self(tempdir().unwrap()).with_hosts()
    }

    /// As the first release left it: the authority's key usage lacks CRL signing, and there is no
    /// record of what it issued.
    fn of_the_first_release() -> Self {
        let (this, key) = (Self(tempdir().unwrap()), KeyPair::generate().unwrap());
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "decant authority");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        fs::write(this.path("ca.pem"), params.self_signed(&key).unwrap().pem()).unwrap();
        fs::write(this.path("ca-key.pem"), key.serialize_pem()).unwrap();
        let this = this.with_hosts();
        fs::remove_file(this.path("issued.pem")).unwrap();
        this
    }

    fn with_hosts(self) -> Self {
        ["a", "b", "c"].into_iter().for_each(|name| _ = self.issue(name));
        self
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn authority(&self) -> Authority {
        Authority::open_or_create(&self.0).unwrap()
    }

    fn issue(&self, name: &str) -> CertificateDer<'static> {
        self.authority().issue(&host(name), self.path(name)).unwrap();
        self.certificate(name)
    }

    fn certificate(&self, name: &str) -> CertificateDer<'static> {
        CertificateDer::from_pem_file(self.path(name).join("cert.pem")).unwrap()
    }

    fn revoke(&self, name: &str) -> Crl {
        self.authority().revoke(&[host(name)], &[]).unwrap()
    }

    fn load(&self, name: &str) -> Identity {
        Identity::load(self.path(name)).unwrap()
    }
}

#[test]
fn every_certificate_that_a_holder_has_had_is_revoked_and_a_fresh_one_works() {
    for fleet in [Fleet::new(), Fleet::of_the_first_release()] {
        let (verifier, first, renewed) =
            (fleet.load("c"), fleet.certificate("a"), fleet.issue("a"));
        assert!(verifier.expiry_of(&first).is_ok());
        verifier.accept_crl(fleet.revoke("a")).unwrap();
        for revoked in [first, renewed] {
            assert_eq!(verifier.expiry_of(&revoked), Err(CertError::Revoked));
        }
        assert!(verifier.expiry_of(&fleet.issue("a")).is_ok());
        assert!(verifier.expiry_of(&fleet.certificate("b")).is_ok());
    }
}

/// Some serial numbers begin with a zero byte, which DER leaves out.
#[test]
fn any_serial_number_is_found() {
    let fleet = Fleet::new();
    let (verifier, all) = (fleet.load("c"), Vec::from_iter((0..500).map(|_| fleet.issue("a"))));
    verifier.accept_crl(fleet.revoke("a")).unwrap();
    assert!(all.iter().all(|it| verifier.is_revoked(it)));
}

#[test]
fn an_older_list_replaces_a_newer_neither_over_the_api_nor_in_a_file_nor_by_a_restart() {
    let fleet = Fleet::new();
    let (verifier, older, newer) = (fleet.load("c"), fleet.revoke("a"), fleet.revoke("b"));
    verifier.accept_crl(newer).unwrap();
    verifier.accept_crl(older.clone()).unwrap();
    fs::write(fleet.path("c/crl.pem"), older.pem()).unwrap();
    for verifier in [verifier, fleet.load("c")] {
        assert_eq!(verifier.expiry_of(&fleet.certificate("b")), Err(CertError::Revoked));
    }
}

#[test]
fn a_corrupt_or_foreign_list_is_refused_and_the_good_one_stays() {
    let (fleet, other) = (Fleet::new(), Fleet::new());
    let verifier = fleet.load("c");
    verifier.accept_crl(fleet.revoke("a")).unwrap();
    let (_, foreign, next) = (other.revoke("a"), other.revoke("b"), fleet.revoke("b"));
    assert!(matches!(verifier.accept_crl(foreign.clone()), Err(Error::Crl(CrlError::Foreign))));

    // A change to any signed byte, or to the signature, is noticed.
    let der = pem::parse(next.pem()).unwrap().into_contents();
    for at in 0..der.len() {
        let mut damaged = der.clone();
        damaged[at] ^= 0x10;
        let Ok(crl) = Crl::parse(&pem::encode(&pem::Pem::new("X509 CRL", damaged))) else {
            continue;
        };
        assert!(!verifier.trusts(&crl) || (crl.number(), crl.count()) == (2, 2), "byte {at}");
    }

    for (text, words) in
        [(foreign.pem(), "another fleet's"), (&next.pem()[..100], "not a numbered")]
    {
        fs::write(fleet.path("c/crl.pem"), text).unwrap();
        for verifier in [verifier.clone(), fleet.load("c")] {
            assert_eq!(verifier.expiry_of(&fleet.certificate("a")), Err(CertError::Revoked));
            assert!(verifier.expiry_of(&fleet.certificate("b")).is_ok());
            let error = verifier.check_crl_files().unwrap_err().to_string();
            assert!(error.contains("c/crl.pem") && error.contains(words), "{error}");
        }
    }
}

#[test]
fn an_authority_that_lost_its_list_makes_no_certificate_valid_again() {
    let fleet = Fleet::new();
    let (verifier, in_use) = (fleet.load("c"), fleet.revoke("a"));
    verifier.accept_crl(in_use.clone()).unwrap();
    fs::remove_file(fleet.path("crl.pem")).unwrap();
    let (_, forked) = (fleet.revoke("b"), fleet.revoke("c"));
    assert!(matches!(verifier.accept_crl(forked), Err(Error::Crl(CrlError::Incomplete(1)))));
    verifier.accept_crl(fleet.authority().revoke(&[], &[in_use]).unwrap()).unwrap();
    assert!(["a", "b"].iter().all(|name| verifier.is_revoked(&fleet.certificate(name))));
}

#[test]
fn revocation_works_at_each_step_of_replacing_the_authority() {
    let fleet = Fleet::new();
    let (verifier, old_a, old_b) =
        (fleet.load("c"), fleet.certificate("a"), fleet.certificate("b"));
    verifier.accept_crl(fleet.revoke("a")).unwrap();
    Authority::replace(fleet.0.path()).unwrap().write_trust_files(&fleet.path("c")).unwrap();
    let new_b = fleet.issue("b");
    assert_eq!(verifier.expiry_of(&old_a), Err(CertError::Revoked));
    assert!(verifier.expiry_of(&old_b).is_ok() && verifier.expiry_of(&new_b).is_ok());

    verifier.accept_crl(fleet.revoke("b")).unwrap();
    assert!(verifier.is_revoked(&old_b) && verifier.is_revoked(&new_b));
    fleet.issue("c");
    let authority = Authority::retire_predecessors(fleet.0.path(), &[&fleet.path("c")]).unwrap();
    authority.write_trust_files(&fleet.path("c")).unwrap();
    assert_eq!(verifier.expiry_of(&new_b), Err(CertError::Revoked));
}

/// A directory in the place of a draft fails that write, as a full disk or a kill would.
#[test]
fn an_interrupted_replacement_leaves_an_authority_whose_certificates_are_trusted() {
    for draft in ["ca.pem.new", "ca-key.pem.new"] {
        let fleet = Fleet::new();
        let verifier = fleet.load("c");
        fs::create_dir(fleet.path(draft)).unwrap();
        assert!(Authority::replace(fleet.0.path()).is_err());
        fs::remove_dir(fleet.path(draft)).unwrap();
        assert!(verifier.expiry_of(&fleet.issue("a")).is_ok(), "{draft}");

        Authority::replace(fleet.0.path()).unwrap().write_trust_files(&fleet.path("c")).unwrap();
        assert!(verifier.expiry_of(&fleet.issue("b")).is_ok(), "{draft}");
    }
}
