//! The checks of this machine's libvirt, and how each of its domains would be moved.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use decant_api::MigrationEngine;
use decant_api::seeds::SeedOrigin;
use decant_domain::{
    Activity, Confinement, Found, Libvirt, SeedFile, SetAside, Stock, Survey, set_aside_files,
};
use decant_domain::{Role, Unsettled, find_qemu};

use super::{Finding, Outcome, failed, ok, warning};
use crate::{show, units};

pub fn check(libvirt: &Libvirt) -> Vec<Finding> {
    // The survey reports a libvirtd that does not answer.
    let confinement = libvirt.confinement().unwrap_or(Confinement::None);
    let mut findings = vec![engine(libvirt, confinement).of("vmm.libvirt")];
    findings.extend(Libvirt::check_hook().err().map(|why| failed(why.to_string()).of("hook")));
    findings.extend(peer_writes(libvirt).map(|it| it.of("directories")));
    findings.extend(libvirt.proxy_socket.as_deref().map(|it| proxy(it).of("decant-proxy")));
    findings.extend(old_files().into_iter().map(|it| it.of("set-aside file")));
    findings.extend(seeds().map(|outcome| outcome.of("seed")));
    let is_proxied = libvirt.proxy_socket.is_some();
    let survey = if is_proxied { Survey::for_callers(libvirt) } else { Survey::open(libvirt) };
    match survey.and_then(|mut survey| survey.scan(|_| false)) {
        Ok(found) => {
            let (count, socket) = (found.len(), libvirt.socket.display());
            findings.push(ok(format!("it runs {count} domains, at {socket}")).of("libvirtd"));
            let check = |it: &Found| domain(it, is_proxied).of_domain(&it.name);
            findings.extend(found.iter().map(check));
            findings.extend(found.iter().filter_map(|it| unused_log(libvirt, it)));
            findings.extend(ownerless_state(libvirt).map(|outcome| outcome.of("guest state")));
            findings.extend(outlook(libvirt, &found).map(|outcome| outcome.of("QEMU")));
            findings.extend(free_pages(&found).map(|it| it.of("free pages")));
            findings.extend(unserved(libvirt, &found).map(|it| it.of("network disks")));
        }
        Err(error) => {
            findings.push(failed(format!("{error}; start it, or set `socket`")).of("libvirtd"))
        }
    }
    findings
}

fn engine(libvirt: &Libvirt, confinement: Confinement) -> Outcome {
    if let Some(dir) = libvirt.directories.iter().find(|dir| !dir.is_dir()) {
        return failed(format!("{} does not exist; mount the VMs' storage there", dir.display()));
    }
    match Libvirt::check_forced_tls() {
        Ok(None) => {}
        Ok(Some(cause)) => {
            return warning(format!("only libvirt's own migration is used: {cause}"));
        }
        Err(cause) => return failed(cause),
    }
    match libvirt.check_destination() {
        Ok(()) => match confinement.check_engine() {
            Ok(()) => {
                ok(format!("decant's engine can move domains in and out, under {confinement}"))
            }
            Err(cause) => warning(format!("only libvirt's own migration is used: {cause}")),
        },
        Err(cause) if libvirt.inject => failed(cause),
        Err(cause) => warning(format!("{cause}, so only libvirt's own migration is used")),
    }
}

/// A domain that needs QEMU's dirty log has the cause in its own finding.
fn unused_log(libvirt: &Libvirt, found: &Found) -> Option<Finding> {
    let cause = libvirt.why_log_is_unused(&found.name, &found.settings)?;
    let harm = "page tables would track its writes, so its postcopy may be long";
    Some(warning(format!("{harm}: {cause}")).of_domain(&found.name))
}

fn outlook(libvirt: &Libvirt, found: &[Found]) -> impl Iterator<Item = Outcome> {
    let domains = Vec::from_iter(found.iter().map(|domain| (&*domain.name, &domain.demands)));
    let unknown = |error| vec![format!("its machine types are not known: {error}")];
    libvirt.outlook(&domains).unwrap_or_else(unknown).into_iter().map(warning)
}

/// Advice, and no warning: these domains move as safely as the others.
fn free_pages(found: &[Found]) -> Option<Outcome> {
    let lacking = found.iter().filter(|it| it.lacks_free_page_reporting);
    let names = Vec::from_iter(BTreeSet::from_iter(lacking.map(|it| it.name.as_str()))).join(", ");
    (!names.is_empty()).then(|| {
        ok(format!(
            "these would have less to send with freePageReporting='on' in <memballoon>, from their \
             next start: {names}"
        ))
    })
}

/// Only the first domain whose storage server is down, since each look at such a server takes seconds.
fn unserved(libvirt: &Libvirt, found: &[Found]) -> Option<Outcome> {
    let started = |it: &&Found| !matches!(it.activity, Activity::Starting | Activity::Incoming);
    found.iter().filter(started).find_map(|it| {
        let error = libvirt.check_storage_servers(it).err()?;
        Some(failed(format!("{} would block a drain: {error}", it.name)))
    })
}

/// The package leaves the proxy running, so after an upgrade it lacks the latest checks.
fn proxy(socket: &Path) -> Outcome {
    let is_current = decant_proxy::program_behind(socket)
        .and_then(|program| Ok(fs::read(program)? == fs::read("/proc/self/exe")?));
    let socket = socket.display();
    match is_current {
        Ok(true) => ok(format!("this program listens on {socket}")),
        Ok(false) => failed(
            "the proxy runs another program than this, as after an upgrade, and may move a guest \
             onto a wrong disk; run `systemctl restart decant-proxy` when no migration is open",
        ),
        Err(error) => warning(format!(
            "cannot tell what listens on {socket}: {error}; see `systemctl status decant-proxy`"
        )),
    }
}

fn moves_in_doubt() -> impl Iterator<Item = Outcome> {
    decant_domain::unsettled().into_iter().filter_map(|Unsettled { domain, role, .. }| {
        let Role::Destination { source, .. } = role else { return None };
        // A move that is under way has one.
        find_qemu(&domain).ok().flatten().is_none().then(|| {
            warning(format!(
                "`{}` cannot start here until this host knows what became of its copy on `{source}`; see \
                 `decant vm resolve --help`",
                domain.name
            ))
        })
    })
}

/// libvirt gives such variables to the next domain of that name.
fn ownerless_state(libvirt: &Libvirt) -> impl Iterator<Item = Outcome> {
    libvirt.ownerless_state().unwrap_or_default().into_iter().map(|path| {
        warning(format!(
            "{} has UEFI variables or TPM keys of no domain on this host; if its guest has moved \
             or is deleted, and no other host shares that directory, remove it",
            path.display()
        ))
    })
}

/// No warning: each only saves a move time, and none keeps space from one.
fn seeds() -> impl Iterator<Item = Outcome> {
    Stock::take().seeds.into_iter().map(
        |SeedFile { domain, path, origin, bytes, booked_bytes, expires_ms, .. }| {
            let (vm, path, size) =
                (domain.name, path.display(), units::bytes(bytes + booked_bytes));
            let what =
                if origin == SeedOrigin::Ahead { "a copy ahead" } else { "a failed move's copy" };
            ok(match expires_ms.map(|ms| UNIX_EPOCH + Duration::from_millis(ms)) {
                Some(expires) => {
                    let left = expires.duration_since(SystemTime::now()).unwrap_or_default();
                    let left = humantime::format_duration(Duration::from_secs(left.as_secs()));
                    format!(
                        "{path} is {what} of `{vm}`'s disk, and takes {size} for another {left}"
                    )
                }
                None => format!("{path} is {what} of `{vm}`'s disk, and takes {size}"),
            })
        },
    )
}

/// decant removes no file that holds data, so an operator must.
fn old_files() -> Vec<Outcome> {
    let in_doubt = decant_domain::files_in_doubt();
    let describe = |SetAside { path, bytes, .. }| {
        if in_doubt.contains(&path) {
            return warning(format!(
                "{} is from a move that did not complete, and may be the guest's only copy; if no \
                 other host has that guest, `decant vm resolve NAME --resume --local` puts it back",
                path.display()
            ));
        }
        let (size, path) = (units::bytes(bytes), path.to_string_lossy().replace('\'', r"'\''"));
        warning(format!(
            "an old file takes {size}; `decant host clean` removes an old disk once that is safe. Or, if nobody needs it, run: rm '{path}'"
        ))
    };
    match set_aside_files() {
        Ok(files) => files.into_iter().map(describe).chain(moves_in_doubt()).collect(),
        Err(error) => vec![warning(format!("cannot list them: {error}"))],
    }
}

/// libvirt follows links and headers as root, and any host can write them on the shared storage.
fn peer_writes(libvirt: &Libvirt) -> impl Iterator<Item = Outcome> {
    let links = libvirt.directories.iter().map(|it| libvirt.check_inert(it));
    let needs_hook = !libvirt.directories.is_empty() && !libvirt.trusts_sources();
    let causes = links.chain(needs_hook.then(Libvirt::check_chains_hook)).filter_map(Result::err);
    causes.map(|cause| if libvirt.trusts_sources() { warning(cause) } else { failed(cause) })
}

fn domain(Found { settings, activity, .. }: &Found, is_proxied: bool) -> Outcome {
    let why = settings.why.as_deref();
    match (activity, settings.engine) {
        (Activity::Stopped(reason), _) => {
            warning(format!("it cannot move until it runs: {reason}"))
        }
        (Activity::Starting | Activity::Incoming, _) => ok("it has not started yet"),
        (_, Some(MigrationEngine::Decant)) => ok("it would be moved by decant"),
        (_, Some(engine)) => warning(format!("it would be moved by {}", show::engine(engine, why))),
        (_, None) if is_proxied => warning(format!(
            "the proxy would leave its move to libvirt, or refuse it: {}",
            why.unwrap_or_default()
        )),
        (_, None) => failed(format!("it would block a drain: {}", why.unwrap_or_default())),
    }
}
