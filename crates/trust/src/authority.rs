//! The fleet's certificate authority.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use rcgen::{CertificateRevocationListParams, KeyIdMethod, RevokedCertParams};
use rcgen::{ExtendedKeyUsagePurpose as Purpose, KeyUsagePurpose};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use time::{Duration, OffsetDateTime};

use crate::credentials;
use crate::crl::{Serial, serial, to_pem};
use crate::{CA, CERT, CRL, Crl, Error, KEY, PUBLIC, Principal, SECRET, write_durably};

const CA_KEY: &str = "ca-key.pem";
/// The file of every certificate ever issued. A renewal leaves the old one valid, so revocation
/// must find that too.
const ISSUED: &str = "issued.pem";
const PEM_START: &str = "-----BEGIN CERTIFICATE-----";
const PEM_END: &str = "-----END CERTIFICATE-----";
const AUTHORITY_LIFE: Duration = Duration::days(3650);
const CERTIFICATE_LIFE: Duration = Duration::days(730);
/// A certificate is valid from this long ago, for hosts whose clocks are behind.
const BACKDATING: Duration = Duration::days(1);

/// Signs certificates. Whoever can read its directory can speak as anyone.
pub struct Authority {
    dir: PathBuf,
    issuer: Issuer<'static, KeyPair>,
    /// The certificates of the authorities that the fleet trusts, in PEM. This one's is the last.
    trusted: String,
    life: Duration,
}

impl Authority {
    /// Opens the authority in a directory, first making one if there is none.
    pub fn open_or_create(dir: impl AsRef<Path>) -> Result<Self, Error> {
        let (dir, key_path) = (dir.as_ref(), dir.as_ref().join(CA_KEY));
        // Never create over a lost key: it cannot be made again, and every holder trusts its
        // certificate.
        if !key_path.exists() && !dir.join(CA).exists() {
            create(dir, "")?;
        }
        let key =
            KeyPair::from_pem(&read(&key_path)?).map_err(|e| Error::unusable(&key_path, e))?;
        Ok(Self {
            dir: dir.into(),
            issuer: Issuer::new(authority_params(), key),
            trusted: read(&dir.join(CA))?,
            life: CERTIFICATE_LIFE,
        })
    }

    /// Rotates the CA in a directory. The old authority's key is overwritten, but its certificate
    /// is trusted until [`Self::retire_predecessors`].
    pub fn replace(dir: &Path) -> Result<Self, Error> {
        create(dir, &read(&dir.join(CA))?)?;
        let this = Self::open_or_create(dir)?;
        // Sign the revocation list again, so that it outlives the old authority.
        if let Some(crl) = this.crl()? {
            this.sign(crl.number() + 1, crl.revoked)?;
        }
        Ok(this)
    }

    /// Stops trusting earlier authorities, unless one of `holders` has its certificate from one.
    pub fn retire_predecessors(dir: &Path, holders: &[&Path]) -> Result<Self, Error> {
        let mut this = Self::open_or_create(dir)?;
        this.trusted.drain(..this.trusted.rfind(PEM_START).unwrap_or_default());
        let own = CertificateDer::from_pem_slice(this.trusted.as_bytes())
            .map_err(|cause| Error::unusable(&dir.join(CA), cause))?;
        for &holder in holders {
            if !credentials::is_signed_by(&own, &credentials::read(&holder.join(CERT))?) {
                return Err(Error::NotRenewed(holder.into()));
            }
        }
        write(dir, CA, &this.trusted, PUBLIC).map(|()| this)
    }

    /// Writes the trusted authorities (`ca.pem`) and the CRL to a holder's directory.
    pub fn write_trust_files(&self, dir: &Path) -> Result<(), Error> {
        write(dir, CA, &self.trusted, PUBLIC)?;
        self.crl()?.map_or(Ok(()), |crl| write(dir, CRL, crl.pem(), PUBLIC))
    }

    /// Notes a certificate, so that [`Self::revoke`] finds it, and says who holds it. `path` is a
    /// holder's directory, or a copy of its `cert.pem`.
    pub fn record(&self, path: &Path) -> Result<Principal, Error> {
        let path = if path.is_dir() { path.join(CERT) } else { path.into() };
        self.record_certificate(&credentials::read(&path)?)
    }

    /// The same, for a certificate that a daemon has presented.
    pub fn record_certificate(&self, certificate: &CertificateDer) -> Result<Principal, Error> {
        let principal = Principal::of(certificate)?;
        let pem = to_pem("CERTIFICATE", certificate);
        let path = self.dir.join(ISSUED);
        let issued = OpenOptions::new().append(true).create(true).open(&path);
        // The file may have lost its last newline, and a reader skips an empty line.
        issued
            .and_then(|mut file| {
                file.write_all(format!("\n{pem}").as_bytes()).and_then(|()| file.sync_data())
            })
            .map_err(|cause| Error::Write { path, cause })?;
        Ok(principal)
    }

    /// Whom the certificate in a holder's directory names, whatever has become of its key.
    pub fn holder(dir: &Path) -> Result<Principal, Error> {
        Principal::of(&credentials::read(&dir.join(CERT))?)
    }

    /// Adds every recorded certificate of `holders` to the revocation list, and gives the list.
    ///
    /// `in_use` are the lists that daemons have. Those that a trusted authority signed are merged
    /// in, so that a directory that was restored from a backup makes no certificate valid again.
    pub fn revoke(&self, holders: &[Principal], in_use: &[Crl]) -> Result<Crl, Error> {
        let trusted = credentials::certificates(&self.dir.join(CA))?;
        let own = self.crl()?;
        let lists: Vec<_> =
            own.iter().chain(in_use.iter().filter(|it| it.is_signed_by(&trusted))).collect();
        let mut revoked: BTreeMap<_, _> = lists.iter().flat_map(|it| it.revoked.clone()).collect();
        for serial in self.serials_of(holders)? {
            revoked.entry(serial).or_insert_with(OffsetDateTime::now_utc);
        }
        let highest = lists.iter().map(|it| it.number()).max().unwrap_or_default();
        // A daemon that has our list's number with fewer entries would not take ours.
        let agrees = |it: &&Crl| it.number() < highest || it.count() == revoked.len();
        match &own {
            Some(own) if own.number() == highest && lists.iter().all(agrees) => Ok(own.clone()),
            _ if revoked.is_empty() => Err(Error::NothingRevoked),
            _ => self.sign(highest.saturating_add(1), revoked),
        }
    }

    fn serials_of(&self, holders: &[Principal]) -> Result<Vec<Serial>, Error> {
        if holders.is_empty() {
            return Ok(Vec::new());
        }
        let mut issued = self.issued()?;
        issued.retain(|it| Principal::of(it).is_ok_and(|holder| holders.contains(&holder)));
        Ok(issued.iter().filter_map(serial).collect())
    }

    /// A block with no end is from an append that failed, as on a full disk. Its command failed with it.
    fn issued(&self) -> Result<Vec<CertificateDer<'static>>, Error> {
        let path = self.dir.join(ISSUED);
        let parse = |block| {
            CertificateDer::from_pem_slice(format!("{PEM_START}{block}{PEM_END}").as_bytes())
                .map_err(|cause| Error::unusable(&path, cause))
        };
        let text = read(&path)?;
        let whole = text.split(PEM_START).filter_map(|block| Some(block.split_once(PEM_END)?.0));
        whole.map(parse).collect()
    }

    /// The revocation list, if a certificate has been revoked.
    pub fn crl(&self) -> Result<Option<Crl>, Error> {
        Crl::read(&self.dir.join(CRL))
    }

    fn sign(&self, number: u64, revoked: BTreeMap<Serial, OffsetDateTime>) -> Result<Crl, Error> {
        let entry = |(serial, revocation_time): (Serial, _)| RevokedCertParams {
            serial_number: serial.into(),
            revocation_time,
            reason_code: None,
            invalidity_date: None,
        };
        let now = OffsetDateTime::now_utc();
        let params = CertificateRevocationListParams {
            this_update: now - BACKDATING,
            // The list must not expire: that would stop the fleet with nobody having done anything.
            next_update: now + AUTHORITY_LIFE,
            crl_number: number.into(),
            issuing_distribution_point: None,
            revoked_certs: revoked.into_iter().map(entry).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        let crl = Crl::parse(&params.signed_by(&self.issuer)?.pem()?)?;
        write_durably(&self.dir, CRL, crl.pem(), PUBLIC).map(|()| crl)
    }

    /// Makes new certificates valid for this long instead of two years, but for ten at most.
    pub fn with_validity(self, life: std::time::Duration) -> Self {
        Self { life: life.try_into().unwrap_or(Duration::MAX).min(AUTHORITY_LIFE), ..self }
    }

    /// Makes a directory that [`Identity::load`](crate::Identity::load) accepts, with a fresh key.
    pub fn issue(&self, principal: &Principal, dir: impl AsRef<Path>) -> Result<(), Error> {
        let key = new_key()?;
        let certificate = self.params_for(principal)?.signed_by(&key, &self.issuer)?;

        // The first release recorded nothing, so record the certificate that is being replaced.
        if dir.as_ref().join(CERT).exists() {
            self.record(dir.as_ref())?;
        }
        self.write_trust_files(dir.as_ref())?;
        write(dir.as_ref(), KEY, &key.serialize_pem(), SECRET)?;
        write(dir.as_ref(), CERT, &certificate.pem(), PUBLIC)?;
        self.record(dir.as_ref()).map(drop)
    }

    /// Certifies a key from [`Identity::begin_renewal`](crate::Identity::begin_renewal), and gives
    /// the certificate in PEM. It is recorded first, so that a revocation finds it wherever it gets to.
    pub fn certify(&self, principal: &Principal, public_key: &[u8]) -> Result<String, Error> {
        let mut params = self.params_for(principal)?;
        // By default the serial is a hash of the key, so a daemon could choose another's.
        params.serial_number = Some(credentials::random_serial().into());
        let certificate = params.signed_by(&PublicKey(public_key), &self.issuer)?;
        self.record_certificate(certificate.der()).map(|_| certificate.pem())
    }

    /// Has a holder's directory show the certificate that its daemon has taken, and keep no older key.
    /// A daemon that reads its files in that very directory has put its new key there, and keeps it.
    pub fn note_renewal(&self, dir: &Path, certificate: &str) -> Result<(), Error> {
        if dir.join(CERT).exists() {
            self.record(dir)?;
        }
        self.write_trust_files(dir)?;
        let renewed = CertificateDer::from_pem_slice(certificate.as_bytes())
            .map_err(|cause| Error::unusable(&dir.join(CERT), cause))?;
        if credentials::has_key_for(&renewed, dir) {
            return write(dir, CERT, certificate, PUBLIC);
        }
        // The key goes first: with the new certificate, it would make a pair that no daemon can load.
        let path = dir.join(KEY);
        match fs::remove_file(&path) {
            Err(cause) if cause.kind() != ErrorKind::NotFound => Err(Error::Write { path, cause }),
            _ => write(dir, CERT, certificate, PUBLIC),
        }
    }

    fn params_for(&self, principal: &Principal) -> Result<CertificateParams, Error> {
        let name = principal.dns_name()?;
        let mut params = params(name.as_ref(), self.life);
        // The second name is for Prometheus, which expects one name of all of a job's targets.
        for name in [name.as_ref(), &format!("{}.decant", principal.role())] {
            params.subject_alt_names.push(rcgen::SanType::DnsName(name.try_into()?));
        }
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![Purpose::ClientAuth, Purpose::ServerAuth];
        params.use_authority_key_identifier_extension = true;
        Ok(params)
    }
}

/// The public half of a [`new_key`].
struct PublicKey<'a>(&'a [u8]);

impl rcgen::PublicKeyData for PublicKey<'_> {
    fn der_bytes(&self) -> &[u8] {
        self.0
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        &rcgen::PKCS_ECDSA_P256_SHA256
    }
}

/// Makes an authority, to be trusted along with its `predecessors`.
fn create(dir: &Path, predecessors: &str) -> Result<(), Error> {
    let key = new_key()?;
    let own = authority_params().self_signed(&key)?.pem();
    // The key comes last. Until then the old one signs, and its certificate is still trusted.
    write(dir, CA, &format!("{predecessors}{}{own}", line_end(predecessors)), PUBLIC)?;
    write(dir, CA_KEY, &key.serialize_pem(), SECRET)
}

/// What a text lacks before another PEM block may follow. A store of secrets often drops the last newline.
fn line_end(text: &str) -> &'static str {
    if text.is_empty() || text.ends_with('\n') { "" } else { "\n" }
}

/// P-256 is as strong as the cipher. With P-384, rcgen's default, signatures would take half the CPU time
/// of a move's 18 handshakes.
pub(crate) fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn authority_params() -> CertificateParams {
    let mut params = params("decant authority", AUTHORITY_LIFE);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    params
}

fn params(common_name: &str, life: Duration) -> CertificateParams {
    let now = OffsetDateTime::now_utc();
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, common_name);
    (params.not_before, params.not_after) = (now - BACKDATING, now + life);
    params
}

fn read(path: &Path) -> Result<String, Error> {
    fs::read_to_string(path).map_err(|cause| Error::unusable(path, cause))
}

/// By `rename(2)`, so that an interrupted command leaves no half of a file.
fn write(dir: &Path, name: &str, text: &str, mode: u32) -> Result<(), Error> {
    let path = dir.join(name);
    let draft = path.with_added_extension("new");
    let replace = || {
        fs::create_dir_all(dir)?;
        _ = fs::remove_file(&draft);
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
        // A daemon that reads the file in place may have been given it.
        if let Ok(old) = fs::metadata(&path) {
            _ = fchown(&file, Some(old.uid()), Some(old.gid()));
            file.set_permissions(old.permissions())?;
        }
        file.write_all(text.as_bytes())?;
        fs::rename(&draft, &path)
    };
    replace().map_err(|cause| Error::Write { path, cause })
}
