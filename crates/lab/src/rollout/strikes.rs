//! Kills processes as a rollout goes on, each while there are moves under way.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;
use decant_api::Migration;
use rand::seq::IndexedRandom;

use crate::clock::{self, Seconds};
use crate::draw::Generator;
use crate::history::History;
use crate::run::progress;
use crate::testbed::Testbed;

const AGENT_DOWN: Seconds = 1.0;
const POLL: Seconds = 0.005;

#[derive(Clone, Copy, Debug)]
enum Strike {
    /// The agent of a move's source, and that of another's destination.
    Agents,
    Leader,
    /// Whichever leads etcd, which is the one that is missed most.
    EtcdMember,
}

/// Each is dealt once this share of the hosts has been handed over.
const STRIKES: [(f64, Strike); 5] = [
    (0.1, Strike::Agents),
    (0.25, Strike::Leader),
    (0.4, Strike::Agents),
    (0.55, Strike::EtcdMember),
    (0.7, Strike::Agents),
];

#[derive(Default)]
pub struct Struck {
    pub dealt: Vec<String>,
    pub missed: Vec<String>,
    /// From the leader's death until another controller answered.
    pub takeover: Range<Seconds>,
}

/// The leader and the member stay dead. Agents are started again, as by their supervisor.
pub fn deal(testbed: &Testbed, mut random: Generator, over: &AtomicBool) -> Result<Struck> {
    let mut struck = Struck::default();
    for (share, strike) in STRIKES {
        let leader = &testbed.control.controllers[testbed.leader()?];
        let member = testbed.etcd_leader()?;
        let Some(moves) = await_moves(testbed, share, over) else {
            struck.missed.push(format!("the rollout was over before {strike:?} could be killed"));
            continue;
        };
        let mut tell = |what: String, was_alive: bool| {
            if was_alive {
                progress(format_args!("killed {what}"));
                struck.dealt.push(what);
            } else {
                struck.missed.push(format!("{what} was dead before it could be killed"));
            }
        };
        match strike {
            Strike::Agents => {
                let source = &moves.choose(&mut random).expect("there are moves").source;
                let destinations = moves.iter().map(|it| &it.destination);
                let others: Vec<_> = destinations.filter(|&host| host != source).collect();
                let mut blows = Vec::new();
                for name in [source, others.choose(&mut random).expect("that move has one")] {
                    let blow = testbed.host(name).kill_agent()?;
                    tell(format!("the agent of {name}"), blow.acted);
                    blows.push(blow);
                }
                clock::sleep_until(clock::now() + AGENT_DOWN);
                blows.into_iter().try_for_each(|blow| (blow.heal)())?;
            }
            Strike::Leader => {
                let killed = clock::now();
                tell("the leader".into(), leader.kill()?);
                testbed.leader()?;
                struck.takeover = killed..clock::now();
            }
            Strike::EtcdMember => {
                tell("etcd's leading member".into(), testbed.control.etcd[member].kill()?);
            }
        }
    }
    Ok(struck)
}

fn await_moves(testbed: &Testbed, share: f64, over: &AtomicBool) -> Option<Vec<Migration>> {
    let due =
        |history: &History| history.drained.len() as f64 >= share * testbed.hosts.len() as f64;
    while !over.load(Relaxed) {
        let history = testbed.log.read();
        if due(&history) {
            let all = history.reports.values().flat_map(|report| &report.migrations);
            let moves: Vec<_> = all.filter(|it| !it.phase.is_over()).cloned().collect();
            if !moves.is_empty() {
                return Some(moves);
            }
        }
        drop(history);
        clock::sleep_until(clock::now() + POLL);
    }
    None
}
