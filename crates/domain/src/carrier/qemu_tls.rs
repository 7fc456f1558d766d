//! QEMU's own TLS, for hosts with `migrate_tls_force` in `qemu.conf`.
//!
//! Their libvirt starts no QEMU that takes state in the clear, even from a local socket, and keeps its
//! monitor until Finish. So the engine cannot load a guest there. QEMU's stream carries it, under TLS from
//! QEMU to QEMU, and through the relay as ever. See `journal/ordinary-hosts.md`.

use std::fs;
use std::net::IpAddr;
use std::path::Path;

use decant_libvirt::flags;
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use x509_parser::extensions::GeneralName;
use x509_parser::pem::parse_x509_pem;

use crate::Libvirt;
use crate::qemu_conf::{qemu_conf, setting};

/// In Prepare's cookie, these enclose the name that the destination's QEMU will prove. To libvirt that is a comment.
const WORD: (&str, &str) = ("<!--decant:tls ", "-->");

/// The flag without which this host's libvirt refuses Begin, Prepare and Perform, if there is one.
pub(crate) fn forced_flag() -> u32 {
    if setting(&qemu_conf(), "migrate_tls_force") == Some("1") { flags::TLS } else { 0 }
}

/// Fails if this host's libvirt leaves the engine no part.
pub(crate) fn check_engine() -> Result<(), String> {
    match forced_flag() {
        0 => Ok(()),
        _ => Err("qemu.conf has `migrate_tls_force`, which allows only QEMU's own TLS".into()),
    }
}

/// On a destination: the name that its QEMU can prove, if a stream with these `flags` needs TLS here.
///
/// The sockets have no host's name, so the source's QEMU must be told which one to expect.
pub(crate) fn server_name(flags: u32) -> Result<Option<String>, String> {
    if (flags | forced_flag()) & flags::TLS == 0 {
        return Ok(None);
    }
    let settings = qemu_conf();
    let directory = setting(&settings, "migrate_tls_x509_cert_dir")
        .or(Some("/etc/pki/libvirt-migrate").filter(|own| Path::new(own).exists()))
        .or(setting(&settings, "default_tls_x509_cert_dir"))
        .unwrap_or("/etc/pki/qemu");
    let file = Path::new(directory).join("server-cert.pem");
    let name = fs::read(&file).map_err(Into::into).and_then(|pem| name_in(&pem));
    name.map(Some).map_err(|error| {
        format!(
            "`migrate_tls_force` on one of its hosts needs a certificate for QEMU in {}: {error}",
            file.display()
        )
    })
}

fn name_in(pem: &[u8]) -> Result<String, Box<dyn std::error::Error>> {
    let (_, pem) = parse_x509_pem(pem)?;
    let certificate = pem.parse_x509()?;
    if !certificate.validity().is_valid() {
        return Err("it has expired, or is not valid yet".into());
    }
    let others = certificate.subject_alternative_name()?;
    let mut others = others.iter().flat_map(|extension| &extension.value.general_names);
    let other = others.find_map(|name| match *name {
        GeneralName::DNSName(name) => Some(name.replace('*', "any")),
        GeneralName::IPAddress(bytes) => {
            let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            Some(v4.or(<[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    });
    let common = || Some(certificate.subject().iter_common_name().next()?.as_str().ok()?.into());
    Ok(other.or_else(common).ok_or("it names no host")?)
}

/// Prepare's cookie, with the word that the waiting QEMU expects TLS, and will prove that name.
pub(crate) fn with_server_name(cookie: &str, name: &str) -> String {
    let name = utf8_percent_encode(name, NON_ALPHANUMERIC);
    format!("{}{}{name}{}\0", cookie.trim_end_matches('\0'), WORD.0, WORD.1)
}

/// What [`with_server_name`] has put in a cookie.
pub(crate) fn server_name_in(cookie: &str) -> Option<String> {
    let (name, _) = cookie.split_once(WORD.0)?.1.split_once(WORD.1)?;
    Some(percent_decode_str(name).decode_utf8().ok()?.into())
}

impl Libvirt {
    /// Why the engine has no part, if this host forces QEMU's TLS. It fails if QEMU cannot offer that.
    pub fn check_forced_tls() -> Result<Option<String>, String> {
        server_name(0).map(|_| check_engine().err())
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, KeyPair, date_time_ymd};

    use super::*;

    fn name_of(names: &[&str], last_year: i32) -> Option<String> {
        let names = Vec::from_iter(names.iter().map(ToString::to_string));
        let mut request = CertificateParams::new(names).unwrap();
        request.distinguished_name.push(rcgen::DnType::CommonName, "common");
        request.not_after = date_time_ymd(last_year, 1, 1);
        name_in(request.self_signed(&KeyPair::generate().unwrap()).unwrap().pem().as_bytes()).ok()
    }

    #[test]
    fn qemus_certificate_gives_a_name_that_it_proves() {
        assert_eq!(name_of(&["b.example", "b"], 4000).unwrap(), "b.example");
        assert_eq!(name_of(&["*.example"], 4000).unwrap(), "any.example");
        assert_eq!(name_of(&["192.0.2.1"], 4000).unwrap(), "192.0.2.1");
        assert_eq!(name_of(&["fd00::2"], 4000).unwrap(), "fd00::2");
        assert_eq!(name_of(&[], 4000).unwrap(), "common");
        assert_eq!(name_of(&["b"], 2000), None);
        assert!(name_in(b"no certificate").is_err());
    }

    #[test]
    fn any_name_leaves_the_cookie_a_document() {
        let cookie = with_server_name("<qemu-migration/>\0", "xn--b-->.example");
        assert_eq!(server_name_in(&cookie).unwrap(), "xn--b-->.example");
        assert!(decant_libvirt::rewrite_cookie(&cookie).is_ok());
        assert_eq!(server_name_in("<qemu-migration/>\0"), None);
    }
}
