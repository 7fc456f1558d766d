//! A destination host as the machine's calls meet it: libvirtd, one domain's QEMU, and their files.

use decant_libvirt::{PauseReason, State};

use super::Command;
use super::dice::Libvirtd;
use crate::machine::{Ending, Evidence, Fault};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Qemu {
    /// It waits for the guest, and then for Finish.
    Incoming,
    Paused,
    Running,
    /// Its guest has run, and has panicked, slept or met a disk error.
    Stopped(State),
    /// It has had a signal, and can run nothing any more.
    Dying(Ending),
    Ended(Ending),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Definition {
    None,
    /// It does not outlast a power cut.
    Fleeting,
    Lasting,
}

/// libvirtd's file on a domain, which stays as it is while libvirtd is away.
#[derive(Clone, Copy, Debug)]
struct Status {
    is_incoming: bool,
    has_seal: bool,
}

/// An agent's subscription to the domain's events.
#[derive(Clone, Copy, Debug, Default)]
pub struct Events {
    has_seen_resume: bool,
    has_seen_end: bool,
    is_closed: bool,
}

/// A call that libvirtd has been sent, and whose caller has stopped waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Late {
    Finish,
    Resume,
}

#[derive(Debug)]
pub struct Arriving {
    pub libvirtd: Libvirtd,
    pub qemu: Qemu,
    /// `None` once libvirtd has cleaned up after the move's QEMU.
    status: Option<Status>,
    pub events: Option<Events>,
    pub late: Option<Late>,
    /// Whether the connection that made the Prepare call is open.
    pub has_job: bool,
    pub definition: Definition,
    pub is_blocked: bool,
    /// Whether the domain has a QEMU that a tenant has started.
    pub has_later_qemu: bool,
    was_restarted: bool,
    /// Whether QEMU says which of its disks are active, as since 10.0.
    pub tells_activation: bool,

    // What no agent can see.
    pub is_used: bool,
    pub is_suspended: bool,
}

impl Arriving {
    pub fn prepared(has_seal: bool, is_blocked: bool) -> Self {
        Self {
            libvirtd: Libvirtd::Up,
            qemu: Qemu::Incoming,
            status: Some(Status { is_incoming: true, has_seal }),
            events: Some(Events::default()),
            late: None,
            has_job: true,
            definition: Definition::None,
            is_blocked,
            has_later_qemu: false,
            was_restarted: false,
            tells_activation: true,
            is_used: false,
            is_suspended: false,
        }
    }

    pub fn is_alive(&self) -> bool {
        !matches!(self.qemu, Qemu::Ended(_))
    }

    pub fn is_up(&self) -> bool {
        self.libvirtd == Libvirtd::Up
    }

    pub fn is_incoming(&self) -> bool {
        self.status.is_some_and(|status| status.is_incoming)
    }

    /// What the log has. libvirtd writes that as it cleans up.
    pub fn ending(&self) -> Option<Ending> {
        match self.qemu {
            Qemu::Ended(Ending::Aborted) if self.was_restarted => Some(Ending::Other),
            Qemu::Ended(_) if self.status.is_some() => Some(Ending::Other),
            Qemu::Ended(ending) => Some(ending),
            _ => None,
        }
    }

    pub fn state(&self) -> Result<State, Fault> {
        Ok(match self.qemu {
            _ if self.has_later_qemu => State::Running,
            Qemu::Incoming => State::Paused(PauseReason::Migration),
            Qemu::Paused => State::Paused(PauseReason::User),
            Qemu::Running => State::Running,
            Qemu::Stopped(state) => state,
            _ if self.status.is_some() => State::ShuttingDown,
            _ if self.definition == Definition::None => return Err(Fault::Refused),
            _ => State::ShutOff { has_migrated: self.qemu == Qemu::Ended(Ending::Migrated) },
        })
    }

    /// What the events show. To ask a libvirtd that does not answer ends the subscription.
    pub fn was_resumed(&mut self) -> Option<bool> {
        let is_up = self.is_up();
        let events = self.events.as_mut()?;
        events.is_closed |= !is_up;
        let tells = events.has_seen_resume || events.has_seen_end || !events.is_closed;
        tells.then_some(events.has_seen_resume)
    }

    pub fn evidence(&mut self, has_finish_begun: bool, has_all_events: bool) -> Evidence {
        Evidence {
            is_incoming: self.is_incoming(),
            is_being_taken: false,
            events: self.was_resumed(),
            has_all_events,
            has_seal: self.status.map(|status| status.has_seal),
            ending: self.ending().filter(|_| has_finish_begun),
            is_restarted: (self.status.is_some() || self.is_up())
                .then_some(self.has_later_qemu)
                .filter(|&is_active| is_active || !self.was_restarted),
            are_starts_blocked: self.is_blocked && !self.is_alive(),
            is_startable: !(self.is_blocked || self.is_alive())
                && (self.definition != Definition::None || self.is_incoming()),
        }
    }

    pub fn finish(&mut self) -> Result<(), Fault> {
        let Some(status) = self.status.as_mut().filter(|status| status.is_incoming) else {
            return Err(Fault::Refused);
        };
        // libvirt writes the definition before it finds out that QEMU has gone.
        self.definition = Definition::Fleeting;
        if self.qemu != Qemu::Incoming {
            return Err(Fault::Refused);
        }
        (self.qemu, status.is_incoming) = (Qemu::Paused, false);
        Ok(())
    }

    pub fn resume(&mut self) -> Result<(), Fault> {
        match self.qemu {
            Qemu::Paused => {}
            Qemu::Incoming => return Err(Fault::Busy),
            _ => return Err(Fault::Refused),
        }
        (self.qemu, self.is_used, self.is_suspended) = (Qemu::Running, true, false);
        self.break_seal();
        self.tell(|events| events.has_seen_resume = true);
        Ok(())
    }

    pub fn break_seal(&mut self) {
        self.status.iter_mut().for_each(|status| status.has_seal = false);
    }

    /// QEMU refuses a tenant's resume, since another program has a disk.
    pub fn refuse_a_resume(&mut self) {
        if self.is_up() && self.qemu == Qemu::Paused && !self.is_used {
            self.break_seal();
        }
    }

    /// libvirtd dies when QEMU has had its `cont`, and nothing has been saved or told.
    pub fn die_in_a_resume(&mut self) {
        if self.is_up() && self.qemu == Qemu::Paused {
            (self.qemu, self.is_used, self.is_suspended) = (Qemu::Running, true, false);
            self.kill_libvirtd();
        }
    }

    /// Dooms the move's QEMU.
    pub fn signal(&mut self, ending: Ending) {
        if !matches!(self.qemu, Qemu::Dying(_) | Qemu::Ended(_)) {
            self.qemu = Qemu::Dying(ending);
        }
    }

    pub fn reap(&mut self) {
        if let Qemu::Dying(ending) = self.qemu {
            self.qemu = Qemu::Ended(ending);
        }
    }

    pub fn clean_up(&mut self) {
        if self.is_up() && !self.is_alive() && self.status.take().is_some() {
            self.tell(|events| events.has_seen_end = true);
        }
    }

    /// Lets libvirtd get on with one thing that it has been left.
    pub fn work(&mut self) {
        match self.late.take_if(|_| self.libvirtd == Libvirtd::Up) {
            Some(Late::Finish) => _ = self.finish(),
            Some(Late::Resume) => _ = self.resume(),
            None if self.is_up() && self.qemu == Qemu::Incoming && !self.has_job => {
                self.signal(Ending::Other)
            }
            None if self.is_alive() => self.reap(),
            None => self.clean_up(),
        }
    }

    pub fn kill_libvirtd(&mut self) {
        (self.libvirtd, self.late, self.has_job) = (Libvirtd::Dead, None, false);
        self.events.iter_mut().for_each(|events| events.is_closed = true);
    }

    /// Thaws libvirtd, or starts a new one, which gives up an incoming migration.
    pub fn revive_libvirtd(&mut self) {
        let was_dead = std::mem::replace(&mut self.libvirtd, Libvirtd::Up) == Libvirtd::Dead;
        if was_dead && self.qemu == Qemu::Incoming {
            self.signal(Ending::Aborted);
        }
    }

    pub fn cut_power(&mut self) {
        self.kill_libvirtd();
        self.signal(Ending::Other);
        self.reap();
        (self.status, self.has_later_qemu) = (None, false);
        if self.definition == Definition::Fleeting {
            self.definition = Definition::None;
        }
    }

    pub fn can_start(&self) -> bool {
        let is_inactive = self.status.is_none() && !self.has_later_qemu;
        is_inactive && self.definition != Definition::None && !self.is_blocked
    }

    /// A tenant's command. The migration's job keeps all but a destroy out.
    pub fn obey(&mut self, command: Command) {
        let is_settled = matches!(self.qemu, Qemu::Paused | Qemu::Running);
        match command {
            _ if !self.is_up() => {}
            Command::Resume => _ = self.resume(),
            Command::Suspend if self.qemu == Qemu::Running => {
                (self.qemu, self.is_suspended) = (Qemu::Paused, true);
                self.break_seal();
            }
            Command::Save | Command::Migrate if is_settled => {
                let is_save = matches!(command, Command::Save);
                self.qemu = Qemu::Ended(if is_save { Ending::Saved } else { Ending::Migrated });
                self.is_used = true;
                self.clean_up();
            }
            Command::Destroy if self.has_later_qemu => {
                self.has_later_qemu = false;
                self.tell(|events| events.has_seen_resume = true);
            }
            Command::Destroy => self.signal(Ending::Other),
            // Neither an event nor the log tells of it at first.
            Command::Start if self.can_start() => {
                (self.has_later_qemu, self.was_restarted, self.is_used) = (true, true, true);
            }
            _ => {}
        }
    }

    fn tell(&mut self, event: impl FnOnce(&mut Events)) {
        self.events.iter_mut().find(|events| !events.is_closed).map(event);
    }
}
