//! How a source proves to a destination that it may start a domain there.
//!
//! A host's certificate is not enough: whoever has libvirt start a domain is as good as root. So the
//! source first leaves a *grant* in the destination's libvirtd, by the caller's URI, with the
//! transport and the credentials that libvirt's own migration would use. A grant is the
//! definition of an empty domain, since only one who may define domains there should pass. Its UUID is
//! a hash of the attempt and its ticket, so listing it gives nothing away.

use std::io::Write;
use std::process::{Command, Stdio};

use aws_lc_rs::digest::{SHA256, digest};
use decant_api::agent::Attempt;
use decant_libvirt::{Connection, Domain, Uuid};

/// Seconds. It includes a login by ssh.
const VIRSH_TIMEOUT: &str = "30";

/// An attempt's grant. The destination is whichever host has it.
pub fn of(attempt: &Attempt) -> Domain {
    let Attempt { id, ticket, vm, epoch, source, .. } = attempt;
    let domain = vm.domain().map(|settings| settings.uuid);
    let text = serde_json::json!(["decant grant", id, ticket, vm.name, domain, epoch, source]);
    let hash = digest(&SHA256, text.to_string().as_bytes());
    let uuid = Uuid(*hash.as_ref().first_chunk().expect("SHA-256 is longer than a UUID"));
    Domain { name: format!("decant-grant-{id}"), uuid }
}

/// Leaves a grant in the libvirtd at `uri`, and gives the first label of that host's name.
pub fn leave(uri: &str, Domain { name, uuid }: &Domain) -> Result<String, String> {
    let xml = format!(
        "<domain type='qemu'><name>{name}</name><uuid>{uuid}</uuid>\
         <memory unit='MiB'>1</memory><os><type>hvm</type></os></domain>"
    );
    let output = virsh(uri, "hostname; define /proc/self/fd/0", &xml)?;
    Ok(output.split(['.', '\n']).next().unwrap_or_default().into())
}

/// Removes a grant from this host's libvirtd, and says whether it was there.
pub fn take(connection: &mut Connection, grant: &Domain) -> Result<bool, decant_libvirt::Error> {
    match connection.undefine(grant) {
        Err(error) if error.is_no_domain() => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

/// Removes a grant from the libvirtd at `uri`, unless the destination has taken it.
pub fn withdraw(uri: &str, grant: &Domain) {
    _ = virsh(uri, &format!("undefine {}", grant.uuid), "");
}

fn virsh(uri: &str, commands: &str, input: &str) -> Result<String, String> {
    let run = || {
        let mut child = Command::new("timeout")
            .args([VIRSH_TIMEOUT, "virsh", "--quiet", &format!("--connect={uri}"), commands])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()?;
        // If virsh has exited already, its own words say why.
        _ = child.stdin.take().expect("it is piped").write_all(input.as_bytes());
        child.wait_with_output()
    };
    let output = run().map_err(|error| format!("cannot run virsh: {error}"))?;
    let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
    match output.status.success() {
        true => Ok(text(&output.stdout)),
        false => {
            Err(format!("virsh failed on {uri} ({}): {}", output.status, text(&output.stderr)))
        }
    }
}
