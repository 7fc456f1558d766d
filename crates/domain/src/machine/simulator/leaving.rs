//! A source host as the machine's calls meet it: libvirtd, one domain's QEMU, and their files.

use decant_libvirt::PauseReason::{ApiError, Migration, User};
use decant_libvirt::State;

use super::Command;
use super::dice::Libvirtd;
use crate::machine::source::{Call, Question};

/// What QEMU's guest is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guest {
    Running,
    Paused,
    Sent,
    Asleep,
    /// It was asleep as the stream sent it.
    SentAsleep,
    Panicked,
    /// A stream has failed in its pause, and no `cont` ends that.
    Stuck,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Job {
    ran_at_begin: bool,
    /// Whether libvirtd holds its connection open.
    pub is_kept: bool,
    /// Whether that connection has ended, which libvirtd has yet to notice.
    is_orphaned: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stream {
    None,
    Running { is_cut: bool },
    Sent,
    Failed,
}

#[derive(Debug)]
pub struct Leaving {
    pub libvirtd: Libvirtd,
    /// Which start of the domain has a QEMU.
    pub qemu: Option<u32>,
    pub starts: u32,
    /// Whether libvirt has yet to clean up after that.
    is_active: bool,
    pub guest: Guest,
    /// What libvirt believes, and has in its status file.
    pub state: State,
    pub job: Option<Job>,
    pub stream: Stream,
    /// A call whose caller has stopped waiting.
    pub late: Option<Call>,
    /// 0 is a QEMU before 10.0, 1 is 10.0, and 2 a later one.
    pub version: usize,
    pub has_disks: bool,
    /// Whether the resume blocker's node is inactive, if there is one.
    pub blocker: Option<bool>,
    pub is_anchored: bool,
    pub is_start_blocked: bool,
    /// Which writing of the definition the host has.
    pub definition: Option<u32>,
    pub is_definition_locked: bool,
    pub has_autostart_link: bool,
    /// What libvirtd says of that link.
    autostart: bool,
    logs_stops: bool,
    has_logged_suspend: bool,

    // What no agent can see.
    /// Whether a later QEMU than the examined one was saved. A tenant may have changed its disks.
    pub has_other_disks: bool,
    /// The start whose disks were examined.
    pub examined: Option<u32>,
    pub was_saved: bool,
    pub has_run_since_save: bool,
    pub is_edited: bool,
    /// Whether decant has resumed the guest behind libvirt's back, and so without its leases.
    pub was_resumed_unleased: bool,
    /// Whether a tenant's last word is that the guest stays paused.
    pub is_suspended: bool,
}

impl Leaving {
    pub fn new(version: usize, is_paused: bool, autostart: bool) -> Self {
        Self {
            libvirtd: Libvirtd::Up,
            qemu: Some(0),
            starts: 0,
            is_active: true,
            guest: if is_paused { Guest::Paused } else { Guest::Running },
            state: if is_paused { State::Paused(User) } else { State::Running },
            job: None,
            stream: Stream::None,
            late: None,
            version,
            has_disks: true,
            blocker: None,
            is_anchored: false,
            is_start_blocked: false,
            definition: Some(0),
            is_definition_locked: false,
            has_autostart_link: autostart,
            autostart,
            logs_stops: false,
            has_logged_suspend: false,
            has_other_disks: false,
            examined: None,
            was_saved: false,
            has_run_since_save: false,
            is_edited: false,
            was_resumed_unleased: false,
            is_suspended: is_paused,
        }
    }

    pub fn is_up(&self) -> bool {
        self.libvirtd == Libvirtd::Up
    }

    /// The newest QEMU comes with such a libvirt.
    pub fn begin_activates(&self) -> bool {
        self.version == 2
    }

    pub fn has_lock_manager(&self) -> bool {
        self.version == 1
    }

    pub fn is_streaming(&self) -> bool {
        matches!(self.stream, Stream::Running { .. })
    }

    /// What the status file and the log tell, with or without libvirtd.
    pub fn read(&self, question: Question, stays_paused: bool) -> bool {
        match (question, self.state) {
            (Question::HasLoggedSuspend, _) => self.has_logged_suspend,
            (_, State::Paused(Migration)) => self.is_active,
            (Question::IsPausedAsLeft, State::Paused(User)) => stays_paused || !self.is_active,
            (Question::IsPausedAsLeft, state) => {
                state == State::Paused(ApiError) || !self.is_active
            }
            _ => false,
        }
    }

    /// What libvirtd does with a call that it has. `None` is a refusal, and the rest answers any question.
    pub fn serve(&mut self, call: Call) -> Option<bool> {
        if self.late.is_none()
            || matches!(call, Call::Rejoin | Call::Begin | Call::Reopen | Call::Resume)
        {
            self.catch_up();
        }
        self.carry_out(call)
    }

    fn carry_out(&mut self, call: Call) -> Option<bool> {
        let has_qemu = self.qemu.is_some();
        match call {
            Call::AwaitCleanup | Call::Undefine => self.clean_up(),
            Call::ForgetJob
            | Call::MarkAllDirty
            | Call::Ask(Question::IsLibvirtdUp | Question::IsDefinitionAsOffered) => {}
            Call::GetState if self.is_active || self.definition.is_some() => {}
            Call::Ask(Question::IsAutostartOn | Question::LacksAutostartLink) => {
                return Some(self.autostart);
            }
            Call::Ask(Question::MayReopenJob) => {
                return Some(self.job.is_none() && !self.begin_activates());
            }
            Call::Ask(Question::IsStreaming) => return Some(self.job.is_some()),
            // These wait for the job, and give up.
            Call::Begin
            | Call::Reopen
            | Call::Resume
            | Call::RestoreAutostart { .. }
            | Call::TurnAutostartOff
                if self.job.is_some() =>
            {
                return None;
            }
            Call::RestoreAutostart { .. } | Call::TurnAutostartOff => {
                self.autostart = call != Call::TurnAutostartOff && self.definition.is_some();
                self.has_autostart_link = self.autostart;
            }
            _ if !has_qemu => return None,

            Call::Begin => {
                self.job =
                    Some(Job { ran_at_begin: self.state == State::Running, ..Job::default() })
            }
            Call::Reopen => {
                self.has_disks |= self.begin_activates();
                let ran_at_begin = self.state == State::Running;
                self.job = Some(Job { ran_at_begin, is_kept: true, is_orphaned: false })
            }
            Call::KeepJob => self.job.as_mut()?.is_kept = true,
            Call::ReleaseJob => self.job.iter_mut().for_each(|job| job.is_orphaned |= job.is_kept),
            Call::Cancel => self.job.is_some().then(|| self.cancel())?,
            Call::Confirm { .. } if self.job.is_none() => return Some(false),
            Call::Confirm { undefines } => {
                self.end_qemu();
                self.clean_up();
                undefines.then(|| self.undefine());
            }
            Call::Kill => {
                self.end_qemu();
                self.clean_up();
            }

            Call::Ask(Question::MustBlockLate) => return Some(self.version == 2),
            Call::Ask(Question::AbortsOnInactiveDisks) => return Some(self.version == 0),
            Call::LogStops(is_on) => (self.logs_stops, self.has_logged_suspend) = (is_on, false),
            Call::Perform => self.stream = self.job.map(|_| Stream::Running { is_cut: false })?,
            Call::BlockResume { is_late: false } if self.guest == Guest::Sent => return None,
            Call::BlockResume { is_late } => self.blocker = self.blocker.or(Some(is_late)),
            Call::Anchor => self.is_anchored = true,
            Call::Suspend => self.suspend()?,
            Call::SaveDevices => self.give_up_disks(),
            Call::AllowResume => self.blocker = None,
            Call::RemoveAnchor => (self.blocker, self.is_anchored) = (None, false),
            Call::ForestallAbort => self.has_disks |= self.version == 0,
            Call::Activate if self.blocker == Some(true) => return None,
            Call::Activate => self.has_disks = true,
            Call::Resume => self.resume()?,
            Call::Wake if self.guest == Guest::SentAsleep => {
                self.guest = Guest::Paused;
                self.cont().map(|()| self.state = State::Running)?;
            }
            _ => {}
        }
        Some(true)
    }

    /// QEMU's own command, of which libvirt may not hear.
    pub fn cont(&mut self) -> Option<()> {
        let can_run = matches!(self.guest, Guest::Running | Guest::Paused | Guest::Sent);
        (can_run && self.blocker != Some(true)).then(|| {
            (self.guest, self.has_disks) = (Guest::Running, true);
            self.has_run_since_save |= self.was_saved;
        })
    }

    fn resume(&mut self) -> Option<()> {
        let State::Paused(_) = self.state else { return None };
        let resumed = self.cont();
        resumed.inspect(|()| self.state = State::Running)
    }

    fn suspend(&mut self) -> Option<()> {
        if self.state == State::Running {
            self.has_logged_suspend = self.logs_stops && !self.has_run_since_save;
            self.stop(Guest::Paused);
        }
        (self.state != State::Asleep).then_some(())
    }

    /// libvirt blames any stop under the job on the migration.
    pub fn stop(&mut self, guest: Guest) {
        if self.guest != Guest::Running || self.qemu.is_none() {
            return;
        }
        self.guest = guest;
        self.state = match guest {
            _ if !self.is_up() => self.state,
            Guest::Asleep => State::Asleep,
            _ if self.job.is_some() => State::Paused(Migration),
            Guest::Panicked => State::Crashed,
            _ => State::Paused(User),
        };
    }

    fn give_up_disks(&mut self) {
        (self.has_disks, self.was_saved) = (false, true);
        self.has_other_disks |= self.examined != Some(self.starts);
        self.blocker = self.blocker.map(|_| true);
    }

    /// Ends the job as libvirt does after any failure.
    fn cancel(&mut self) {
        let was_running = self.job.take().is_some_and(|job| job.ran_at_begin);
        if was_running && matches!(self.state, State::Paused(_)) && self.resume().is_none() {
            self.state = State::Paused(ApiError);
        }
    }

    pub fn hang_up(&mut self) {
        self.job.iter_mut().for_each(|job| job.is_orphaned = true);
    }

    /// A connection's calls come before its end, and Perform outlives its caller.
    fn catch_up(&mut self) {
        if let Some(call) = self.late.take() {
            self.carry_out(call);
        }
        if !self.is_streaming() {
            self.job.take_if(|job| job.is_orphaned);
        }
    }

    pub fn cut_stream(&mut self) {
        if let Stream::Running { is_cut } = &mut self.stream {
            *is_cut = true;
        }
    }

    /// The stream may reach QEMU's pause, whether or not it then gets through.
    pub fn end_stream(&mut self, has_paused: bool, is_sent: bool) {
        let has_paused = (has_paused || is_sent) && self.guest != Guest::Panicked;
        if has_paused {
            self.stop(Guest::Paused);
        }
        if is_sent {
            self.guest = match self.guest {
                Guest::Asleep => Guest::SentAsleep,
                Guest::Panicked => Guest::Panicked,
                _ => Guest::Sent,
            };
            self.give_up_disks();
            self.stream = Stream::Sent;
            return;
        }
        if has_paused && self.version == 2 && self.blocker.is_some() {
            self.guest = Guest::Stuck;
        }
        self.stream = Stream::Failed;
        self.cancel();
    }

    /// Lets libvirtd get on with one thing that it has been left.
    pub fn work(&mut self) {
        if !self.is_up() {
            return;
        }
        self.catch_up();
        self.clean_up();
        if self.guest == Guest::Panicked && self.job.is_none() && self.qemu.is_some() {
            self.state = State::Crashed;
        }
    }

    pub fn end_qemu(&mut self) {
        if self.qemu.take().is_some() {
            self.state = State::ShuttingDown;
            self.stream = if self.is_streaming() { Stream::Failed } else { self.stream };
        }
    }

    fn clean_up(&mut self) {
        if self.qemu.is_none() && std::mem::take(&mut self.is_active) {
            (self.state, self.job) = (State::ShutOff { has_migrated: false }, None);
        }
    }

    pub fn undefine(&mut self) {
        (self.definition, self.has_autostart_link, self.autostart) = (None, false, false);
        (self.is_start_blocked, self.is_definition_locked) = (false, false);
    }

    pub fn kill_libvirtd(&mut self) {
        (self.libvirtd, self.late) = (Libvirtd::Dead, None);
    }

    /// Thaws libvirtd, or starts a new one. That has no job, and gives up a stream that was running.
    pub fn revive_libvirtd(&mut self) {
        let was_dead = std::mem::replace(&mut self.libvirtd, Libvirtd::Up) == Libvirtd::Dead;
        if self.qemu.is_some() {
            self.state = match (self.guest, self.state) {
                (Guest::Running, _) => State::Running,
                (Guest::Asleep, _) => State::Asleep,
                (Guest::Sent | Guest::Panicked, State::Running) => State::Paused(Migration),
                (_, State::Running) => State::Paused(User),
                (_, state) => state,
            };
        }
        if was_dead {
            if self.is_streaming() {
                self.end_stream(false, false);
            }
            (self.job, self.autostart) = (None, self.has_autostart_link);
        }
    }

    /// A tenant's command. The job lets only a suspend, a destroy and a define in.
    pub fn obey(&mut self, command: Command) {
        self.work();
        let is_free = self.job.is_none() && self.qemu.is_some();
        match command {
            _ if !self.is_up() => {}
            Command::Resume if is_free && self.resume().is_some() => {
                (self.is_suspended, self.has_logged_suspend) = (false, false);
            }
            Command::Suspend if self.qemu.is_some() => {
                self.is_suspended |= self.suspend().is_some()
            }
            // QEMU does not migrate a guest that it has sent already.
            Command::Save if matches!(self.guest, Guest::Sent | Guest::SentAsleep) => {}
            Command::Save if is_free && !self.is_anchored => {
                self.has_run_since_save |= self.was_saved;
                self.end_qemu();
            }
            Command::Destroy => self.end_qemu(),
            Command::Define if self.definition.is_some() && !self.is_definition_locked => {
                (self.definition, self.is_edited) =
                    (self.definition.map(|writing| writing + 1), true);
            }
            Command::Start
                if !self.is_active && self.definition.is_some() && !self.is_start_blocked =>
            {
                self.starts += 1;
                *self = Self {
                    qemu: Some(self.starts),
                    starts: self.starts,
                    stream: self.stream,
                    definition: self.definition,
                    is_definition_locked: self.is_definition_locked,
                    has_autostart_link: self.has_autostart_link,
                    has_other_disks: self.has_other_disks,
                    examined: self.examined,
                    has_run_since_save: self.has_run_since_save,
                    is_edited: self.is_edited,
                    ..Self::new(self.version, false, self.autostart)
                };
            }
            _ => {}
        }
    }
}
