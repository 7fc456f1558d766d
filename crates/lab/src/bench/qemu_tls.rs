//! What `virsh migrate --tls` needs on each host.

use std::fs;

use anyhow::Result;

use crate::libvirt::Rig;
use crate::testbed::{Libvirtd, tool};

/// Mutual TLS for every QEMU. Without `dh-params.pem` each would spend seconds on making its own.
const CERTIFICATES: &str = "
    new='openssl req -config /dev/null -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes'
    $new -subj /CN=authority -keyout ca-key.pem -out ca-cert.pem -addext basicConstraints=critical,CA:TRUE
    $new -subj /CN=qemu -keyout server-key.pem -out server-cert.pem -CA ca-cert.pem -CAkey ca-key.pem \
        -addext basicConstraints=critical,CA:FALSE -addext subjectAltName=DNS:a,DNS:b,DNS:c,DNS:d
    cp server-key.pem client-key.pem
    cp server-cert.pem client-cert.pem
    openssl genpkey -genparam -algorithm DH -pkeyopt group:ffdhe2048 -out dh-params.pem
    chmod 644 ./*";

/// Leaves GnuTLS decant's cipher, AES-128-GCM, which is the fastest.
const CIPHERS: &str = "[overrides]
tls-disabled-cipher = AES-256-GCM
tls-disabled-cipher = CHACHA20-POLY1305
";

/// Call it before any QEMU starts, since GnuTLS reads its settings once.
pub fn install(rig: &Rig) -> Result<()> {
    let certificates = Libvirtd::shared_directory().join("pki");
    let certificates = certificates.display();
    tool("sh", "-e", &format!("mkdir {certificates}; cd {certificates}{CERTIFICATES}"))?;
    for host in &rig.testbed.hosts {
        let install = format!("mkdir /etc/pki /etc/gnutls; cp -r {certificates} /etc/pki/qemu");
        rig.script(&host.name, &install)?;
        host.enter(|| Ok(fs::write("/etc/gnutls/config", CIPHERS)?))?;
    }
    Ok(())
}
