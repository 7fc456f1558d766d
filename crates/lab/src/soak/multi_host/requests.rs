//! Asks for the fleet's status throughout a run. The answers show how slow the controller was, how
//! long nobody led, and which healthy hosts it blamed.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::num::NonZeroUsize;
use std::ops::Range;

use decant_api::lists::VmQuery;
use decant_http::{ControllerClient, Error};
use serde::{Deserialize, Serialize};

use crate::clock::{self, Seconds, sleep};
use crate::operator::Operator;
use crate::operator::record::{Fact, Facts};
use crate::soak::checker::overlap;
use crate::testbed::is_transient;

const INTERVAL: Seconds = 0.1;
/// A host may rightly be called unreachable for this long after a fault: a dial that began before
/// may have to time out, and the next wait for its backoff.
const RETURN_GRACE: Seconds = 10.0;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Kind {
    Hosts,
    Rollout,
    PageOfVms,
    Overview,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Request {
    kind: Kind,
    span: Range<Seconds>,
    /// The index of the controller that answered, if any did.
    leader: Option<usize>,
    /// The hosts in service that the answer called unreachable.
    unreachable: Vec<String>,
}

/// A change of leader, or a spell without one. Both times are from the last answer before it.
#[derive(Debug, PartialEq, Serialize)]
pub struct Takeover {
    /// Until the next answer.
    answer_s: Seconds,
    /// Until a destination next started a VMM for a move, after that answer.
    move_s: Option<Seconds>,
}

impl Kind {
    fn name(self) -> &'static str {
        match self {
            Self::Hosts => "/v2/hosts",
            Self::Rollout => "/v2/rollout",
            Self::PageOfVms => "/v2/vms?limit=500",
            Self::Overview => "/v2/overview",
        }
    }

    /// Returns the hosts in service that the answer calls unreachable.
    async fn ask(self, api: &ControllerClient) -> Result<Vec<String>, Error> {
        match self {
            Self::Hosts => {
                let hosts = api.hosts().await?.into_iter();
                Ok(hosts.filter(|it| !it.reachable && !it.cordoned).map(|it| it.name).collect())
            }
            Self::Rollout => api.rollout().await.map(|_| Vec::new()),
            Self::PageOfVms => {
                let query = VmQuery { limit: NonZeroUsize::new(500), ..VmQuery::default() };
                api.vms_where(query).await.map(|_| Vec::new())
            }
            Self::Overview => api.overview().await.map(|_| Vec::new()),
        }
    }
}

/// Makes each kind of request in turn, until the operator has finished.
pub fn keep_asking(operator: &Operator, api: &ControllerClient) -> Vec<Request> {
    let kinds = [Kind::Hosts, Kind::Rollout, Kind::PageOfVms, Kind::Overview];
    let request = |kind: Kind| {
        sleep(INTERVAL);
        let (asked, answer) = (clock::now(), operator.ask(async |_| kind.ask(api).await));
        let leader = (!answer.as_ref().is_err_and(is_transient)).then(|| api.leader());
        Request { kind, span: asked..clock::now(), leader, unreachable: answer.unwrap_or_default() }
    };
    kinds.into_iter().cycle().take_while(|_| operator.is_running()).map(request).collect()
}

/// How long each kind of request took, but for those that waited out a takeover.
pub fn latencies(requests: &[Request]) -> BTreeMap<&'static str, Vec<Seconds>> {
    let mut latencies = BTreeMap::<_, Vec<_>>::new();
    for (before, it) in requests.iter().zip(requests.iter().skip(1)) {
        if it.leader.is_some() && it.leader == before.leader {
            latencies.entry(it.kind.name()).or_default().push(it.span.end - it.span.start);
        }
    }
    latencies
}

/// `arrivals` are the times at which destinations started their VMMs.
pub fn takeovers(requests: &[Request], arrivals: &[Seconds]) -> Vec<Takeover> {
    let terms = requests.chunk_by(|a, b| a.leader == b.leader);
    let terms: Vec<_> = terms.filter(|term| term[0].leader.is_some()).collect();
    let takeover = |pair: &[&[Request]]| {
        let (lost, found) = (pair[0][pair[0].len() - 1].span.end, pair[1][0].span.end);
        let next_move = arrivals.iter().copied().filter(|&at| at > found).reduce(f64::min);
        Takeover { answer_s: found - lost, move_s: next_move.map(|at| at - lost) }
    };
    terms.windows(2).map(takeover).collect()
}

/// The hosts in service that were called unreachable though the recorder saw no fault of theirs.
pub fn false_alarms(requests: &[Request], facts: &Facts) -> BTreeSet<String> {
    let mut faults = BTreeMap::<_, Vec<_>>::new();
    for (when, fact) in facts {
        if let Fact::Fault(fault) = fact
            && let Some((_, host)) = fault.split_once(' ')
        {
            faults.entry(host).or_default().push(when.start..when.end + RETURN_GRACE);
        }
    }
    let alarms = requests.iter().flat_map(|it| it.unreachable.iter().map(|host| (host, &it.span)));
    let is_true =
        |host: &str, span| faults.get(host).into_iter().flatten().any(|it| overlap(it, span));
    alarms.filter(|(host, span)| !is_true(host, span)).map(|(host, _)| host.clone()).collect()
}

impl fmt::Display for Takeover {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "an answer after {:.1} s", self.answer_s)?;
        self.move_s.map_or(Ok(()), |it| write!(f, ", and a move after {it:.1} s"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn request(span: Range<Seconds>, leader: Option<usize>, unreachable: &[&str]) -> Request {
        let unreachable = unreachable.iter().map(|&it| it.into()).collect();
        Request { kind: Kind::Hosts, span, leader, unreachable }
    }

    #[test]
    fn a_wait_for_a_leader_counts_as_a_takeover_and_any_other_as_a_slow_request() {
        let requests = [
            request(0.0..1.0, Some(0), &[]),
            request(1.0..4.0, Some(0), &[]),
            request(4.0..10.0, Some(2), &[]),
            request(10.0..11.0, Some(2), &[]),
            request(11.0..21.0, None, &[]),
            request(21.0..23.0, Some(2), &[]),
        ];
        assert_eq!(latencies(&requests)["/v2/hosts"], [3.0, 1.0]);
        assert_eq!(
            takeovers(&requests, &[13.0, 5.0, 12.0]),
            [
                Takeover { answer_s: 6.0, move_s: Some(8.0) },
                Takeover { answer_s: 12.0, move_s: None }
            ]
        );
    }

    #[test]
    fn only_a_hosts_own_recent_fault_makes_its_alarm_true() {
        let facts = ["a", "b"].map(|host| (10.0..20.0, Fact::Fault(format!("Silent {host}"))));
        let requests =
            [request(25.0..26.0, Some(0), &["a", "b", "c"]), request(31.0..32.0, Some(0), &["b"])];
        assert_eq!(Vec::from_iter(false_alarms(&requests, &facts)), ["b", "c"]);
    }
}
