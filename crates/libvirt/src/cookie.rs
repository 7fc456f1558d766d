//! The notes that a source's libvirt leaves for the destination's, which are XML too.

use crate::writer::{Edits, escaped};
use crate::xml::{is_named, parse_document};
use crate::{Domain, Error};

/// What Begin writes for a live migration. libvirt names in `<feature>` whatever else it insists on.
const NOTES: [&str; 9] = [
    "name",
    "uuid",
    "hostname",
    "hostuuid",
    "feature",
    "lockstate",
    "cpu",
    "allowReboot",
    "capabilities",
];

/// A peer's migration cookie, written afresh with only the notes that Prepare needs.
///
/// The leases in `<lockstate>` go too: they name files for sanlock to write to, and without them
/// it takes those of the domain's XML.
pub fn rewrite_cookie(cookie: &str) -> Result<String, Error> {
    let document = parse_document(cookie.trim_end_matches('\0'), "qemu-migration")?;
    let (root, mut edits) = (document.root_element(), Edits::default());
    let notes = || root.children().filter(|it| it.is_element());
    edits.remove(notes().filter(|it| !NOTES.iter().any(|name| is_named(*it, name))));
    edits.remove(notes().filter(|it| is_named(*it, "lockstate")).flat_map(|it| it.children()));
    Ok(edits.write(root) + "\0")
}

/// Stands in for the cookie of a Perform whose reply is lost. Finish needs only the definition from it.
pub fn perform_cookie(Domain { name, uuid }: &Domain, definition: &str) -> Result<String, Error> {
    let definition = Edits::default().write(parse_document(definition, "domain")?.root_element());
    // The destination only checks that the host is not itself.
    Ok(format!(
        "<qemu-migration><name>{}</name><uuid>{uuid}</uuid><hostname>decant</hostname>\
         <hostuuid>{uuid}</hostuuid>{definition}</qemu-migration>\0",
        escaped(name)
    ))
}
