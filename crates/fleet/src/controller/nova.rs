//! Carries the fleet's requests to Nova, and Nova's answers back.

use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_api::controller::Blocker;
use futures_util::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::leader::Leader;
use crate::openstack::Nova;
use crate::state::{Fleet, LiveMigration, NotMoved, Survey, Switch};

/// The least time between two rounds. It is also at least as long as the last round took.
const BUSY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_BUSY_INTERVAL: Duration = Duration::from_secs(5);
/// The time between rounds while nothing waits for one.
const IDLE_INTERVAL: Duration = Duration::from_secs(10);
const LOOK_PACE: Duration = Duration::from_millis(100);
/// By then Nova has begun or given up a move that it had accepted. Agents report one that has begun.
const EARLIER_MOVES_TIMEOUT: Duration = Duration::from_secs(300);
const CALLS_AT_ONCE: usize = 8;

impl Leader {
    pub(super) async fn keep_following_nova(self: Arc<Self>, nova: Arc<Nova>) {
        let mut last_error = None;
        loop {
            let began = Instant::now();
            let services = nova.services().await.map_err(|it| it.to_string());
            let error = services.as_ref().err().cloned();
            if let Some(error) = error.as_ref().filter(|_| error != last_error) {
                tracing::warn!(error, "cannot list OpenStack's compute services");
            }
            // One lock covers both, so that no host is surveyed whose service is about to be enabled.
            let (switches, mut surveys) =
                self.update(|fleet| (fleet.handle_services(services), fleet.due_surveys()));
            surveys.retain(|_| error.is_none());
            last_error = error;
            let switches = stream::iter(switches);
            switches.for_each_concurrent(CALLS_AT_ONCE, |it| self.switch(&nova, it)).await;
            let surveys = stream::iter(surveys);
            surveys.for_each_concurrent(CALLS_AT_ONCE, |it| self.survey(&nova, it)).await;

            sleep(began.elapsed().clamp(BUSY_INTERVAL, MAX_BUSY_INTERVAL)).await;
            let wanted = self.until(LOOK_PACE, |fleet| fleet.awaits_nova().then_some(()));
            _ = timeout(IDLE_INTERVAL, wanted).await;
        }
    }

    /// Nova has no conditional write, and a wave's last switch comes long after the list. So each
    /// service is read again just before its write, and left to the next round if it has changed.
    async fn switch(&self, nova: &Nova, switch: Switch) {
        let outcome = match nova.is_unchanged(&switch.service).await {
            Ok(true) if self.may_command_nova() => nova.switch(&switch).await,
            Ok(_) => return,
            Err(error) => Err(error),
        };
        let (Switch { host, disables, .. }, error) =
            (&switch, outcome.err().map(|it| it.to_string()));
        tracing::info!(host, disables, error, "switching a compute service");
        self.update(|fleet| fleet.handle_switch(&switch, error));
    }

    async fn survey(&self, nova: &Nova, survey: Survey) {
        let servers = async {
            let mut expected = survey.expected.clone();
            if survey.expects_latecomers {
                expected.extend(nova.servers_being_placed().await?);
            }
            nova.servers_at(&survey.nova_host, &expected).await
        };
        let servers = servers.await.map_err(|it| it.to_string());
        self.update(|fleet| fleet.handle_survey(&survey, servers));
    }

    /// For a dry run: amends the `blockers` by what only a list of a compute host's servers shows.
    pub(super) async fn add_parked(&self, name: &str, blockers: &mut Vec<Blocker>) {
        let Some((nova, host)) = self.setup.nova.as_ref().zip(self.read(|it| it.nova_host(name)))
        else {
            return;
        };
        match nova.servers_at(&host, &[]).await {
            Ok(servers) => self.read(|fleet| fleet.add_parked(name, &servers, blockers)),
            Err(error) => {
                let blocker = Some(Blocker { vm: None, reason: error.to_string() });
                blockers.extend(blocker.filter(|blocker| !blockers.contains(blocker)));
            }
        }
    }

    /// Follows the servers that Nova has lately begun to migrate as this term begins, until none is left.
    pub(super) async fn follow_earlier_live_migrations(self: Arc<Self>, nova: Arc<Nova>) {
        let mut left: Option<Vec<String>> = None;
        let following = async {
            loop {
                if let Ok(mut now) = nova.servers_setting_out().await {
                    now.retain(|id| left.as_ref().is_none_or(|left| left.contains(id)));
                    if left.insert(now).is_empty() {
                        return;
                    }
                }
                sleep(2 * BUSY_INTERVAL).await;
            }
        };
        _ = timeout(EARLIER_MOVES_TIMEOUT, following).await;
        self.update(|fleet| fleet.note_earlier_live_migrations(false));
    }

    pub(super) async fn keep_asking_nova(self: Arc<Self>, nova: Arc<Nova>) {
        let is_due = |fleet: &Fleet| fleet.has_due_live_migrations().then_some(());
        while self.until(LOOK_PACE, is_due).await.is_ok() {
            for order in self.update(Fleet::take_live_migrations) {
                self.spawn(self.clone().live_migrate(nova.clone(), order));
            }
        }
    }

    async fn live_migrate(self: Arc<Self>, nova: Arc<Nova>, order: LiveMigration) {
        let LiveMigration { vm, server, hosts: [source, destination], .. } = &order;
        tracing::info!(vm = vm.name, server, source, destination, "asking Nova for a move");
        let outcome = match nova.check(&order).await {
            Ok(()) if self.may_command_nova() => nova.live_migrate(&order).await,
            Ok(()) => Err(NotMoved::Transient("the controller is not sure that it leads".into())),
            refused => refused,
        };
        if let Err(cause) = &outcome {
            tracing::warn!(vm = vm.name, %cause, "Nova has not moved a server");
        }
        tokio::join!(self.refresh(source), self.refresh(destination));
        self.update(|fleet| fleet.finish_live_migration(&order, outcome.clone()));
        if outcome == Err(NotMoved::Deleted) {
            // It is listed as failed only if the delete came in mid-move.
            _ = self.destroy_failed_vm(&vm.name).await;
        }
    }

    /// Nova takes no fencing token, so a leader looks at its own lease.
    fn may_command_nova(&self) -> bool {
        !self.term.leadership.certain_for().is_zero()
    }
}
