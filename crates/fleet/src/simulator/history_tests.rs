//! Several rollouts, one after another.

use decant_api::rebalance::{RebalanceGoal, StartRebalance};
use decant_api::report::ReportQuery;
use decant_api::rollout::{Policy, RetryRollout, Stage, StartRollout, State};

use super::tests::{at_rest, fleet};
use super::*;
use crate::state::{Error, EventRecorder};

/// `a` and `c` are in rack 1, and `b` and `d` in rack 0.
fn four_hosts() -> FleetSimulator<'static> {
    at_rest(fleet(&[(9, &[2, 1][..]); 4]))
}

impl FleetSimulator<'_> {
    fn begin(&mut self, hosts: &[&str], selector: &[(&str, &str)]) -> Result<(), Error> {
        let selector = selector.iter().map(|&(key, value)| (key.into(), value.into())).collect();
        let policy = Policy { selector, max_failures: Some(9), ..Policy::default() };
        let hosts = hosts.iter().map(|&host| host.into()).collect();
        self.fleet.start_rollout(StartRollout { hosts, policy }, self.now_ms)
    }

    fn retry(&mut self, id: Option<u64>) -> Result<(), Error> {
        self.fleet.retry_rollout(RetryRollout { id }, self.now_ms)
    }

    /// Lets a minute pass, in which each host that is handed over is patched, but for the `bad` ones.
    fn go_on(&mut self, bad: &[&str]) {
        let mut recorder = EventRecorder::default();
        for _ in 0..60 {
            for host in self.handovers(1) {
                match bad.contains(&&*host) {
                    true => self.fleet.patch_failed(&host, "no bridge".into()),
                    false => self.patch(&host),
                }
            }
            self.fleet.tell(recorder.poll(&self.fleet), self.now_ms);
        }
        assert_eq!(self.state(), State::Finished);
    }

    fn names(&self) -> String {
        self.fleet.rollout().unwrap().hosts.into_iter().map(|host| host.name).collect()
    }
}

#[test]
fn a_selector_takes_labels_and_racks() {
    let mut simulator = four_hosts();
    ["a", "b"].into_iter().for_each(|host| simulator.label(host, "disk", Some("ssd")));
    let refusal = |result: Result<(), Error>| result.unwrap_err().to_string();
    assert!(refusal(simulator.begin(&[], &[("disk", "tape")])).contains("no host matches"));
    assert!(refusal(simulator.begin(&["c"], &[("disk", "ssd")])).contains("`c` does not match"));
    assert_eq!(simulator.begin(&["z"], &[]), Err(Error::NoSuchHost("z".into())));
    for (selector, hosts) in [
        (&[("disk", "ssd")][..], "ab"),
        (&[("rack", "0")], "bd"),
        (&[("disk", "ssd"), ("rack", "0")], "b"),
    ] {
        simulator.begin(&[], selector).unwrap();
        assert_eq!(simulator.names(), hosts);
        simulator.fleet.abort_rollout(0).unwrap();
    }
}

#[test]
fn a_retry_takes_what_is_left_and_the_earlier_rollout_keeps_its_report() {
    let mut simulator = four_hosts();
    assert_eq!(simulator.retry(None), Err(Error::NoRollout));
    simulator.begin(&[], &[]).unwrap();
    assert_eq!(simulator.retry(None), Err(Error::RolloutAtWork));
    simulator.go_on(&["b", "c"]);
    let report = |simulator: &FleetSimulator, rollout| {
        let (report, moves) =
            simulator.fleet.report(&ReportQuery { rollout, ..ReportQuery::default() }).unwrap();
        (report, moves.select().totals())
    };
    let first = report(&simulator, None);
    assert!(first.1.completed >= 8);

    simulator.set_reachable("c", false);
    simulator.retry(None).unwrap();
    assert_eq!((simulator.names(), simulator.fleet.policy().max_failures), ("b".into(), Some(9)));
    simulator.go_on(&[]);
    assert!(
        simulator
            .retry(Some(1))
            .unwrap_err()
            .to_string()
            .contains("`c`, its agent does not answer")
    );
    simulator.set_reachable("c", true);
    simulator.retry(Some(1)).unwrap();
    assert_eq!(simulator.names(), "c");
    simulator.go_on(&[]);

    simulator.elect_leader();
    let row = |it: decant_api::rollout::RolloutSummary| {
        (it.id, it.retry_of, it.patched, it.failed, it.left)
    };
    let rows = Vec::from_iter(simulator.fleet.rollouts().into_iter().map(row));
    assert_eq!(rows, [(1, None, 2, 2, 0), (2, Some(1), 1, 0, 1), (3, Some(1), 1, 0, 0)]);
    assert_eq!(report(&simulator, Some(1)), first);
    assert!(matches!(simulator.fleet.one_rollout(1).unwrap().hosts[1].stage, Stage::Failed { .. }));
    assert!(simulator.retry(Some(1)).unwrap_err().to_string().contains("is left to patch"));
    assert_eq!(simulator.retry(Some(4)), Err(Error::NoSuchRollout(4)));
}

#[test]
fn each_rollout_has_its_own_way_back() {
    let (mut simulator, mut places) = (four_hosts(), Vec::new());
    for host in ["a", "b"] {
        places.push(simulator.places());
        simulator.begin(&[host], &[]).unwrap();
        simulator.go_on(&[]);
    }
    for id in [2, 1] {
        let (goal, rollout) = (RebalanceGoal::Back, Some(id));
        let request =
            StartRebalance { goal, rollout, host: None, ago_ms: None, max_concurrent: None };
        assert_ne!(simulator.places(), places[id as usize - 1]);
        simulator.fleet.start_rebalance(&request).unwrap();
        simulator.go_on(&[]);
        assert_eq!(simulator.places(), places[id as usize - 1]);
    }
}

#[test]
fn only_the_last_hundred_rollouts_are_kept() {
    let mut simulator = four_hosts();
    for _ in 0..105 {
        simulator.begin(&[], &[]).unwrap();
        simulator.fleet.abort_rollout(0).unwrap();
    }
    simulator.handovers(1);
    simulator.elect_leader();
    assert!(simulator.fleet.rollouts().iter().map(|rollout| rollout.id).eq(5..=105));
    assert_eq!(simulator.store.unwrap().past_turns.len(), 400);
}
