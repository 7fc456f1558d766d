//! The faults of a rollout: processes are killed as it progresses, each while VMs are moving.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;
use decant_api::Migration;
use rand::seq::IndexedRandom;

use super::inject::{Snapshot, inject};
use crate::clock::{self, Seconds, sleep};
use crate::draw::Generator;
use crate::progress::progress;
use crate::testbed::Testbed;
use crate::workload::Kind::{self, AgentCrash, EtcdCrash, ReplicaCrash};

const AGENT_DOWN: Seconds = 1.0;
const POLL: Seconds = 0.005;

/// Each fault fires once this share of the hosts has been drained. It is made from the indexes of
/// the leading controller and of etcd's leader.
const PLAN: [(f64, Choose); 5] = [
    (0.1, |_, _| AgentCrash),
    (0.25, |leader, _| ReplicaCrash(leader)),
    (0.4, |_, _| AgentCrash),
    (0.55, |_, etcd_leader| EtcdCrash(etcd_leader)),
    (0.7, |_, _| AgentCrash),
];
type Choose = fn(usize, usize) -> Kind;

#[derive(Default)]
pub struct Outcome {
    pub killed: Vec<String>,
    pub missed: Vec<String>,
    /// From the leader's death until another controller answered.
    pub takeover: Range<Seconds>,
}

/// The two leaders stay dead. Agents die in pairs, a move's source and a destination, and restart.
pub fn run(testbed: &Testbed, mut random: Generator, over: &AtomicBool) -> Result<Outcome> {
    let mut outcome = Outcome::default();
    for (share, choose) in PLAN {
        let kind = choose(testbed.leader()?, testbed.etcd_leader()?);
        let Some(moves) = await_moves(testbed, share, over) else {
            outcome.missed.push(format!("the rollout was over before its {kind:?}"));
            continue;
        };
        let mut kill = |what: String, host| {
            let injected = inject(testbed, kind, testbed.host(host), Snapshot::default())?;
            if injected.acted {
                progress(format_args!("killed {what}"));
                outcome.killed.push(what);
            } else {
                outcome.missed.push(format!("{what} was dead before it could be killed"));
            }
            anyhow::Ok(injected.heal)
        };
        match kind {
            ReplicaCrash(_) => {
                let killed = clock::now();
                kill("the leader".into(), &moves[0].source).map(drop)?;
                outcome.takeover = testbed.leader().map(|_| killed..clock::now())?;
            }
            EtcdCrash(_) => kill("etcd's leading member".into(), &moves[0].source).map(drop)?,
            _ => {
                let source = &moves.choose(&mut random).expect("there are moves").source;
                let destinations = moves.iter().map(|it| &it.destination);
                let others: Vec<_> = destinations.filter(|&host| host != source).collect();
                let hosts = [source, others.choose(&mut random).expect("that move has one")];
                let restarts = hosts.map(|host| kill(format!("the agent of {host}"), host));
                sleep(AGENT_DOWN);
                restarts.into_iter().try_for_each(|restart| restart?())?;
            }
        }
    }
    Ok(outcome)
}

/// The moves under way, once there are any and `share` of the hosts has been drained.
fn await_moves(testbed: &Testbed, share: f64, over: &AtomicBool) -> Option<Vec<Migration>> {
    while !over.load(Relaxed) {
        let history = testbed.log.read();
        if history.drained.len() as f64 >= share * testbed.hosts.len() as f64 {
            let all = history.reports.values().flat_map(|report| &report.migrations);
            let moves: Vec<_> = all.filter(|it| !it.phase.is_over()).cloned().collect();
            if !moves.is_empty() {
                return Some(moves);
            }
        }
        drop(history);
        sleep(POLL);
    }
    None
}
