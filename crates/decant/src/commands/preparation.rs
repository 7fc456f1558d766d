//! `decant preparation`, and the `--prepare` of drains and rollouts.

use std::time::Duration;

use decant_api::preparation::{
    Preparation, PreparationGoal, PreparationState, StartPreparation, Terms,
};

use crate::session::{Session, Wait};
use crate::show::preparation::{Bars, headline, status};
use crate::{Error, units};

/// The bars are redrawn this often, and less often for many seeds.
const REDRAW: Duration = Duration::from_millis(200);
const REDRAW_PER_SEED: Duration = Duration::from_micros(100);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each seed, and how far it has come
    Status,
    /// Follow the copying until every seed is fresh
    #[command(after_help = "Example:\n  decant preparation watch --timeout 4h")]
    Watch {
        #[command(flatten)]
        wait: Wait,
    },
    /// Stop copying ahead, and remove the seeds
    Cancel,
}

/// The flags by which a drain or a rollout is prepared.
#[derive(clap::Args)]
pub struct Prepare {
    /// Only copy the local disks to where their VMs will go, and keep those seeds fresh; repeat the command without this to move
    // Takes the disks out of the maintenance window. Off because the seeds take space, and the command
    // then moves nothing. Use it hours ahead if VMs have local disks. See journal/copying-ahead.md.
    #[arg(long)]
    prepare: bool,
    /// What each host may send for seeds [default: 5gbit]
    #[arg(long, value_name = "RATE", value_parser = units::parse_rate, requires = "prepare")]
    bandwidth: Option<u64>,
    /// Remove the seeds if they have not been used after this long [default: 24h]
    #[arg(long, value_name = "TIME", value_parser = units::parse_ms, requires = "prepare")]
    expire_after: Option<u64>,
}

impl Prepare {
    /// `None` without `--prepare`.
    pub fn terms(&self) -> Option<Terms> {
        let default = Terms::default();
        self.prepare.then_some(Terms {
            bandwidth: self.bandwidth.unwrap_or(default.bandwidth),
            keep_ms: self.expire_after.unwrap_or(default.keep_ms),
        })
    }
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<(), Error> {
        let Session { controller, output } = session;
        match self {
            Self::Status => output.result(&controller.preparation().await?, status),
            Self::Watch { wait } => {
                see_through(session, controller.preparation().await?, wait).await?
            }
            Self::Cancel => output.result(&controller.cancel_preparation().await?, headline),
        }
        Ok(())
    }
}

pub async fn start(
    session: &Session,
    goal: PreparationGoal,
    terms: Terms,
    wait: Wait,
) -> Result<(), Error> {
    let started = session.controller.prepare(&StartPreparation { goal, terms }).await?;
    see_through(session, started, wait).await
}

/// Follows a preparation, and fails unless every VM with local disks gets a fresh seed.
async fn see_through(session: &Session, first: Preparation, wait: Wait) -> Result<(), Error> {
    if wait.no_wait {
        session.output.result(&first, headline);
        return Ok(());
    }
    let goes_on = "the copying goes on; see `decant preparation status`".into();
    let last = wait.on(follow(session, first), goes_on).await?;
    session.output.result(&last, status);
    match last.state {
        PreparationState::Cancelled => Err(Error::Failed("the preparation was cancelled".into())),
        PreparationState::Expired => Err(Error::Failed("the preparation has expired".into())),
        _ if !last.unplanned.is_empty() => Err(Error::Blocked(
            "not every VM has a host to go to; see what `--dry-run` says".into(),
        )),
        _ if last.counts.refused > 0 => Err(Error::Blocked(
            "some disks were not copied ahead, so their moves will copy them".into(),
        )),
        _ => Ok(()),
    }
}

async fn follow(session: &Session, mut latest: Preparation) -> Result<Preparation, Error> {
    let (mut bars, started_ms) = (Bars::default(), latest.started_ms);
    loop {
        if latest.started_ms != started_ms {
            return Err(Error::Failed("this preparation has ended, and another has begun".into()));
        }
        bars.update(&latest);
        if latest.state != PreparationState::Copying {
            return Ok(latest);
        }
        tokio::time::sleep(REDRAW.max(REDRAW_PER_SEED * latest.counts.total() as u32)).await;
        latest = session.controller.preparation().await?;
    }
}
