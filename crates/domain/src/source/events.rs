//! What a source makes of [its guest's own events](crate::guest_events), and of an abort of its job.

use decant_vmm::{Error, Interruption};

use super::Departure;
use crate::guest_events::{self, Reason, Verdict, stop};
use crate::job::Job;

impl Departure {
    /// Why the move must give way, if that is known. It never blocks.
    pub(super) fn reason_to_give_way(&self) -> Option<Reason> {
        self.watch.as_ref()?.reason()
    }

    pub(super) fn as_interruption(reason: Reason) -> Interruption {
        match reason {
            Reason::Abort => Interruption::Abort,
            _ => Interruption::Guest(reason.to_string()),
        }
    }

    /// Whether the guest is known to have stopped for libvirt to act. It never blocks.
    pub(super) fn is_left_to_libvirt(&self) -> bool {
        self.reason_to_give_way().is_some_and(Reason::is_guests)
    }

    /// The same, with all that has happened before this call.
    pub(super) fn has_stopped_itself(&self) -> bool {
        self.watch.as_ref().is_some_and(|watch| watch.has_stopped_itself())
    }

    pub(super) fn ask_whether_stopped(&self) -> Result<bool, Error> {
        Ok(matches!(self.copy.ask("be asked", guest_events::ask)?, Verdict::GiveWay(_)))
    }

    /// The last look, at a guest that is paused and so can have no more events. Says whether its state
    /// must carry a reboot.
    pub(super) fn check_events(&self) -> Result<bool, Error> {
        let watch =
            self.watch.as_ref().ok_or_else(|| Error::failed("pause", "its move has ended"))?;
        match watch.look().map_err(|error| self.copy.blame("pause", error))? {
            Verdict::GoOn => Ok(false),
            Verdict::CarryReboot => Ok(true),
            Verdict::GiveWay(reason) => Err(Error::failed("pause", reason)),
        }
    }

    /// Ends the job without the resume that a cancelled Confirm makes. `job` is then a mere connection.
    pub(super) fn leave_to_libvirt(&self, job: &mut Job) -> Result<(), decant_libvirt::Error> {
        *job = Job::begin_again(&self.copy.libvirt, &self.copy.domain)?;
        match self.reason_to_give_way().filter(|_| self.copy.is_streamed()) {
            Some(reason) => stop::mend_after_perform(job, &self.copy.domain, reason),
            None => Ok(()),
        }
    }
}
