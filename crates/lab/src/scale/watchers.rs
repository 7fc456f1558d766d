//! What operators do while the rollout runs, and what the controllers tell them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use decant_api::overview::Condition;
use decant_api::rollout::Stage;
use decant_http::ControllerClient;
use parking_lot::Mutex;
use tokio::process::Command;
use tokio::time::sleep;

use super::zone::Zone;
use crate::clock::{self, Seconds};
use crate::progress::progress;
use crate::testbed::Control;

/// A host may rightly be called unreachable for this long after it has come back: a dial that began
/// before may have to time out, and the next wait for its backoff.
const RETURN_GRACE: Seconds = 10.0;
const PAUSE: Duration = Duration::from_millis(250);
const PAUSE_AFTER_WHOLE_LIST: Duration = Duration::from_secs(3);

pub struct Watchers {
    pub zone: Arc<Zone>,
    pub api: ControllerClient,
    pub decant: PathBuf,
    pub controllers: usize,
    /// The operator's certificate directory.
    pub certs: PathBuf,
    pub seen: Mutex<Seen>,
}

#[derive(Default)]
pub struct Seen {
    /// By what was asked for.
    pub calls: BTreeMap<&'static str, Vec<Call>>,
    /// The hosts that were called unreachable while they were healthy, once for each time.
    pub false_alarms: Vec<String>,
    /// The hosts that were called unreachable while they were cut off.
    pub true_alarms: BTreeSet<usize>,
    /// How many hosts the rollout last had draining, and patched.
    pub draining: usize,
    pub patched: usize,
}

pub struct Call {
    pub span: Range<Seconds>,
    pub error: Option<String>,
}

impl Watchers {
    /// Asks for the fleet's status in each way in turn, for ever.
    pub async fn keep_asking(self: Arc<Self>) {
        loop {
            for words in ["host list", "rollout status", "vm list --limit 500"] {
                self.timed(words, self.run(words)).await;
                sleep(PAUSE).await;
            }
            self.timed("/metrics", self.scrape()).await;
            sleep(PAUSE).await;
        }
    }

    /// Does as an open web page does, for ever.
    pub async fn keep_viewing(self: Arc<Self>) {
        loop {
            sleep(2 * PAUSE).await;
            let asked = clock::now();
            let view = async { Ok(self.api.overview().await?) };
            let Some(overview) = self.timed("/v2/overview", view).await else { continue };
            for host in overview.hosts.iter().filter(|it| it.condition == Condition::Unreachable) {
                if !self.seen.lock().false_alarms.contains(&host.host) {
                    self.judge_alarm(&host.host, asked);
                }
            }
            let members = overview.rollout.map_or(Vec::new(), |rollout| rollout.hosts);
            for (member, host) in members.iter().zip(&self.zone.hosts) {
                let mut state = host.state.lock();
                state.is_draining = member.stage == Stage::Draining;
                if !state.is_draining {
                    state.free_slots.clear();
                }
            }
            let count = |stage| members.iter().filter(|it| it.stage == stage).count();
            let mut seen = self.seen.lock();
            (seen.draining, seen.patched) = (count(Stage::Draining), count(Stage::Patched));
        }
    }

    /// Lists every VM, again and again. Each list must have each VM once, alive.
    pub async fn keep_listing(self: Arc<Self>, names: Vec<String>) {
        loop {
            if let Some(table) = self.timed("vm list", self.run("vm list")).await {
                let rows = table.lines().skip(1).map(|row| row.split_whitespace().step_by(2));
                let alive =
                    rows.filter_map(|mut row| row.next().filter(|_| row.next() != Some("failed")));
                if !alive.eq(&names) {
                    let violation = "`vm list` did not show each VM once, alive".into();
                    self.zone.record.lock().violations.push(violation);
                }
            }
            sleep(PAUSE_AFTER_WHOLE_LIST).await;
        }
    }

    /// Reads a controller's log, which has even the alarms that are too short for any list.
    pub async fn keep_reading(self: Arc<Self>, log: PathBuf) {
        follow(&log, |line| {
            let named = line.split_once(" unreachable host=\"").and_then(|it| it.1.split_once('"'));
            named.into_iter().for_each(|(host, _)| self.judge_alarm(host, clock::now()));
        })
        .await
    }

    fn judge_alarm(&self, host: &str, at: Seconds) {
        let index = self.zone.index_of(host).expect("the controller knows no other hosts");
        let state = self.zone.hosts[index].state.lock();
        if state.is_cut_off {
            self.seen.lock().true_alarms.insert(index);
        } else if state.is_healthy() && at > state.returned + RETURN_GRACE {
            let alarms = &mut self.seen.lock().false_alarms;
            alarms.push(host.into());
            if alarms.len().is_power_of_two() {
                progress(format_args!(
                    "false alarm {}: {host} is called unreachable",
                    alarms.len()
                ));
            }
        }
    }

    /// Runs the real command, and returns what it has printed.
    pub async fn run(&self, words: &str) -> Result<String> {
        let addresses = (0..self.controllers as u16).map(|it| Control::address(it).to_string());
        let mut command = Command::new(&self.decant);
        command.env("DECANT_CONTROLLER", Vec::from_iter(addresses).join(","));
        command.env("DECANT_CERTS", &self.certs).args(words.split(' ')).kill_on_drop(true);
        let output = command.output().await?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{}", complaint.lines().last().unwrap_or_default());
        Ok(String::from_utf8(output.stdout)?)
    }

    async fn scrape(&self) -> Result<()> {
        let read = |name| fs::read(self.certs.join(name));
        let leader = Control::address(self.api.leader() as u16);
        let client = reqwest::Client::builder()
            .no_proxy()
            .tls_certs_only([reqwest::Certificate::from_pem(&read("ca.pem")?)?])
            .identity(reqwest::Identity::from_pem(&[read("cert.pem")?, read("key.pem")?].concat())?)
            .resolve("controller.decant", leader)
            .timeout(Duration::from_secs(60));
        let url = format!("https://controller.decant:{}/metrics", leader.port());
        let text = client.build()?.get(url).send().await?.text().await?;
        text.contains("decant_vms{").then_some(()).context("it has none of the fleet's gauges")
    }

    async fn timed<T>(
        &self,
        name: &'static str,
        call: impl Future<Output = Result<T>>,
    ) -> Option<T> {
        let (asked, outcome) = (clock::now(), call.await);
        let error = outcome.as_ref().err().map(|error| format!("{error:#}"));
        self.seen
            .lock()
            .calls
            .entry(name)
            .or_default()
            .push(Call { span: asked..clock::now(), error });
        outcome.ok()
    }
}

/// Passes on each line that a file has or gets, for ever.
pub async fn follow(file: &Path, mut on_line: impl FnMut(&str)) {
    let mut reader = BufReader::new(File::open(file).expect("the lab has made it"));
    let mut line = String::new();
    loop {
        reader.read_line(&mut line).expect("it is text");
        match line.strip_suffix('\n') {
            Some(whole) => {
                on_line(whole);
                line.clear();
            }
            None => sleep(Duration::from_millis(50)).await,
        }
    }
}
