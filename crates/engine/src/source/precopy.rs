//! Runs the rounds of precopy, until the policy ends them.

use std::time::{Duration, Instant};

use decant_api::Milestone;
use decant_protocol::message::ToDestination;
use decant_protocol::{CHUNK_PAGES, PAGE_BYTES, PageSet, Span};

use super::outbox::Outbox;
use super::policy::{Decision, Outlook, Policy};
use crate::net::Sender;
use crate::silence::TICK;
use crate::{Error, Move};

/// Copies memory while the guest runs, and says why it is time to switch over.
pub fn run(this: &Move, outbox: &Outbox, control: &Sender) -> Result<String, Error> {
    control.tell(&ToDestination::Allocate(outbox.arm()?));
    this.mark(Milestone::Copying);
    let mut policy = Policy::new(this.attempt().goals);
    let mut missing = PageSet::of(outbox.all().end, [outbox.all()]);
    for round in 1.. {
        let (began, delivered) = (Instant::now(), outbox.delivered_pages());
        outbox.start_round(round == 1, chunks_of(&missing));
        let mut seen = delivered;
        while !(outbox.await_round(TICK)? && outbox.await_placed(TICK)?) {
            // Acknowledgements came and then stopped: only stragglers are left, for the fence to handle.
            let now = outbox.delivered_pages();
            if now > delivered
                && now == std::mem::replace(&mut seen, now)
                && outbox.await_round(Duration::ZERO)?
            {
                break;
            }
            if this.is_postcopy_requested() {
                return Ok("an operator asked for postcopy".into());
            }
            let remaining = outbox.owed_bytes();
            this.figures(|figures| figures.remaining_bytes = remaining);
        }
        let (duration, pages) = (began.elapsed(), outbox.delivered_pages() - delivered);
        missing = outbox.survey()?;

        let per_second =
            |pages: u64| (pages as f64 * PAGE_BYTES as f64 / duration.as_secs_f64()) as u64;
        this.figures(|figures| {
            figures
                .rounds
                .push(decant_api::Round { pages, duration_us: duration.as_micros() as u64 });
            figures.fences = round - 1;
            figures.transfer_rate = per_second(pages);
            figures.dirty_rate = per_second(missing.len().into());
        });
        match policy.decide(Outlook { sent: pages, duration, missing: missing.len().into() }) {
            Decision::Continue => {}
            Decision::SwitchOver(reason) => return Ok(reason),
            Decision::GiveUp { pause } => {
                return Err(Error::NotConverging { rounds: round as usize, pause });
            }
        }
    }
    unreachable!("the policy bounds the rounds")
}

fn chunks_of(pages: &PageSet) -> Vec<Span> {
    pages.bounds().split(CHUNK_PAGES).filter(|&chunk| pages.count(chunk) > 0).collect()
}
