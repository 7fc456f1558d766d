//! A suspend that comes during a move.
//!
//! libvirt takes any such suspend for a way to force the move through, and resumes the guest afterwards.
//! That is right only if it comes from whoever has ordered the move, as Nova's force-complete and
//! `virsh migrate --timeout` do. Any other guest stays paused, which its state tells the destination.

use std::fs;

use decant_api::proxy::{FORCED_BY_CALLER, forced_marker};
use decant_libvirt::{Connection, Domain, DomainXml, Error, PauseReason};
use serde_json::json;

use crate::guest_events::log::Log;
use crate::read_status;

/// Begins the state of QEMU's stream, which is Perform's cookie.
const COMMENT: &[u8] = b"<!--decant:suspended-->";
/// The engine's state ends with a description that QEMU skips, after its length.
const DESCRIPTIONS: [&[u8]; 2] = [b"\0\0\0\x02{}", b"\0\0\0\x12{\"suspended\":true}"];

/// The trace point of the command that sets trace points.
const LOG_MARK: &str = "qmp_exit_trace_event_set_state";

/// Call it as a move begins. A cloud lets nobody else suspend a guest that it moves.
pub(crate) fn begin(domain: &Domain, xml: &DomainXml<'_>) -> std::io::Result<()> {
    end(domain);
    xml.cloud().map_or(Ok(()), |_| fs::write(forced_marker(domain.uuid), ""))
}

/// Whether the move's own caller has suspended the guest, to force the move through.
pub(crate) fn is_forced_by_caller(domain: &Domain) -> bool {
    fs::read_to_string(forced_marker(domain.uuid)).is_ok_and(|text| text == FORCED_BY_CALLER)
}

pub(crate) fn end(domain: &Domain) {
    _ = fs::remove_file(forced_marker(domain.uuid));
}

/// Whether the guest is suspended under a migration's job, or is in that migration's own pause.
pub(crate) fn is_paused_under_job(domain: &Domain) -> bool {
    read_status(domain).is_ok_and(|status| status.paused_for == Some(PauseReason::Migration))
}

/// Whether a suspend in this move only forces it through.
pub(crate) fn is_forced(domain: &Domain) -> bool {
    forced_marker(domain.uuid).exists()
}

/// Has QEMU log each `stop` and `cont`, or no longer. Its own stream needs no `stop`, so one in that stream is
/// a suspend's. The log outlives libvirtd and the agent. A QEMU without the trace backend `log` writes nothing.
pub(crate) fn log_stops(
    connection: &mut Connection,
    domain: &Domain,
    is_on: bool,
) -> Result<(), Error> {
    let points =
        ["qmp_enter_stop", "qmp_enter_cont", "migrate_set_state"].map(|name| (name, is_on));
    for (name, enable) in [(LOG_MARK, true)].into_iter().chain(points) {
        let trace = json!({ "name": name, "enable": enable, "ignore-unavailable": true });
        match connection.qmp(domain, "trace-event-set-state", trace) {
            Ok(_) | Err(Error::Monitor(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Whether someone has suspended the guest since [`log_stops`], and nobody but libvirt has resumed it.
pub(crate) fn is_logged(domain: &Domain) -> bool {
    has_suspend(&Log::from_start(domain).new_lines())
}

fn has_suspend(log: &[String]) -> bool {
    let is_mark = |line: &String| line.contains(LOG_MARK) || line.contains(": starting up ");
    let lines = log.rsplit(is_mark).next().unwrap_or_default().iter();
    let event_of = |line: &String| {
        let words = [
            ("_enter_stop", 's'),
            ("state failed", 'f'),
            ("state cancel", 'f'),
            ("_enter_cont", 'c'),
        ];
        words.into_iter().find_map(|(word, event)| line.contains(word).then_some(event))
    };
    let mut events = Vec::from_iter(lines.filter_map(event_of));
    events.dedup_by(|next, last| (*next, *last) == ('f', 'f'));
    // libvirt's own `cont` follows the stream's failure. A stop that comes after a `cont` alone is decant's.
    matches!(
        events[..],
        ['s'] | ['s', 'f'] | ['s', 'f', 'c'] | ['s', 'f', 'c', 'f'] | ['s' | 'f', .., 's']
    )
}

/// Marks the state of a guest that is to stay paused, in a way that QEMU and libvirt ignore.
pub(crate) fn mark(state: &[u8], is_streamed: bool) -> Vec<u8> {
    match state.strip_suffix(DESCRIPTIONS[0]).filter(|_| !is_streamed) {
        Some(devices) => [devices, DESCRIPTIONS[1]].concat(),
        None => [COMMENT, state].concat(),
    }
}

pub(crate) fn is_marked(state: &[u8], is_streamed: bool) -> bool {
    if is_streamed { state.starts_with(COMMENT) } else { state.ends_with(DESCRIPTIONS[1]) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_failed_stream_may_have_undone_a_logged_suspend() {
        let (stop, cont, failure) =
            ("qmp_enter_stop {}", "qmp_enter_cont {}", "migrate_set_state new state failed");
        let shows =
            |lines: &[&str]| has_suspend(&Vec::from_iter(lines.iter().map(ToString::to_string)));
        assert!(shows(&[cont, LOG_MARK, stop]) && shows(&[LOG_MARK, stop, failure, failure, cont]));
        assert!(shows(&[LOG_MARK, failure, stop]) && !shows(&[LOG_MARK, cont, stop]));
        assert!(!shows(&[stop, LOG_MARK]), "it is of an earlier move");
        assert!(!shows(&[LOG_MARK, stop, cont]), "its owner has resumed it");
        assert!(!shows(&[LOG_MARK, failure, stop, cont]), "the stream was over");
        assert!(!shows(&[LOG_MARK, stop, failure, cont, stop, cont]));
    }
}
