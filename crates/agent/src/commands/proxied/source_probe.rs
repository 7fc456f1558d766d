//! Keeps the postcopy timeout from ending a guest whose source lives, and lacks only its agent.
//!
//! A source's agent that answers is counting the same silence, and fails its call once that is too long.
//! So only the time without one is left out.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Weak;
use std::time::{Duration, Instant};

use decant_api::Phase;
use decant_engine::Move;
use decant_http::{AgentClient, probe_machine};
use decant_trust::Identity;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::commands::Agent;
use crate::peers::Peers;

const INTERVAL: Duration = Duration::from_millis(500);

/// An agent that has not answered for this long is down or frozen.
const ANSWER_LIFETIME: Duration = Duration::from_millis(1500);

impl Agent {
    /// Probes the source of each paused postcopy that no controller times, while the agent exists.
    pub async fn keep_probing(this: Weak<Self>, peers: Peers) {
        let mut probes = BTreeMap::<_, JoinHandle<()>>::new();
        while let Some(moves) = this.upgrade().map(|it| it.engine.moves()) {
            probes.retain(|_, it| !it.is_finished());
            for moving in moves {
                if let Some(address) = moving.source_to_probe() {
                    let (address, identity) =
                        ((address, peers.port).into(), peers.identity.clone());
                    let entry = probes.entry(moving.id());
                    entry.or_insert_with(|| tokio::spawn(probe(moving, address, identity)));
                }
            }
            sleep(INTERVAL).await;
        }
    }
}

/// Returns once the postcopy is no longer paused.
async fn probe(moving: Move, address: SocketAddr, identity: Option<Identity>) {
    let source = AgentClient::new(&moving.migration().source, address, identity.as_ref());
    let answered_at = Mutex::new(None::<Instant>);
    let ask = async {
        loop {
            let answer = source.arrival(moving.id()).await;
            if !matches!(answer, Err(decant_http::Error::Unanswered { .. })) {
                *answered_at.lock() = Some(Instant::now());
            }
            sleep(INTERVAL).await;
        }
    };
    let on_heard = || {
        if answered_at.lock().is_none_or(|it| it.elapsed() > ANSWER_LIFETIME) {
            moving.on_source_agent_down();
        }
    };
    let paused = async {
        while moving.migration().phase == Phase::PostcopyPaused {
            sleep(INTERVAL).await;
        }
    };
    tokio::select! {
        () = ask => {}
        () = probe_machine(address, on_heard) => {}
        () = paused => {}
    }
}
