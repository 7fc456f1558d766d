//! The source's decisions. Times count from any fixed moment.

use std::time::Duration;

use decant_libvirt::Lifecycle;

#[cfg(test)]
mod tests;

/// libvirt lets a call wait 30 s for the domain's job.
const JOB_WAIT: Duration = Duration::from_secs(32);

/// What was settled before libvirt got the call.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    /// Otherwise the caller calls Finish and Confirm itself, after Perform's reply.
    pub is_peer_to_peer: bool,
    /// Whether the resume blocker is up. Release 0.1 had none for a QEMU before 10.0, and its records
    /// may still be open. The guest then arrives paused.
    pub is_blocked: bool,
    /// Whether the domain started with this host, until the passage took that away.
    pub has_autostart: bool,
}

/// The source's copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Here {
    /// libvirt's job is open.
    Migrating,
    /// QEMU's postcopy is under way.
    Postcopy,
    /// That postcopy has broken, and waits for its caller to recover it.
    PostcopyPaused,
    /// QEMU never sent the guest whole.
    Intact,
    /// As `Intact`, but the migration has left the guest paused.
    Interrupted,
    /// QEMU has sent the guest whole.
    Sent,
    /// The domain has no QEMU.
    Ended,
    /// As `Ended`, and libvirt's state says that a migration did that. It does not say which.
    Migrated,
    /// The domain has been booted here since.
    Restarted,
    /// The domain has arrived here since, or has a later passage.
    Replaced,
}

/// The destination's copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum There {
    /// The guest is whole, and has run.
    Runs,
    /// The guest is whole, and was left paused.
    Waits,
    /// A QEMU lacks pages, or awaits Finish.
    Arriving,
    /// The domain is shut off, and may have run.
    Stopped,
    /// libvirt has no trace of a guest. It may have run, and have been deleted or moved on.
    Absent,
    /// The agent has on record that this migration's QEMU ended unused. Another may have run since.
    EndedUnused,
    /// The agent's binding word: it has seen every event, and no guest has run.
    NeverRan,
    /// The destination does not answer, or was not asked.
    Silent,
}

/// What libvirtd says of the domain's autostart. Until its restart, it does not know that a passage has
/// taken that away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Autostart {
    /// Whoever asks hears that the domain starts with this host.
    On,
    /// Someone has turned it off, or libvirtd has restarted.
    Off,
    /// The domain has no definition here.
    Undefined,
}

/// What the source is to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Look again later.
    Wait,
    /// Record that the copy is held for an operator, and look again later.
    Hold,
    /// End the copy as Confirm does, and look again.
    End,
    /// Make the domain this host's again, with its autostart. This and the next two end the passage.
    Keep,
    /// Give the destination what libvirt does not, and see to the definition here.
    HandOver,
    /// Leave the domain as it is, with its autostart off.
    Forget,
}

/// What the caller is to be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// What libvirt replied, or a failure if that reply is lost.
    AsReplied,
    /// Success.
    Moved,
    /// A failure, and that the copy is held.
    Held,
    /// A failure, since someone has suspended the guest.
    Suspended,
}

/// What has become of the guest, as its source reports it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// The destination has had it whole.
    Moved,
    /// It never ran there.
    Stayed,
    /// As `Stayed`, and its QEMU here has ended in the move.
    Lost,
    /// It may have run there. Only this can change later.
    InDoubt,
}

/// An operator's word on a held copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The guest never ran elsewhere.
    Resume,
    /// The copy is stale.
    Discard,
}

/// How the source's QEMU ended, as far as this agent knows for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Exit {
    /// It has not, and no event has been missed.
    Awaited,
    /// Events were missed, or the guest has run again.
    Unknown,
    /// It crashed, or was shut down or destroyed.
    Died,
    /// As `Died`, and before it could send the guest whole.
    Unsent,
    /// This migration ended it.
    Left,
    /// This agent ended it, since the destination has the guest.
    Yielded,
}

/// One passed-on migration, on its source.
#[derive(Clone, Copy, Debug)]
pub struct Passage {
    terms: Terms,
    /// Whether libvirt's reply to Perform was a success, if that is known.
    reply: Option<bool>,
    verdict: Option<Verdict>,
    exit: Exit,
    /// Whether the call may still wait in libvirtd for the domain's job.
    may_be_queued: bool,
    /// Whether the destination has answered at every turn since the job was last seen.
    is_prompt: bool,
    is_held: bool,
    /// Whether the guest has been paused here, as it is before any other host can run it.
    was_paused: bool,
    /// See [`Self::on_suspended`].
    is_suspended: bool,
    /// Whether a restart of libvirtd, or a [`Action::Keep`] that failed midway, may have turned autostart off.
    may_be_off_unasked: bool,
    /// Whether libvirtd has said that the domain would not start with this host.
    was_autostart_denied: bool,
    /// The last look, and since when the domain has had no job.
    seen: Option<Here>,
    idle_since: Option<Duration>,
    answer: Option<Answer>,
    is_over: bool,
}

impl Passage {
    /// How long a destination that is arriving or silent is waited for. libvirt's keepalive takes 30 s.
    pub const PATIENCE: Duration = Duration::from_secs(40);

    /// A passage whose domain's events are followed from now on.
    pub fn new(terms: Terms) -> Self {
        Self {
            terms,
            reply: None,
            verdict: None,
            exit: Exit::Awaited,
            may_be_queued: terms.is_peer_to_peer,
            is_prompt: true,
            is_held: false,
            was_paused: false,
            is_suspended: false,
            may_be_off_unasked: false,
            was_autostart_denied: false,
            seen: None,
            idle_since: None,
            answer: None,
            is_over: false,
        }
    }

    /// A passage that an earlier agent recorded.
    pub fn recovered(terms: Terms, is_held: bool) -> Self {
        Self {
            exit: Exit::Unknown,
            is_prompt: false,
            is_held,
            may_be_off_unasked: true,
            ..Self::new(terms)
        }
    }

    /// libvirt has replied to Perform.
    pub fn on_reply(&mut self, has_succeeded: bool) {
        (self.reply, self.may_be_queued) = (Some(has_succeeded), false);
    }

    /// Takes an operator's word, and says whether a held copy, or its autostart, awaited it.
    pub fn on_verdict(&mut self, verdict: Verdict) -> bool {
        let is_in_doubt =
            self.answer.is_some() && matches!(self.seen, Some(Here::Sent | Here::Ended));
        let is_awaited = is_in_doubt && !self.is_over;
        self.verdict = is_awaited.then_some(verdict).or(self.verdict);
        is_awaited
    }

    /// One of the domain's events on this host.
    pub fn on_event(&mut self, event: Lifecycle) {
        self.was_paused |= event == Lifecycle::Used;
        self.exit = match (self.exit, event) {
            (Exit::Awaited, Lifecycle::Left) => Exit::Left,
            (Exit::Awaited, Lifecycle::Ended) => Exit::Died,
            (Exit::Awaited, Lifecycle::Resumed | Lifecycle::Started) => Exit::Unknown,
            (exit, _) => exit,
        };
    }

    /// The proxy has seen QEMU end while its guest still ran, so that no other host can have it.
    pub fn on_ended_unsent(&mut self) {
        self.exit = Exit::Unsent;
    }

    /// Someone other than the caller has suspended the guest. libvirt would resume it on the destination,
    /// so the migration is aborted.
    pub fn on_suspended(&mut self) {
        self.is_suspended = true;
    }

    /// Events may have been missed. A libvirtd that has exited has also dropped any call that was queued.
    pub fn on_gap(&mut self, has_libvirtd_exited: bool) {
        self.may_be_queued &= !has_libvirtd_exited;
        self.may_be_off_unasked = true;
        if self.exit == Exit::Awaited {
            self.exit = Exit::Unknown;
        }
    }

    /// Notes what libvirtd says.
    pub fn on_autostart(&mut self, autostart: Autostart) {
        match autostart {
            Autostart::On => {}
            Autostart::Off if self.may_be_off_unasked => self.was_autostart_denied = true,
            Autostart::Off | Autostart::Undefined => self.terms.has_autostart = false,
        }
    }

    /// Whether [`Action::Keep`] is to turn autostart on.
    pub fn owes_autostart(&self) -> bool {
        self.terms.has_autostart
    }

    /// Whether an event is due that says how QEMU has ended.
    pub fn awaits_exit(&self) -> bool {
        self.exit == Exit::Awaited
    }

    /// Whether the call may have yet to open its job, and so will need the blocker.
    pub fn may_be_queued(&self) -> bool {
        self.may_be_queued
    }

    /// Notes what a look at the source's copy has shown.
    pub fn on_look(&mut self, here: Here, now: Duration) {
        self.seen = Some(here);
        self.was_paused |= matches!(here, Here::Postcopy | Here::PostcopyPaused | Here::Sent);
        self.may_be_queued &= here == Here::Intact;
        if here.has_job() {
            (self.idle_since, self.is_prompt) = (None, true);
        } else {
            self.idle_since.get_or_insert(now);
        }
    }

    /// Whether [`Self::decide`] needs to know of the destination's copy.
    pub fn must_ask(&self, here: Here) -> bool {
        match here {
            Here::Sent | Here::Restarted => true,
            Here::Ended | Here::Migrated => !self.is_confirmed(),
            _ => false,
        }
    }

    /// Whether the guest has ended here, and never ran on the destination. Its disks are then put back, even
    /// while its autostart is in doubt.
    pub fn has_ended_here(&self, here: Here, there: There) -> bool {
        here == Here::Ended && self.for_ended_copy(here, there) == Action::Keep
    }

    /// Says what to do. `here` was looked at after `there`. Call [`Self::on_done`] once that is done.
    pub fn decide(&mut self, here: Here, there: There, now: Duration) -> (Action, Option<Answer>) {
        self.on_look(here, now);
        let idle = self.idle_since.map_or(Duration::ZERO, |since| now - since);
        let is_late = idle > Self::PATIENCE;
        let is_unanswered = self.must_ask(here) && there == There::Silent;
        self.is_prompt &= !is_late && !is_unanswered;
        let action = match here {
            // The guest may yet move, though the call has lost a libvirtd.
            Here::Postcopy if self.terms.is_peer_to_peer && self.reply == Some(false) => {
                return (Action::Wait, None);
            }
            _ if here.has_job() => return (Action::Wait, self.reply.map(|_| Answer::AsReplied)),
            Here::Intact if self.may_be_queued && idle < JOB_WAIT => return (Action::Wait, None),
            Here::Intact | Here::Interrupted => Action::Keep,
            Here::Sent => self.for_sent_copy(there, is_late),
            Here::Ended | Here::Migrated => match self.for_ended_copy(here, there) {
                // Whoever saw it off, or this host down, may have booted the domain on any other.
                Action::Keep if self.was_autostart_denied => self.for_autostart_in_doubt(),
                action => action,
            },
            Here::Restarted if self.has_stayed(there) => Action::Keep,
            _ => Action::Forget,
        };
        self.may_be_off_unasked |= action == Action::Keep;
        // A silent destination may yet turn a lost reply into a success.
        let is_unsure = self.reply.is_none() && !self.has_left(here);
        let may_settle =
            here == Here::Sent || there == There::Arriving || there == There::Silent && is_unsure;
        let answer = match action {
            Action::End => None,
            Action::Wait if may_settle && !is_late => None,
            Action::Hold => Some(Answer::Held),
            Action::HandOver => Some(Answer::Moved),
            Action::Keep if self.is_suspended && here.is_resumable() => Some(Answer::Suspended),
            _ if self.has_moved(here) => Some(Answer::Moved),
            _ => Some(Answer::AsReplied),
        };
        (action, answer)
    }

    /// What a decision of [`Self::decide`] says of the guest. `None` while the move goes on.
    pub fn fate(
        &self,
        (here, there): (Here, There),
        (action, answer): (Action, Option<Answer>),
    ) -> Option<Fate> {
        // A domain that is booted here is kept too, wherever its guest has been.
        let has_stayed = (action == Action::Keep || self.has_ended_here(here, there))
            && (here.is_resumable() || self.exit == Exit::Unsent || self.never_ran(there));
        let has_died = !here.is_resumable() && matches!(self.exit, Exit::Died | Exit::Unsent);
        // The caller's own Confirm has ended the copy.
        let has_left = (self.exit, self.reply, self.verdict) == (Exit::Left, Some(true), None);
        Some(match answer.filter(|_| !here.has_job())? {
            Answer::Moved => Fate::Moved,
            _ if has_stayed && has_died => Fate::Lost,
            _ if has_stayed => Fate::Stayed,
            _ if has_left && !here.is_resumable() => Fate::Moved,
            _ => Fate::InDoubt,
        })
    }

    /// What [`Self::decide`] gave has been done.
    pub fn on_done(&mut self, (action, answer): (Action, Option<Answer>)) {
        self.answer = answer;
        self.is_held |= action == Action::Hold;
        self.is_over = matches!(action, Action::Keep | Action::HandOver | Action::Forget);
        if action == Action::End {
            self.exit = if self.verdict.is_none() { Exit::Yielded } else { Exit::Left };
        }
    }

    /// No step has succeeded for [`Self::PATIENCE`]. A failure may yet turn out to be a success.
    pub fn on_stuck(&mut self) {
        if self.reply == Some(true) {
            self.answer.get_or_insert(Answer::AsReplied);
        }
    }

    /// `None` until it is clear.
    pub fn answer(&self) -> Option<Answer> {
        self.answer
    }

    /// See [`Self::on_reply`].
    pub fn reply(&self) -> Option<bool> {
        self.reply
    }

    /// Whether nothing is left to do.
    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// Whether a guest may wait for this agent. A caller that is not peer to peer has its answer before
    /// its Finish, and if that fails, only this agent can lower the blocker.
    pub fn needs_agent(&self) -> bool {
        let awaits_finish = !self.terms.is_peer_to_peer
            && self.reply == Some(true)
            && matches!(self.seen, Some(Here::Migrating | Here::Postcopy));
        !self.is_over && (self.answer.is_none() || awaits_finish)
    }

    fn for_sent_copy(&self, there: There, is_late: bool) -> Action {
        match (there, self.verdict) {
            _ if self.is_whole(there) => Action::End,
            (_, Some(Verdict::Discard)) => Action::End,
            (_, Some(Verdict::Resume)) => Action::Keep,
            // Whoever has heard that the copy is held may have started the domain on a third host.
            _ if self.is_held => Action::Hold,
            (There::NeverRan, None) => Action::Keep,
            (There::Arriving | There::Silent, None) if !is_late => Action::Wait,
            _ => Action::Hold,
        }
    }

    fn for_ended_copy(&self, here: Here, there: There) -> Action {
        let is_unsent = (self.exit, here) == (Exit::Unsent, Here::Ended) && !self.is_confirmed();
        match there {
            // Someone has booted the domain there since. Autostart here would boot a second copy.
            There::Runs | There::Waits if is_unsent => Action::Forget,
            _ if is_unsent => Action::Keep,
            _ if self.is_confirmed() || self.is_whole(there) => Action::HandOver,
            There::Waits | There::Arriving | There::Silent if self.verdict.is_none() => {
                Action::Wait
            }
            // The guest may have moved on. Autostart would then boot a second copy.
            _ if self.has_left(here) || here == Here::Migrated => Action::Forget,
            _ if self.never_ran(there) => Action::Keep,
            _ => self.for_autostart_in_doubt(),
        }
    }

    fn never_ran(&self, there: There) -> bool {
        match there {
            There::NeverRan | There::EndedUnused => true,
            // A destination that has rebooted has forgotten a guest that ran there.
            There::Absent => self.is_prompt && !self.was_paused,
            _ => false,
        }
    }

    fn for_autostart_in_doubt(&self) -> Action {
        match self.verdict {
            Some(Verdict::Resume) => Action::Keep,
            None if self.terms.has_autostart => Action::Wait,
            _ => Action::Forget,
        }
    }

    /// With no blocker, libvirt may have resumed this copy, which then ran on until it ended, or until a
    /// dump or a snapshot left it looking sent. A copy that waits on the destination is then stale.
    fn is_whole(&self, there: There) -> bool {
        let is_latest = self.terms.is_blocked || matches!(self.exit, Exit::Left | Exit::Yielded);
        there == There::Runs || there == There::Waits && is_latest
    }

    /// Whether libvirt has said that it made the whole move.
    fn is_confirmed(&self) -> bool {
        self.terms.is_peer_to_peer && self.reply == Some(true)
    }

    fn has_left(&self, here: Here) -> bool {
        match self.exit {
            Exit::Left | Exit::Yielded => true,
            Exit::Died | Exit::Unsent => false,
            Exit::Awaited | Exit::Unknown => here == Here::Migrated,
        }
    }

    /// Whoever has booted the domain here wants it here, unless the guest is known to have left.
    fn has_stayed(&self, there: There) -> bool {
        let is_unused =
            !matches!(there, There::Runs | There::Waits | There::Arriving | There::Silent);
        !self.is_confirmed()
            && !self.has_left(Here::Restarted)
            && (self.reply == Some(false)
                || matches!(self.exit, Exit::Died | Exit::Unsent)
                || is_unused)
    }

    /// A destination that cannot be asked, or that no longer has the guest, does not undo a success.
    fn has_moved(&self, here: Here) -> bool {
        let has_left = self.has_left(here) && self.verdict.is_none();
        self.terms.is_peer_to_peer && (self.exit == Exit::Yielded || self.reply.unwrap_or(has_left))
    }
}

impl Here {
    /// Whether the copy has outlived libvirt's job, so that its guest can stay.
    pub fn is_resumable(self) -> bool {
        matches!(self, Self::Intact | Self::Interrupted | Self::Sent)
    }

    fn has_job(self) -> bool {
        matches!(self, Self::Migrating | Self::Postcopy | Self::PostcopyPaused)
    }
}
