//! `decant events`.

use std::collections::HashMap;
use std::time::{Duration, UNIX_EPOCH};

use decant_api::events::{Event, EventKind, Resume};
use decant_api::rollout::State;
use decant_api::word;
use serde_json::json;

use crate::Error;
use crate::session::Session;
use crate::show::blockers;

const RETRY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  decant events --follow --json | jq 'select(.event == \"command\")'"
)]
pub struct Args {
    /// Go on as events come, from whichever controller leads
    // Shows events as they come; the gain was not measured. Off because the command then never
    // ends. Use it to watch a rollout. No journal entry is about the flag;
    // journal/watching-the-fleet.md has the events.
    #[arg(long, short)]
    follow: bool,
}

impl Args {
    pub async fn run(self, session: &Session) -> Result<(), Error> {
        if self.follow {
            return follow(session).await;
        }
        let events = session.controller.events().await?;
        session.output.result(&events, |all| all.iter().map(line).collect::<Vec<_>>().join("\n"));
        Ok(())
    }
}

/// The time of each of the latest events, by its number. A restarted controller counts from 1 again,
/// and its clock may be earlier, so only both together tell a repeat.
#[derive(Default)]
struct Shown(HashMap<u64, (u64, u64)>);

impl Shown {
    /// More than a controller keeps.
    const KEPT: u64 = 1 << 14;

    /// Returns whether the event is new.
    fn insert(&mut self, &Event { number, at_ms, .. }: &Event) -> bool {
        self.0.insert(number % Self::KEPT, (number, at_ms)) != Some((number, at_ms))
    }
}

/// Returns when nobody reads the output any more.
async fn follow(Session { controller, output }: &Session) -> Result<(), Error> {
    // Every watch starts with the past, so this is what has been shown of each controller.
    let (mut shown, mut resume) = (HashMap::<_, Shown>::new(), Resume::default());
    let mut watch = controller.watch_events(&resume).await?;
    loop {
        let shown = shown.entry(controller.leader()).or_default();
        while let Ok(event) = watch.next().await {
            resume.after = Some(event.cursor);
            // The cursor keeps an end from being sent twice.
            if event.kind.as_end().is_none() && !shown.insert(&event) {
                continue;
            }
            let text = if output.json { json!(event).to_string() } else { line(&event) };
            if !crate::show::print(format!("{text}\n").as_bytes())? {
                return Ok(());
            }
        }
        crate::show::note("lost the controller; waiting for one to lead");
        watch = loop {
            tokio::time::sleep(RETRY).await;
            if let Ok(watch) = controller.watch_events(&resume).await {
                break watch;
            }
        };
    }
}

fn line(event: &Event) -> String {
    let (what, why) = match &event.kind {
        EventKind::Leading { term } => (format!("this controller leads, in term {term}"), None),
        EventKind::Command(it) => {
            (format!("{} asked {}, and got {}", it.who, it.request, it.status), it.body.clone())
        }
        EventKind::Host(it) => (
            format!("host {} is {}", it.host, word(it.condition)),
            Some(blockers(&it.blockers, "; ")).filter(|why| !why.is_empty()),
        ),
        EventKind::Vm(it) if it.state == decant_api::VmState::Unknown => {
            (format!("VM {} is unknown", it.vm), it.reason.clone())
        }
        EventKind::Vm(it) => {
            (format!("VM {} is {} on {}", it.vm, word(it.state), it.host), it.reason.clone())
        }
        EventKind::Migration(it) => {
            let route = format!("{} from {} to {}", it.vm, it.source, it.destination);
            let why = it.failure.as_ref().map(|failure| failure.message.clone());
            (format!("migration {} of {route} is {}", it.migration, word(it.phase)), why)
        }
        EventKind::Rollout(State::Paused { reason }) => {
            ("the rollout is paused".into(), Some(reason.clone()))
        }
        EventKind::Rollout(state) => (format!("the rollout is {}", word(state)), None),
    };
    let time = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(event.at_ms));
    format!("{time}  {what}{}", why.map(|why| format!(": {why}")).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_event_of_a_restarted_controller_is_no_repeat_whatever_its_clock_says() {
        let mut shown = Shown::default();
        let are_new =
            [(1, 900), (2, 950), (1, 900), (2, 950), (1, 10), (1, 10)].map(|(number, at_ms)| {
                shown.insert(&Event {
                    number,
                    cursor: 0,
                    at_ms,
                    kind: EventKind::Leading { term: 1 },
                })
            });
        assert_eq!(are_new, [true, true, false, false, true, false]);
    }
}
