//! The runs of a rollout's hooks: ordering them, and what their ends mean.

use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::state::intent::RolloutStep;
use crate::state::{BootMark, Error, Fleet};

/// The status of ssh itself, which says nothing of the command that it ran.
const SSH_FAILED: u8 = 255;

/// Which hooks a controller has.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hooks {
    /// One that installs the patch before a host's drain.
    pub installs: bool,
    /// One that patches and reboots the hosts that are handed over.
    pub patches: bool,
    /// One that checks a host before it returns to service.
    pub checks: bool,
    /// One that holds the rollout while it fails.
    pub gates: bool,
}

/// One order to run the patch hook or the install hook. Its end may come late, and must not count for another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HookRun {
    /// Drawn at random.
    pub id: u64,
    /// The host to patch.
    pub host: String,
    /// When its rollout started.
    pub rollout_ms: u64,
    /// Whether it is the install hook.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_install: bool,
    /// The end of what it has printed, once it has ended.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub last_lines: Vec<String>,
}

/// How a run of a hook ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum HookEnd {
    /// Its controller died or lost the lead first. It never began, and now never will.
    Withdrawn,
    /// With this status.
    Exited(u8),
    /// By a signal, which need not end what it began on the host.
    Killed,
}

impl Fleet {
    /// Notes that there is a patch hook.
    ///
    /// Unless it is withdrawn, a hook is never ordered again: its first run might still be going, and
    /// reboot the host when VMs are back on it.
    pub fn use_hook(&mut self) {
        self.hooks.patches = true;
    }

    /// The same, for all the hooks.
    pub fn use_hooks(&mut self, hooks: Hooks) {
        self.hooks = hooks;
    }

    /// A random ID. It is below 2^52, so that any reader of JSON keeps it exact.
    pub(in crate::state) fn draw_id(&mut self) -> u64 {
        self.random.random::<u64>() >> 12
    }

    /// Makes a run of a hook [due](Self::take_due_hooks), and gives its ID.
    pub(super) fn order_hook(&mut self, host: &str, is_install: bool) -> u64 {
        let id = self.draw_id();
        let rollout_ms = self.rollout_started_ms().expect("there is a rollout");
        let (host, last_lines) = (host.into(), Vec::new());
        self.due_hooks.push(HookRun { id, host, rollout_ms, is_install, last_lines });
        id
    }

    /// Hands over the runs that the unsaved changes order. Record each before those are saved, so
    /// that it can be [withdrawn](HookEnd::Withdrawn) if this controller dies.
    pub fn take_due_hooks(&mut self) -> Vec<HookRun> {
        std::mem::take(&mut self.due_hooks)
    }

    /// The run that a host's hook was last ordered in.
    pub fn hook_run(&self, host: &str) -> Option<u64> {
        self.hosts.get(host)?.intent.hook_run
    }

    /// Takes in the end of a hook, whichever controller ordered it. It may be told more than once.
    pub fn handle_hook_end(&mut self, run: &HookRun, end: HookEnd) {
        let HookRun { id, host, rollout_ms, is_install, last_lines } = run;
        if self.rollout_started_ms() != Some(*rollout_ms) || !self.hosts.contains_key(host) {
            return;
        }
        let is_awaited =
            [self.hook_run(host), self.hosts[host].intent.install_run].contains(&Some(*id));
        if is_awaited && !(*is_install && end == HookEnd::Exited(0)) {
            self.amend(host, |intent| intent.turn.last_lines.clone_from(last_lines));
        }
        match end {
            _ if *is_install => self.handle_install_end(run, end),
            HookEnd::Withdrawn if self.hook_run(host) != Some(*id) => {}
            HookEnd::Withdrawn => {
                let is_patching = self.hosts[host].is_patching();
                let record = self.host_mut(host);
                (record.progress, record.patch_order_pending) = (None, false);
                self.amend(host, |it| {
                    (it.unfinished_hook, it.hook_run) = (None, None);
                    if is_patching {
                        it.rollout_step = Some(RolloutStep::Draining);
                    }
                });
            }
            HookEnd::Killed => {
                let reason = "the patch hook was killed, as it is when it takes too long";
                self.patch_failed(host, reason.into());
            }
            HookEnd::Exited(SSH_FAILED) => {
                let reason = "the patch hook ended with exit status 255, as ssh does when it loses \
                              its connection; what it began on the host may go on";
                self.patch_failed(host, reason.into());
            }
            HookEnd::Exited(status) => {
                let record = &self.hosts[host];
                // The mark is stored, so this holds under a leader that has not heard the host.
                let can_soft_reboot =
                    record.intent.boot_mark.as_ref().is_some_and(BootMark::is_of_systemd);
                let awaits_reboot = status == 0
                    && (self.policy().reboot || can_soft_reboot)
                    && record.is_patching();
                self.amend(host, |it| {
                    it.may_reboot_again |= it.unfinished_hook.take().is_some() && awaits_reboot;
                });
                match status {
                    0 => self.await_return(host),
                    _ => self.patch_failed(
                        host,
                        format!("the patch hook ended with exit status: {status}"),
                    ),
                }
            }
        }
    }

    pub(in crate::state) fn check_no_hook(&self, name: &str) -> Result<(), Error> {
        match self.known(name)?.intent.unfinished_hook {
            Some(_) => Err(Error::UnfinishedHook(name.into())),
            None => Ok(()),
        }
    }
}
