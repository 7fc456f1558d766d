//! QEMU's own stream, between hosts that have been given nothing for it.

use anyhow::{Result, ensure};
use decant_api::MigrationEngine::Libvirt;
use decant_api::{Migration, Milestone, Parameters, Phase};
use decant_lab::libvirt::Rig;
use decant_lab::testbed::Options;

use crate::arrival::{send, start_bare};
use crate::qemu::in_sandbox;

/// The hosts have no `trust_peers` and no certificates for QEMU, and libvirt's ports are shut.
fn start_hosts(suite: &str, options: Options) -> Result<Rig> {
    let options = Options { debian: vec![suite.into()], ..options };
    let rig = Rig::start_with(2, 10.0, options, |it| it.retain(|key, _| key != "trust_peers"))?;
    rig.run("b", "nft add table shut")?;
    rig.run("b", "nft add chain shut input { type filter hook input priority 0 ; }")?;
    rig.run("b", "nft add rule shut input tcp dport { 16509, 49152-49215 } tcp flags == syn drop")?;
    rig.testbed.start_agents()?;
    Ok(rig)
}

fn complete(rig: &Rig, name: &str, parameters: Parameters) -> Result<Migration> {
    let ended = rig.await_end(send(rig, name, Libvirt, parameters)?)?;
    ensure!((ended.phase, ended.engine) == (Phase::Completed, Libvirt), "{ended:?}");
    ensure!(rig.settle(name)? == Some("b"));
    rig.testbed.insist(async |api| api.migration(ended.id).await)
}

#[test]
fn the_stream_needs_no_setting_and_shows_its_true_connections_and_no_postcopy() {
    in_sandbox(|options| shows_true_figures(&start_hosts("trixie", options)?, (1, 1)));
}

/// The main channel carries no page.
#[test]
fn under_qemu_11_the_stream_has_the_connections_that_were_asked_for() {
    in_sandbox(|options| shows_true_figures(&start_hosts("forky", options)?, (5, 6)));
}

fn shows_true_figures(rig: &Rig, shown_and_relayed: (u8, usize)) -> Result<()> {
    start_bare(rig, "web", Libvirt, "")?;
    rig.settle("web")?;
    // What these promise must then work.
    for check in ["doctor", "host drain a --dry-run"] {
        let output = rig.testbed.cli()?.args(check.split(' ')).output()?;
        ensure!(output.status.success(), "{output:?}");
    }
    let moved = complete(rig, "web", Parameters { streams: 5, ..Parameters::default() })?;
    assert_eq!((moved.parameters.streams, moved.stream_addresses.len()), shown_and_relayed);
    // An end's event comes once it is stored.
    let events = rig.retry("the end's event", || {
        let events = format!("{:?}", rig.testbed.insist(async |api| api.events().await)?);
        ensure!(events.contains("phase: Completed"), "{events}");
        Ok(events)
    })?;
    assert!(!events.contains("phase: Postcopy"), "{events}");
    Ok(())
}

/// A controller that lacks the source's figure works the downtime out from the timeline.
#[test]
fn the_timeline_has_the_pause_where_qemu_began_it() {
    in_sandbox(|options| {
        let rig = start_hosts("trixie", options)?;
        start_bare(&rig, "web", Libvirt, "")?;
        rig.settle("web")?;
        // QEMU then sends most of the guest in a pause of a second or more.
        let _slow = rig.testbed.host("a").with_link(|link| link.slow(None, 0.003))?;
        let parameters = Parameters { max_downtime_ms: 60_000, ..Parameters::default() };
        let moved = complete(&rig, "web", parameters)?;
        let at = |wanted| moved.timeline.iter().find(|it| it.milestone == wanted).unwrap().at_us;
        let until_the_end_us = at(Milestone::Ended) - at(Milestone::Paused);
        assert!(moved.stats.downtime_us.unwrap() <= until_the_end_us + 200_000, "{moved:?}");
        Ok(())
    });
}

#[test]
fn xml_that_is_not_known_to_be_safe_still_needs_consent() {
    in_sandbox(|options| {
        let rig = start_hosts("trixie", options)?;
        let own_socket = "<serial type='unix'><source mode='bind' path='/run/web.sock'/></serial>";
        start_bare(&rig, "web", Libvirt, own_socket)?;
        rig.retry("the reason", || {
            let listed = rig.testbed.insist(async |api| api.vms().await)?;
            let is_refused = |it: &decant_api::Vm| {
                let why = it.spec.why_not_decant().unwrap_or_default();
                it.spec.engine().is_none()
                    && why.contains("web.sock")
                    && why.contains("trust_peers")
            };
            ensure!(listed.iter().any(is_refused), "{listed:?}");
            Ok(())
        })
    });
}
