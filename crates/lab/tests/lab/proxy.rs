//! `decant proxy`, driven by stock `virsh` alone.

use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use decant_api::agent::{Attempt, IncomingDomain, Offer};
use decant_api::controller::MigrateVm;
use decant_api::{BrownoutMiss, Migration, MigrationId, Milestone, Parameters, Phase, Postcopy};
use decant_api::{MigrationEngine, ProblemKind, word};
use decant_http::AgentClient;
use decant_lab::libvirt::{Domain, Guest, Kind, Rig};
use decant_lab::testbed::{Libvirtd, QEMU_UID, Testbed};
use decant_trust::Principal;

use crate::qemu::in_sandbox;

const NAME: &str = "web";
const LIBVIRT_SOCKET: &str = "/run/libvirt/libvirt-sock";
const AS_NOVA: &str = "--live --p2p --persistent --undefinesource";

/// In MiB a second. No move gets through precopy by itself at this rate.
const CRAWLING: &str = "--bandwidth 1";
const AS_NOVAS: &str =
    "http://openstack.org/xmlns/libvirt/nova/1.1 --key nova --set <instance/> --live";

/// Two hosts with proxies, and a domain on one of them.
struct Site<'a> {
    rig: &'a Rig,
    guest: Guest<'a>,
}

/// One move, while its `virsh migrate` is running.
#[derive(Clone, Copy)]
struct Move<'a> {
    rig: &'a Rig,
    from: &'static str,
    to: &'static str,
    /// The epoch of the move before.
    after: u64,
}

fn with_site(kind: Kind, test: impl FnOnce(&mut Site) -> Result<()>) {
    with_site_under("trixie", kind, test);
}

fn with_site_under(suite: &str, kind: Kind, test: impl FnOnce(&mut Site) -> Result<()>) {
    in_sandbox(|mut options| {
        options.debian = vec![suite.into()];
        let rig = Rig::start_proxied(2, 10.0, options)?;
        let mut domain = Domain::new(0, kind, 384, 2);
        domain.name = NAME.into();
        let guest = Guest::boot(&rig, "a", domain)?;
        rig.testbed.start_agents()?;
        let mut site = Site { rig: &rig, guest };
        test(&mut site).inspect_err(|_| show_logs(&rig))?;
        let tally = site.guest.finish()?;
        ensure!(tally.checks > 0 && tally.failures.is_empty(), "{tally:?}");
        Ok(())
    });
}

fn show_logs(rig: &Rig) {
    for log in ["a", "a-proxy", "b", "b-proxy"] {
        let text = fs::read_to_string(rig.testbed.options.logs.join(log).with_extension("log"));
        eprintln!("{log}:\n{}", text.unwrap_or_default());
    }
}

fn virsh(socket: &str, arguments: &str) -> String {
    format!("virsh --quiet --connect qemu+unix:///system?socket={socket} {arguments}")
}

fn assert_refused(outcome: Result<String>, words: &str) {
    assert!(outcome.as_ref().is_err_and(|it| it.to_string().contains(words)), "{outcome:?}");
}

impl<'a> Site<'a> {
    fn next_move(&self) -> Move<'a> {
        let (rig, from) = (self.rig, self.guest.host);
        let to = if from == "a" { "b" } else { "a" };
        let log = rig.testbed.log.read();
        let epochs = log.reports.values().flat_map(|it| &it.migrations).map(|it| it.epoch);
        Move { rig, from, to, after: epochs.max().unwrap_or(0) }
    }

    /// Runs `virsh migrate` through the proxy, and `meanwhile` once it is in precopy. Gives what virsh
    /// said, and what the source's agent did.
    fn migrate(
        &self,
        manner: &str,
        meanwhile: impl FnOnce(Move) -> Result<()>,
    ) -> Result<(Result<String>, Migration)> {
        let it = self.next_move();
        let command = format!("migrate {manner} {NAME} qemu+tcp://{}/system", it.to);
        let said = thread::scope(|scope| {
            let virsh = scope.spawn(|| it.virsh(&command));
            let has_begun = |it: &Migration| it.stats.sent_bytes > 0;
            let is_ready = || virsh.is_finished() || it.is_on(it.from, has_begun).is_ok();
            self.rig.retry("precopy", || is_ready().then_some(()).context("it has not begun"))?;
            ensure!(!virsh.is_finished(), "virsh is done too soon: {:?}", virsh.join());
            meanwhile(it).map(|()| virsh.join().unwrap())
        })?;
        it.await_on(it.to, "the end", |it| it.phase.is_over())?;
        Ok((said, it.await_on(it.from, "the end", |it| it.phase.is_over())?))
    }

    /// The same, for a move that must succeed.
    fn complete(
        &mut self,
        manner: &str,
        meanwhile: impl FnOnce(Move) -> Result<()>,
    ) -> Result<Migration> {
        let (said, migration) = self.migrate(manner, meanwhile)?;
        ensure!(said.is_ok() && migration.phase == Phase::Completed, "{said:?}, {migration:?}");
        self.guest.expect_on(&migration.destination).map(|()| migration)
    }
}

impl Move<'_> {
    /// Runs virsh through the source's proxy.
    fn virsh(&self, arguments: &str) -> Result<String> {
        self.rig.run(self.from, &virsh(Libvirtd::PROXY_SOCKET, arguments))
    }

    fn order(&self, command: &str, value: impl ToString) -> Result<String> {
        self.virsh(&format!("{command} {NAME} {}", value.to_string()))
    }

    /// Returns once the agent knows. A move fails if that changes while it is set up.
    fn mark_as_novas(&self) -> Result<()> {
        self.order("metadata", AS_NOVAS)?;
        self.rig.retry("the agent to see Nova's mark", || {
            let log = self.rig.testbed.log.read();
            let vms = &log.reports.get(self.from).context("its agent is silent")?.vms;
            let is_clouds = |veto| matches!(veto, Some(decant_api::Veto::Cloud(_)));
            ensure!(vms.iter().any(|it| is_clouds(it.spec.veto())), "it has {vms:?}");
            Ok(())
        })
    }

    /// Waits until a host's agent reports this move so.
    fn await_on(&self, host: &str, what: &str, holds: fn(&Migration) -> bool) -> Result<Migration> {
        self.rig.retry(&format!("{what} on {host}"), || self.is_on(host, holds))
    }

    fn is_on(&self, host: &str, holds: fn(&Migration) -> bool) -> Result<Migration> {
        let log = self.rig.testbed.log.read();
        let known = &log.reports.get(host).context("its agent is silent")?.migrations;
        let it = known.iter().find(|it| it.epoch > self.after).context("it has not begun")?;
        ensure!(holds(it), "it is at {it:?}");
        Ok(it.clone())
    }

    /// Does `work` while the guest runs with pages missing, which a slow link sees to.
    fn in_postcopy(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let heal = self.rig.testbed.host(self.from).with_link(|link| link.slow(None, 0.03))?;
        self.order("migrate-postcopy", "")?;
        self.await_on(self.to, "postcopy", |it| {
            it.timeline.iter().any(|mark| mark.milestone == Milestone::Postcopy)
        })?;
        work()?;
        self.await_on(self.to, "postcopy to go on", |it| !it.phase.is_over())?;
        heal()
    }

    fn restart_proxy(&self) -> Result<()> {
        let host = self.rig.testbed.host(self.from);
        let proxy = host.libvirtd.as_ref().and_then(|it| it.proxy.as_ref()).context("no proxy")?;
        ensure!(proxy.kill()?);
        host.enter(|| proxy.start())?;
        self.rig.retry("the proxy", || self.virsh("list").map(drop))
    }

    fn restart_libvirtd(&self) -> Result<()> {
        let killed = self.rig.testbed.host(self.from).kill_libvirtd()?;
        ensure!(killed.acted);
        (killed.heal)().and_then(|()| self.rig.await_libvirtd(self.from))
    }

    /// Does `work` while a host's agent is dead.
    fn without_agent(&self, host: &str, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let killed = self.rig.testbed.host(host).kill_agent()?;
        ensure!(killed.acted);
        work().and((killed.heal)())
    }

    fn expect_job(&self) -> Result<String> {
        let job = self.order("domjobinfo", "")?;
        ensure!(job.contains("Unbounded") && job.contains("Outgoing migration"), "{job}");
        Ok(job)
    }
}

#[test]
fn virsh_follows_and_steers_decants_moves() {
    with_site(Kind::Nova, |site| {
        let (rig, testbed) = (site.rig, &site.rig.testbed);

        let (said, aborted) = site.migrate(&format!("{AS_NOVA} {CRAWLING}"), |it| {
            let job = it.expect_job()?;
            ensure!(job.contains("Iteration:") && job.contains("384.000 MiB"), "{job}");
            assert_refused(it.order("migrate-postcopy", ""), "VIR_MIGRATE_POSTCOPY");
            it.order("domjobabort", "").map(drop)
        })?;
        assert_refused(said, "operation aborted");
        assert_eq!(
            (aborted.phase, aborted.parameters.bandwidth),
            (Phase::Cancelled, Some(1 << 20))
        );
        site.guest.expect_on("a")?;

        // Nova gives the destination an XML of its own, and needs no controller.
        let (live, inactive) = (site.guest.domain.file("live"), site.guest.domain.file("inactive"));
        let xml = rig.virsh("a", &format!("dumpxml --migratable {NAME}"))?;
        fs::write(&live, xml.replace("</uuid>", "</uuid><title>moved</title>"))?;
        fs::write(&inactive, rig.virsh("a", &format!("dumpxml --inactive {NAME}"))?)?;
        let xmls = format!("--xml {} --persistent-xml {}", live.display(), inactive.display());
        let manner = format!("{AS_NOVA} {CRAWLING} {xmls} --migrateuri tcp://b --parallel");
        ensure!(testbed.control.kill_controllers()?);
        let steered = site.complete(&manner, |it| {
            it.order("migrate-setmaxdowntime", 8000)?;
            it.order("migrate-setspeed", 5000)?;
            it.await_on(it.from, "the end", |it| it.phase.is_over())?;
            testbed.control.start_controllers()
        })?;
        let Parameters { postcopy, max_downtime_ms, bandwidth, .. } = steered.parameters;
        assert_eq!(
            (postcopy, max_downtime_ms, bandwidth),
            (Postcopy::Never, 8000, Some(5000 << 20))
        );
        assert_eq!(rig.virsh("b", &format!("desc --live --title {NAME}"))?, "moved");
        assert_eq!(rig.await_end(steered.id)?.phase, Phase::Completed);

        // virsh asks for postcopy when it hears of the second iteration. No brownout fits in 1 ms.
        site.next_move().order("migrate-setmaxdowntime", 1)?;
        let manner = format!("{AS_NOVA} {CRAWLING} --postcopy --postcopy-after-precopy");
        let forced = site.complete(&manner, |it| it.order("migrate-setspeed", 30).map(drop))?;
        assert_eq!(forced.stats.switchover_reason.unwrap(), "an operator asked for postcopy");
        assert!(forced.stats.brownout_miss.is_none_or(|it| it == BrownoutMiss::Forced));

        // Nova's force-complete is a pause. With no flag for it, the definition stays where it is.
        site.next_move().mark_as_novas()?;
        let (said, _) = site.migrate(&format!("--live --p2p {CRAWLING}"), |it| {
            it.order("suspend", "")?;
            it.order("migrate-setspeed", 5000).map(drop)
        })?;
        said?;
        assert_eq!(rig.settle(NAME)?, Some("b"));
        let defined = |host| rig.virsh(host, "list --all --persistent --name");
        assert_eq!([defined("a")?, defined("b")?], [NAME, ""]);

        // A caller's own suspend only forces its move through.
        let it = Move { from: "b", to: "a", ..site.next_move() };
        let manner = "--live --p2p --bandwidth 1 --timeout 1 --timeout-suspend";
        it.virsh(&format!("migrate {manner} {NAME} qemu+tcp://a/system"))?;
        assert_eq!(rig.virsh("a", &format!("domstate --reason {NAME}"))?, "running (unpaused)");
        site.guest.expect_on("a")
    });
}

#[test]
fn virsh_follows_and_steers_a_move_that_the_engine_declines() {
    with_site(Kind::Plain, |site| {
        let rig = site.rig;
        let mark = "urn:decant:engine --key decant --set <engine>libvirt</engine>";
        rig.virsh("a", &format!("metadata {NAME} --live {mark}"))?;

        let (said, aborted) = site.migrate(&format!("{AS_NOVA} {CRAWLING}"), |it| {
            let job = it.expect_job()?;
            ensure!(job.contains("Normal pages:"), "these are not libvirt's figures: {job}");
            assert_refused(it.order("migrate-postcopy", ""), "VIR_MIGRATE_POSTCOPY");
            it.order("domjobabort", "").map(drop)
        })?;
        assert_refused(said, "operation aborted");
        assert_eq!((aborted.phase, aborted.engine), (Phase::Cancelled, MigrationEngine::Libvirt));
        site.guest.expect_on("a")?;

        let live = site.guest.domain.file("live");
        let xml = rig.virsh("a", &format!("dumpxml --migratable {NAME}"))?;
        fs::write(&live, xml.replace("</uuid>", "</uuid><title>moved</title>"))?;
        let tuning = "--migrateuri tcp://b --parallel --parallel-connections 3 --auto-converge";
        let manner = format!("{AS_NOVA} {CRAWLING} --xml {} {tuning}", live.display());
        let steered = site.complete(&manner, |it| {
            it.order("migrate-setmaxdowntime", 8000)?;
            let set =
                rig.virsh("a", &format!("qemu-monitor-command {NAME} query-migrate-parameters"))?;
            ensure!(set.contains(r#""downtime-limit":8000"#), "QEMU lacks the limit: {set}");
            it.order("migrate-setspeed", 5000).map(drop)
        })?;
        // QEMU 10 can abort when a multifd migration fails.
        assert_eq!((steered.engine, steered.parameters.streams), (MigrationEngine::Libvirt, 1));
        assert_eq!(rig.virsh("b", &format!("desc --live --title {NAME}"))?, "moved");
        let defined = |host| rig.virsh(host, "list --all --persistent --name");
        assert_eq!([defined("a")?, defined("b")?], ["", NAME]);

        // Nova's force-complete is a pause. With no flag for it, the definition stays where it is.
        site.next_move().mark_as_novas()?;
        let (said, forced) = site.migrate(&format!("--live --p2p {CRAWLING}"), |it| {
            it.order("suspend", "")?;
            it.order("migrate-setspeed", 5000).map(drop)
        })?;
        said?;
        assert_eq!((forced.engine, rig.settle(NAME)?), (MigrationEngine::Libvirt, Some("a")));
        assert_eq!([defined("a")?, defined("b")?], ["", NAME]);

        let it = Move { from: "a", to: "b", ..site.next_move() };
        it.virsh(&format!("migrate --live --p2p {NAME} qemu+tcp://b/system"))?;
        site.guest.expect_on("b")
    });
}

#[test]
fn qemu_11_gets_the_callers_connections_and_needs_no_certificate_for_tls() {
    with_site_under("trixie-backports", Kind::Plain, |site| {
        let rig = site.rig;
        let mark = "urn:decant:engine --key decant --set <engine>libvirt</engine>";
        rig.virsh("a", &format!("metadata {NAME} --live {mark}"))?;
        let manner = format!("{AS_NOVA} {CRAWLING} --tls --parallel --parallel-connections 3");
        let moved = site.complete(&manner, |it| {
            let set =
                rig.virsh("a", &format!("qemu-monitor-command {NAME} query-migrate-parameters"))?;
            ensure!(set.contains(r#""multifd-channels":3"#), "{set}");
            it.order("migrate-setmaxdowntime", 8000)?;
            it.order("migrate-setspeed", 5000).map(drop)
        })?;
        assert_eq!((moved.engine, moved.parameters.streams), (MigrationEngine::Libvirt, 3));
        // The main channel is the fourth.
        assert_eq!(moved.stream_addresses.len(), 4);
        Ok(())
    });
}

#[test]
fn a_guest_outlives_the_proxy_and_either_agent_in_precopy() {
    with_site(Kind::Plain, |site| {
        let manner = format!("{AS_NOVA} {CRAWLING}");
        type Fault = fn(Move) -> Result<()>;
        let faults: [(Fault, &str); 4] = [
            (|it| it.restart_proxy(), "error"),
            (|it| it.restart_libvirtd(), "error"),
            (|it| it.without_agent(it.from, || Ok(())), "the guest has stayed on the source"),
            (|it| it.without_agent(it.to, || Ok(())), "the guest has stayed on the source"),
        ];
        for (fault, words) in faults {
            let (said, migration) = site.migrate(&manner, fault)?;
            assert_refused(said, words);
            assert_ne!(migration.phase, Phase::Completed);
            site.guest.expect_on("a")?;
        }

        // A destination that dies while it prepares leaves a QEMU, so libvirt is not asked to try.
        let it = site.next_move();
        let said = thread::scope(|scope| {
            let virsh =
                scope.spawn(|| it.virsh(&format!("migrate {manner} {NAME} qemu+tcp://b/system")));
            it.rig.retry("its QEMU to start", || it.rig.pid("b", NAME))?;
            it.without_agent("b", || Ok(())).map(|()| virsh.join().unwrap())
        })?;
        assert_refused(said, "the guest has stayed on the source");
        site.guest.expect_on("a")?;

        refuses_a_controller(&site.rig.testbed);
        refuses_whom_libvirt_refuses(site.next_move())?;
        refuses_a_peer_with_only_a_certificate(site.rig)?;
        passes_streams_and_descriptors(site.next_move())?;
        site.guest.expect_on("a")
    });
}

#[test]
fn a_guest_outlives_the_proxy_and_either_agent_in_postcopy() {
    with_site(Kind::Plain, |site| {
        let manner = format!("{AS_NOVA} {CRAWLING} --postcopy");
        site.complete(&manner, |it| {
            it.in_postcopy(|| {
                assert_refused(it.order("domjobabort", ""), "not valid");
                it.without_agent(it.from, || {
                    assert_refused(it.order("resume", ""), "decant is migrating");
                    it.expect_job().map(drop)
                })
            })
        })?;
        site.complete(&manner, |it| {
            it.in_postcopy(|| it.without_agent(it.to, || it.expect_job().map(drop)))
        })?;

        site.complete(&manner, |it| it.in_postcopy(|| it.restart_libvirtd()))?;

        // The agent answers the dead proxy's caller.
        site.complete(&manner, |it| {
            it.in_postcopy(|| {
                it.restart_proxy()
                    .map(|()| assert_refused(it.order("domjobabort", ""), "not valid"))
            })
        })
        .map(drop)
    });
}

fn refuses_a_controller(testbed: &Testbed) {
    let request = MigrateVm { destination: Some("b".into()), parameters: None };
    let ordered = testbed.runtime.block_on(testbed.api.migrate_vm(NAME, &request));
    assert_refused(ordered.map(|it| word(it.phase)).map_err(Into::into), "proxy_socket");
}

fn refuses_whom_libvirt_refuses(it: Move) -> Result<()> {
    const GROUP: u32 = 4242;
    it.rig.run(it.from, &format!("chmod 770 {LIBVIRT_SOCKET}"))?;
    it.rig.run(it.from, &format!("chgrp {GROUP} {LIBVIRT_SOCKET}"))?;
    it.restart_proxy()?;
    let migrate = format!("migrate {AS_NOVA} {NAME} qemu+tcp://{}/system", it.to);
    let run = |user: &str, socket, arguments: &str| {
        let outcome = it.rig.run(it.from, &format!("{user} {}", virsh(socket, arguments)));
        outcome.map_err(|error| error.to_string().replace(socket, "SOCKET"))
    };
    let both = |user, arguments: &str| {
        [LIBVIRT_SOCKET, Libvirtd::PROXY_SOCKET].map(|socket| run(user, socket, arguments))
    };
    let ids = format!("setpriv --reuid {QEMU_UID} --regid {QEMU_UID}");
    let (stranger, member) = (format!("{ids} --clear-groups"), format!("{ids} --groups {GROUP}"));
    for (user, arguments, words) in
        [("", format!("--readonly {migrate}"), "read only"), (&stranger, migrate, "denied")]
    {
        let [direct, proxied] = both(user, &arguments);
        assert_eq!(direct, proxied);
        assert!(proxied.as_ref().is_err_and(|it| it.contains(words)), "{proxied:?}");
    }

    // It is libvirtd's socket that judges the caller, whatever the proxy's allows.
    it.rig.run(it.from, &format!("chmod 777 {}", Libvirtd::PROXY_SOCKET))?;
    assert!(both(&stranger, "list --name").iter().all(Result::is_err));
    assert_eq!(both(&member, "list --name"), [Ok(NAME.into()), Ok(NAME.into())]);
    Ok(())
}

fn refuses_a_peer_with_only_a_certificate(rig: &Rig) -> Result<()> {
    let testbed = &rig.testbed;
    let vm = testbed.log.read().reports["a"].vms[0].clone();
    let attempt = Attempt {
        id: MigrationId(1),
        ticket: "0".repeat(32),
        vm: vm.spec,
        epoch: vm.epoch + 1,
        source: "a".into(),
        destination: "b".into(),
        parameters: Parameters::default(),
        timed_by_controller: false,
    };
    let xml = rig.virsh("a", &format!("dumpxml --migratable {NAME}"))?;
    let (cookie, definition, autostart, checkpoints, regions, small_blocks) = Default::default();
    let offer = Offer {
        xml,
        cookie,
        definition,
        autostart,
        checkpoints,
        regions,
        paused_regions: None,
        small_blocks,
        stream: None,
        outlines: Default::default(),
    };
    let identity = testbed.trust.identity(&Principal::Host("a".into()))?;
    let peer = AgentClient::new("b", testbed.host("b").address, identity.as_ref());
    match testbed.runtime.block_on(peer.incoming_granted(&IncomingDomain {
        attempt,
        offer,
        images: Vec::new(),
    })) {
        Err(decant_http::Error::Refused(it)) if it.kind == ProblemKind::Forbidden => {
            assert!(it.message.contains("no grant"), "{it}")
        }
        other => panic!("{other:?}"),
    }
    assert_eq!(rig.virsh("b", "list --all --name")?, "", "a grant was left behind");
    Ok(())
}

fn passes_streams_and_descriptors(it: Move) -> Result<()> {
    it.order("screenshot", "/run/screenshot")?;
    ensure!(it.rig.run(it.from, "stat -c %s /run/screenshot")?.parse::<u64>()? > 100);
    it.order("dom-fd-associate", "--name input --pass-fds 0").map(drop)
}
