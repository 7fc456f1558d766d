//! Which host may run the guest.
//!
//! ```text
//!   source                                   destination
//!   Precopy                                  Receiving
//!      | pause, save                            |
//!   Pausing    ------- device state ------>     | load
//!      |       <--------- Loaded ----------  Loaded
//!   Committed  -------- Committed -------->     | resume
//!      |       <--------- Running ---------  Running
//!      |       <-------- Completed --------  Completed
//!   Completed
//! ```
//!
//! Each side is one function from a step and an event to the next step and an action. `decant-core`
//! **records the step, then acts, then tells the peer**, and after a crash starts from the record
//! with a `Restarted` event, which repeats the action.
//!
//! Two copies cannot run: the destination resumes only from `Loaded` on hearing `Committed`; a
//! committed source resumes only on hearing `Renounced`; and a destination reaches `Running` or
//! `Renounced`, never both.

pub mod destination;
pub mod source;
