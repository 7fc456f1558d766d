//! The notes that a source's libvirt leaves for the destination's, which are XML too.

use crate::writer::{Edits, escaped};
use crate::xml::{child, is_named, parse_document};
use crate::{Domain, Error, JobStats, Parameter};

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

/// Adds the note that has Prepare export the copied disks, each with its target and its size.
pub fn with_copied_disks<'a>(
    cookie: &str,
    disks: impl Iterator<Item = (&'a str, u64)>,
) -> Result<String, Error> {
    let note = |(target, bytes)| format!("<disk target='{}' capacity='{bytes}'/>", escaped(target));
    with_note(cookie, "nbd", &format!("<nbd>{}</nbd>", String::from_iter(disks.map(note))))
}

/// Adds the note that gives Prepare the guest's lock state, under the lock manager of that name.
pub fn with_lock_state(cookie: &str, manager: &str, state: &str) -> Result<String, Error> {
    let (manager, state) = (escaped(manager), escaped(state));
    let note = format!("<lockstate driver='{manager}'><leases>{state}</leases></lockstate>");
    with_note(cookie, "lockstate", &note)
}

/// Adds the definition that Finish is to write. Perform's `cookie` may be empty.
pub fn with_definition(cookie: &str, domain: &Domain, definition: &str) -> Result<String, Error> {
    let note = Edits::default().write(parse_document(definition, "domain")?.root_element());
    match cookie.trim_end_matches('\0') {
        "" => Ok(cookie_of(&domain.name, &domain.uuid.to_string(), &note)),
        cookie => with_note(cookie, "domain", &note),
    }
}

/// Removes from Prepare's cookie the request for each disk's bitmaps, unless that disk `is_copied`, by its
/// target. Perform has QEMU's stream carry only the bitmaps that are left.
pub fn with_bitmaps_of(cookie: &str, is_copied: impl Fn(&str) -> bool) -> Result<String, Error> {
    let document = parse_document(cookie.trim_end_matches('\0'), "qemu-migration")?;
    let (root, mut edits) = (document.root_element(), Edits::default());
    let disks = child(root, "blockDirtyBitmaps").into_iter().flat_map(|list| list.children());
    edits.remove(disks.filter(|disk| disk.attribute("target").is_some_and(|it| !is_copied(it))));
    Ok(edits.write(root) + "\0")
}

/// Puts `note` in the place of any element of that name.
fn with_note(cookie: &str, name: &str, note: &str) -> Result<String, Error> {
    let document = parse_document(cookie.trim_end_matches('\0'), "qemu-migration")?;
    let (root, mut edits) = (document.root_element(), Edits::default());
    edits.remove(root.children().filter(|it| is_named(*it, name)));
    edits.append(root, note);
    Ok(edits.write(root) + "\0")
}

/// The job's statistics in Perform's cookie. `stopped` is when the guest was paused, in ms since 1970.
pub fn cookie_statistics(cookie: &str) -> JobStats {
    let Ok(document) = parse_document(cookie.trim_end_matches('\0'), "qemu-migration") else {
        return JobStats::default();
    };
    let figures =
        child(document.root_element(), "statistics").into_iter().flat_map(|it| it.children());
    let named = figures.filter_map(|it| {
        Some((it.tag_name().name().into(), Parameter::Number(it.text()?.parse().ok()?)))
    });
    JobStats(named.collect())
}

/// Stands in for the cookie of a Perform whose reply is lost.
///
/// Finish takes the definition from it. And only with `<nbd/>` does it stop the server through which
/// disks were copied, and through which anyone could write to them. With no such server it only logs.
pub fn perform_cookie(name: &str, uuid: &str, definition: Option<&str>) -> String {
    // libvirt has refused a definition that does not parse.
    let definition = definition.and_then(|it| parse_document(it, "domain").ok());
    let definition = definition.map(|it| Edits::default().write(it.root_element()));
    cookie_of(name, uuid, &format!("{}<nbd/>", definition.unwrap_or_default()))
}

fn cookie_of(name: &str, uuid: &str, notes: &str) -> String {
    // The destination only checks that the host is not itself.
    format!(
        "<qemu-migration><name>{}</name><uuid>{uuid}</uuid><hostname>decant</hostname>\
         <hostuuid>{uuid}</hostuuid>{notes}</qemu-migration>\0",
        escaped(name),
    )
}
