//! The web page, in a real browser. The screenshots are left in `target/tmp`.

use std::collections::VecDeque;

use decant_api::agent::Report;
use decant_api::controller::{AddHost, ComputeService, ComputeStatus};
use decant_api::overview::Condition;
use decant_api::report::ReportQuery;
use decant_api::rollout::{
    Checks, DailyWindow, Policy, Schedule, Skipped, StartRollout, Unmovable,
};
use decant_api::{Parameters, Vm, VmSpec, VmState};
use decant_fleet::simulator::{FleetSimulator, Work};
use decant_fleet::state::{EventRecorder, HostIntent, Intent, Order};
use decant_lab::testbed::Testbed;
use decant_lab::{clock, run};
use serde_json::json;

use super::browser::Browser;
use super::{Curl, crawling, operator, start_moving};
use crate::support::{PATIENCE, boot, fleet, sandboxed, two_hosts};

const MINUTE_MS: u64 = 60_000;
const GUEST: &str = "guest = { memory_mib = 128, group = [
    { threads = 1, rate = 4000, write = 1, region = [0.5, 0.75] },
] }";

#[test]
fn the_page_follows_a_move_a_blocked_drain_a_big_night_and_an_outage() {
    sandboxed(|| {
        let testbed = &*boot(fleet(&two_hosts(0.2, GUEST)));
        let browser = Browser::open(testbed);
        browser.await_text("#legend", "2 in-service");
        follow_a_move(testbed, &browser);
        explain_a_blocked_drain(testbed, &browser);
        show_a_rollouts_terms(testbed, &browser);
        show_400_hosts(&browser);
        assert_eq!(browser.complaints(), json!([]));

        browser.evaluate("location.reload()");
        browser.await_text("#totals", "2 hosts");
        testbed.control.kill_controllers().unwrap();
        browser.await_text("#outage", "the controller does not answer");
        browser.screenshot("page-outage");
        testbed.control.start_controllers().unwrap();
        browser.await_true("$$('#outage')[0].hidden");
        refuse_another_sites_command(testbed, &browser);
    });
}

fn follow_a_move(testbed: &Testbed, browser: &Browser) {
    let points = |curve| format!("$$('polyline.{curve}')[0]?.points.length");
    let id = start_moving(testbed, crawling());
    browser.await_true(&format!("{} > 2", points("transfer")));
    let at_first = browser.evaluate(&points("transfer"));
    browser.await_true(&format!("{} != {at_first}", points("transfer")));
    browser.await_text("#drain .active", "active");
    testbed.insist(async |api| api.cancel(id).await).unwrap();
    browser.await_text("#drain .cancelled", "cancelled");
    browser.await_text("#migration", "The VM stayed on its source.");
    assert_eq!(run::settle(testbed, clock::now() + PATIENCE).unwrap(), []);

    let id = start_moving(testbed, Parameters::default());
    browser.await_text("#migration svg", "downtime, ");
    browser.await_text("#migration .completed", "completed");
    browser.await_text("#migration svg", "precopy");
    browser.await_text("#migration", "goal 100 ms");
    for curve in ["remaining", "transfer", "dirty"] {
        browser.await_true(&format!("{} > 1", points(curve)));
    }
    browser.evaluate("$$('#migrations a')[1].click()");
    browser.await_text("#migration .cancelled", "cancelled");
    browser.evaluate("$$('#migrations a')[0].click()");
    browser.await_text("#migration", &id.to_string());
}

fn explain_a_blocked_drain(testbed: &Testbed, browser: &Browser) {
    let ip = testbed.host("a").address.ip();
    let markup = AddHost {
        rack: Some("<i>r</i>".into()),
        migration_address: Some(ip.to_string()),
        ..AddHost::at(testbed.host("a").address)
    };
    testbed.insist(async |api| api.add_host("a", &markup).await).unwrap();
    browser.await_text(".rack", "<i>r</i>");
    browser.evaluate("$$('[data-host=a]')[0].focus()");
    browser.await_text("#host", &format!("VMs arrive at {ip}"));
    testbed.insist(async |api| api.cordon("a").await).unwrap();
    testbed.insist(async |api| api.drain("b").await).unwrap();
    browser.await_text("#trouble", "vm cannot leave: ");
    browser.await_text(".tile.blocked", "! b");
    browser.await_text("#migrations", "by decant");
    browser.evaluate("$$('[data-host=b]')[0].focus()");
    browser.await_text("#host", "b: blocked, 1 VM, 128 MiB of 256 MiB");
    browser.screenshot("page-small");
}

const MARKUP: &str = "<img/src=x/onerror=alert(1)>";

/// The rollout's window opens in about six hours.
fn show_a_rollouts_terms(testbed: &Testbed, browser: &Browser) {
    let hour = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 3600 + 12;
    let [start_time, end_time] = [hour, hour + 2].map(|it| format!("{:02}:00", it % 24));
    let windows = vec![DailyWindow { start_time: start_time.clone(), end_time }];
    let schedule =
        Schedule { windows, time_zone: "Asia/Kathmandu".into(), days: Vec::new(), patch_ms: None };
    let checks = Checks { kernel: Some(MARKUP.into()), canaries: 1, ..Checks::default() };
    let policy = Policy {
        checks,
        schedule: Some(schedule),
        unmovable: Unmovable::Skip,
        ..Policy::default()
    };
    let request = StartRollout { hosts: Vec::new(), policy };
    testbed.insist(async |api| api.start_rollout(&request).await).unwrap();
    browser.await_text("#rollout", "no host is taken out until the next window");
    browser.await_text("#rollout", &format!("{start_time} GMT+5:45 to "));
    browser.await_text(
        "#rollout",
        &format!("must run kernel {MARKUP}. Canaries: 1, each healthy under guests for 10 min."),
    );
    browser.await_text("#rollout", "VMs that cannot move: skip.");
    assert_eq!(browser.evaluate("$$('img').length"), 0);
    browser.screenshot("page-window");
}

/// The page gets its overview and a drain from a simulated night, and the rest from the controller.
fn show_400_hosts(browser: &Browser) {
    let simulator = simulated_night();
    let mut night = simulator.fleet.overview(simulator.now_ms());
    let patched = night.hosts.iter().find(|it| it.condition == Condition::Patched);
    let drained = patched.unwrap().host.clone();
    let query = ReportQuery { host: Some(drained.clone()), ..ReportQuery::default() };
    let (report, ended) = simulator.fleet.report(&query).unwrap();
    let ended = ended.select();
    let moves = ended.count();
    let skipped =
        [Some(MARKUP.into()), None].map(|blocked_by| Skipped { name: MARKUP.into(), blocked_by });
    (night.hosts[0].shut_off, night.hosts[0].to_restart) =
        (vec![MARKUP.into()], vec![MARKUP.into()]);
    night.rollout.as_mut().unwrap().skipped = skipped.into();
    for (host, status) in [(0, ComputeStatus::Disabled), (1, ComputeStatus::Unknown)] {
        let service = ComputeService { status, reason: Some(MARKUP.into()) };
        (night.hosts[host].compute_service, night.hosts[host].blockers) = (Some(service), vec![]);
    }
    let count = |condition| night.hosts.iter().filter(|it| it.condition == condition).count();
    let answers = json!([
        ["v2/overview", night],
        ["v2/report?", report],
        ["v2/report/moves?", Vec::from_iter(ended.page(0..moves))],
        ["v2/hosts/", []],
    ]);
    let stand_in = "(real, answers) => (path, options) => {
        const answer = answers.find(([start]) => path.startsWith(start));
        return answer ? Promise.resolve(Response.json(answer[1])) : real(path, options);
    }";
    browser.evaluate(&format!("void (fetch = ({stand_in})(fetch.bind(window), {answers}))"));
    browser.await_text("#rollout", &format!("{} of 400 patched", count(Condition::Patched)));
    browser.await_text("#rollout", "1 h 40 min of 5 h");
    browser.await_text("#trouble", "the patch hook ended with exit status: 1");
    browser.await_text("#rollout", " more: patch and reboot it");
    browser.await_text("#rollout", " more, until ");
    browser.await_text("#rollout", "1 host had the patch already.");
    browser.await_text("#trouble", &format!("VM {MARKUP} on h0"));
    browser.evaluate("$$('[data-host=h0]')[0].focus()");
    browser.await_text("#host", &format!("shut off, and left there: {MARKUP}"));
    browser.await_text("#host", &format!("its compute service is disabled ({MARKUP})"));
    browser.await_text("#trouble tr", &format!("compute service of h1unknown{MARKUP}"));
    browser.evaluate(&format!("$$('[data-host={drained}]')[0].click()"));
    browser.await_text("#drain", &format!("{drained}: {moves} moves"));
    browser.await_text("#drain tr", "patch15 min");
    browser.await_text("#rollout table", &format!("host {MARKUP}"));
    assert_eq!(browser.evaluate("$$('img').length"), 0);
    browser.screenshot("page-400");
    let patching = browser.evaluate("$$('#grid .patching').length");
    assert_eq!(patching, count(Condition::Patching));
    let in_sight = "$$('#grid .tile').map((it) => it.getBoundingClientRect()).filter((it) =>
        it.width >= 20 && it.height >= 16 && it.right <= innerWidth && it.bottom <= innerHeight)";
    assert_eq!(browser.evaluate(&format!("{in_sight}.length")), 400);
}

/// 100 minutes into a rollout over 20 racks, in which one host has failed and one is cut off.
fn simulated_night() -> FleetSimulator<'static> {
    let names = || (0..400).map(|index| (index, format!("h{index}")));
    let intent = |(index, name): (usize, String)| {
        (name, HostIntent::new(([0, 0, 0, 0], 0).into(), Some(format!("rack {}", index / 20 + 1))))
    };
    let report = |(index, host): (usize, String)| {
        let vm = |number: usize| {
            let memory_mib = (24 << 10) << ((index + number) % 3);
            let spec = VmSpec::new(&format!("{host}-{number}"), memory_mib, "");
            Vm { spec, host: host.clone(), epoch: 0, state: VmState::Running, reason: None }
        };
        let (vms, vmms) = ((0..8).map(vm).collect(), vec![String::new()]);
        Report { host, capacity_mib: 512 << 10, vmms, vms, ..Report::default() }
    };
    let intent = Intent { hosts: names().map(intent).collect(), ..Intent::default() };
    let work = |vm: &VmSpec, _| Work { precopy_bytes: vm.memory_mib << 20, ..Work::default() };
    let mut night = FleetSimulator::new(intent, names().map(report).collect(), 3_125_000_000, work);
    let policy =
        Policy { max_unavailable: Some(36), window_ms: Some(300 * MINUTE_MS), ..Policy::default() };
    night.fleet.start_rollout(StartRollout { hosts: Vec::new(), policy }, 0).unwrap();
    let mut rebooting = VecDeque::new();
    while night.now_ms() < 100 * MINUTE_MS {
        night.fleet.tell(EventRecorder::default().poll(&night.fleet), night.now_ms());
        for order in night.tick(10_000) {
            if let Order::Patch { host } = order {
                night.power_off(&host);
                rebooting.push_back((night.now_ms() + 15 * MINUTE_MS, host));
            }
        }
        while let Some((_, host)) = rebooting.pop_front_if(|(at_ms, _)| *at_ms <= night.now_ms()) {
            night.set_reachable(&host, true);
            night.fleet.patch_done(&host).unwrap();
        }
    }
    night.fleet.patch_failed(&rebooting[0].1, "the patch hook ended with exit status: 1".into());
    let overview = night.fleet.overview(night.now_ms());
    let waiting = overview.hosts.iter().find(|host| host.condition == Condition::InService);
    night.set_reachable(&waiting.unwrap().host, false);
    night
}

/// The browser shows its certificate whichever site is asking.
fn refuse_another_sites_command(testbed: &Testbed, browser: &Browser) {
    let path = "/v2/hosts/a/uncordon";
    let url = format!("https://controller.decant:{}{path}", Testbed::CONTROLLER.port());
    browser.visit(&format!("data:text/html,<form method=post action={url}></form>"));
    browser.evaluate("document.forms[0].submit()");
    browser.await_text("body", "a web page may not give commands");
    assert_eq!(Curl::controller(testbed, &operator()).json("GET /v2/hosts/a")["cordoned"], true);
}
