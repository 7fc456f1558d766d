//! The checks of the controllers and the hosts, as an operator reaches them from here.

use std::fmt::Display;
use std::io;
use std::net::SocketAddr;

use decant_api::RevocationList;
use decant_api::agent::Report;
use decant_api::controller::Host;
use decant_fleet::export::printable;
use decant_http::{AgentClient, ControllerClient, certificate_expiry, probe_port};
use decant_trust::{Crl, Identity, Principal};
use futures_util::{StreamExt, stream};

use super::{Finding, Outcome, Severity, check_expiry, failed, ok, warning};
use crate::commands::host::{NEEDS_CONFIRM, RULES_GONE};
use crate::session::SessionArgs;
use crate::{Error, show};

const HOSTS_AT_ONCE: usize = 64;
const DRAINS_AT_ONCE: usize = 8;

/// Checks the controllers and their hosts. There are no findings unless a controller was named.
pub async fn check_all(session: &SessionArgs) -> Vec<Finding> {
    let (addresses, unfound) = session.controllers();
    let mut findings = Vec::from_iter(unfound.into_iter().map(|it| failed(it).of("operator")));
    if addresses.is_empty() {
        return findings;
    }
    let identity = match session.identity() {
        Ok(identity) => identity,
        Err(error) => return vec![failed(error).of("operator")],
    };
    let identity = identity.as_ref();
    findings
        .extend(identity.map(|it| it.expiry().map_or_else(failed, check_expiry).of("operator")));
    for &address in &addresses {
        let outcome = check_connection(address, &Principal::controller(), identity).await;
        let outcome = outcome.unwrap_or_else(|error| {
            failed(format!("{error}; run `decant doctor` on that machine"))
        });
        findings.push(outcome.of(format!("controller {address}")));
    }
    let controller = ControllerClient::any_of(&addresses, identity);
    match controller.hosts().await {
        Ok(all) => {
            findings.extend(hosts(&all, identity).await);
            findings.extend(migration_addresses(&controller, &all).await);
            findings.extend(drains(&controller, &all).await);
            if let Some(identity) = identity {
                findings.extend(revocations(&addresses, &all, identity).await);
            }
        }
        Err(error) => findings.push(failed(Error::from(error)).of("hosts")),
    }
    findings
}

/// One finding for each unhealthy host, and one for all the rest.
async fn hosts(all: &[Host], identity: Option<&Identity>) -> Vec<Finding> {
    let reports = stream::iter(all).map(|it| host(it, identity)).buffered(HOSTS_AT_ONCE);
    let (mut findings, mut well) = (Vec::new(), Vec::new());
    for (host, report) in all.iter().zip(reports.collect::<Vec<_>>().await) {
        match report {
            Ok(report) => well.push(report),
            Err(outcome) => findings.push(outcome.of(format!("host {}", host.name))),
        }
    }
    let summary = match all.len() {
        0 => warning("there are none; see `decant host add`"),
        count => {
            let severity = if well.len() == count { ok } else { warning };
            severity(format!("{} of {count} passed every check", well.len()))
        }
    };
    findings.push(summary.of("hosts"));
    if let Some(witness) = all.iter().find(|it| it.needs_confirm) {
        findings.push(
            warning(format!("{NEEDS_CONFIRM}; {RULES_GONE}")).of(format!("host {}", witness.name)),
        );
    }
    let is_loopback =
        |host: &&Host| host.migration_address.unwrap_or(host.address.ip()).is_loopback();
    if !all.iter().all(|host| is_loopback(&host)) {
        findings.extend(all.iter().filter(is_loopback).map(|Host { name, address, .. }| {
            let advice = "`decant host add` it again, by an address that they can";
            failed(format!("other hosts cannot reach it at {address}; {advice}"))
                .of(format!("host {name}"))
        }));
    }
    let (apart, rest): (Vec<_>, Vec<_>) = all.iter().partition(|it| it.migration_address.is_some());
    if let (Some(one), Some(other)) = (apart.first(), rest.first()) {
        let mixed = format!(
            "`{}` has a migration address, but `{}` and {} more have none; see `decant host add --migration-address`",
            one.name,
            other.name,
            rest.len() - 1
        );
        findings.push(warning(mixed).of("migration network"));
    }
    let one_way = show::versions::no_way_back_in(&show::versions::of_hosts(all));
    findings.extend(one_way.map(|harm| warning(harm).of("QEMU")));
    if let Some(odd) = well.iter().find(|it| it.features != well[0].features) {
        let [one, other] = [&well[0], odd].map(|it| format!("`{}` has {:?}", it.host, it.features));
        let advice = "they may refuse each other's VMs; give them one release and one `zero_pages`";
        findings.push(warning(format!("{one} and {other}: {advice}")).of("stream features"));
    }
    findings
}

/// The migration addresses that no other host reaches.
async fn migration_addresses(controller: &ControllerClient, all: &[Host]) -> Vec<Finding> {
    let check = async |Host { name, .. }: &Host| {
        let outcomes = match controller.check_migration_address(name).await {
            Ok(checks) => checks.iter().map(|it| failed(printable(&it.detail))).collect(),
            Err(error) => vec![warning(format!("its migration address was not tried: {error}"))],
        };
        Vec::from_iter(outcomes.into_iter().map(|it| it.of(format!("host {name}"))))
    };
    let apart = all.iter().filter(|host| host.reachable && host.migration_address.is_some());
    stream::iter(apart).map(check).buffered(HOSTS_AT_ONCE).concat().await
}

/// What a dry run of each host's drain finds blocked, or refused as for a missing mount.
async fn drains(controller: &ControllerClient, all: &[Host]) -> Vec<Finding> {
    // While a host is out, or there is only one, a lack of room says nothing of the night.
    let is_whole = all.len() > 1 && all.iter().all(|host| host.reachable && !host.cordoned);
    let blocked = if is_whole { failed } else { warning };
    let check = async |host: &Host| {
        let outcomes = match controller.drain_plan(&host.name).await {
            Ok(plan) => {
                let doubts = show::doubts(plan.moves.iter().map(|it| (&*it.vm, &it.doubt)));
                let lines = doubts + &show::refusals(&plan.refusals);
                let blockers = show::blockers(&plan.blockers, "\n");
                let blockers = blockers.lines().map(|it| blocked(it.to_owned()));
                blockers.chain(lines.lines().skip(1).map(warning)).collect()
            }
            Err(error) => vec![warning(format!("its dry run failed: {error}"))],
        };
        Vec::from_iter(outcomes.into_iter().map(|it| it.of(format!("drain of {}", host.name))))
    };
    // A cloud empties its own hosts.
    let occupied = all.iter().filter(|host| host.reachable && host.vms > 0 && host.cloud.is_none());
    stream::iter(occupied).map(check).buffered(DRAINS_AT_ONCE).concat().await
}

/// Names the daemons that lack the newest revocation list, if there is a list.
async fn revocations(
    controllers: &[SocketAddr],
    hosts: &[Host],
    identity: &Identity,
) -> Option<Finding> {
    let of_controller = async |&address| {
        let list = ControllerClient::new(address, Some(identity)).revocations().await;
        (format!("controller {address}"), list)
    };
    let of_host = async |host: &Host| {
        let list = AgentClient::new(&host.name, host.address, Some(identity)).revocations().await;
        (format!("host `{}`", host.name), list)
    };
    let of_hosts = stream::iter(hosts).map(of_host).buffered(HOSTS_AT_ONCE);
    let answers: Vec<_> =
        stream::iter(controllers).then(of_controller).chain(of_hosts).collect().await;
    let signed_number = |list: &RevocationList| {
        Crl::parse(&list.pem).ok().filter(|crl| identity.trusts(crl)).map(|crl| crl.number())
    };
    let theirs = answers.iter().filter_map(|(_, list)| signed_number(list.as_ref().ok()?));
    let newest = theirs.chain(identity.crl().map(|crl| crl.number())).max()?;
    let (mut behind, mut silent) = (Vec::new(), Vec::new());
    for (name, answer) in answers {
        match answer {
            Ok(list) if signed_number(&list) == Some(newest) => {}
            Err(decant_http::Error::Unanswered { .. }) => silent.push(name),
            Ok(_) | Err(decant_http::Error::Refused(_)) => behind.push(name),
        }
    }
    let outcome = match (behind.join(", "), silent.join(", ")) {
        (behind, _) if !behind.is_empty() => failed(format!(
            "list {newest} has not reached {behind}; run `decant certs publish-revocations --dir DIR`, which says why"
        )),
        (_, silent) if !silent.is_empty() => {
            warning(format!("cannot tell whether list {newest} has reached {silent}"))
        }
        _ => ok(format!("every daemon enforces list {newest}")),
    };
    Some(outcome.of("revocations"))
}

async fn host(host: &Host, identity: Option<&Identity>) -> Result<Report, Outcome> {
    if !host.reachable {
        return Err(failed(show::unreachable_reason(host)));
    }
    let not_from_here = |error: &dyn Display| {
        warning(format!("{error}; the controller reaches it, so check from there"))
    };
    let certificate =
        check_connection(host.address, &Principal::Host(host.name.clone()), identity).await;
    let certificate = certificate.map_err(|error| match is_refusal(&error) {
        // The controller's connection may be older than the fault. Those of other hosts are not.
        true => failed(format!("{error}; run `decant doctor` on that machine")),
        false => not_from_here(&error),
    })?;
    let report = AgentClient::new(&host.name, host.address, identity).report().await;
    let report = report.map_err(|error| not_from_here(&error))?;
    if let Some(why) = &report.unlisted {
        return Err(failed(format!(
            "it cannot be drained: {}",
            why.replace(char::is_control, " ")
        )));
    }
    // A VM that runs has a reason only if its agent cannot move it.
    let running = report.vms.iter().filter(|vm| vm.state == decant_api::VmState::Running);
    if let Some(why) = running.filter_map(|vm| vm.reason.as_ref()).next() {
        return Err(failed(why.replace(char::is_control, " ")));
    }
    // Only the hosts need reach a migration network.
    if host.migration_address.is_none() {
        let streams = SocketAddr::new(host.address.ip(), report.stream_port);
        probe_port(streams).await.map_err(|error| {
            failed(format!("its stream port, {streams}: {error}; open it to the other hosts"))
        })?;
    }
    if certificate.severity != Severity::Ok {
        return Err(certificate);
    }
    show::unbelieved_room(host).map_or(Ok(report), |advice| Err(warning(advice)))
}

/// Whether TLS failed a connection that the network had carried.
fn is_refusal(error: &io::Error) -> bool {
    error.raw_os_error().is_none()
        && matches!(error.kind(), io::ErrorKind::Other | io::ErrorKind::PermissionDenied)
}

async fn check_connection(
    address: SocketAddr,
    who: &Principal,
    identity: Option<&Identity>,
) -> io::Result<Outcome> {
    match identity {
        Some(identity) => certificate_expiry(address, who, identity).await.map(check_expiry),
        None => probe_port(address).await.map(|()| ok("it takes connections")),
    }
}
