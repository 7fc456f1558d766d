//! `decant migration`.

use decant_api::{Migration, Phase};

use crate::Error;
use crate::session::{Session, Wait};
use crate::show::migration::{details, headline, list};
use crate::show::progress::Progress;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List migrations under way and lately ended
    List,
    /// Show a migration's rounds, downtime and statistics
    #[command(after_help = "Examples:
  decant migration show web
  decant migration show 3f0c9a71d2b45e68 --json")]
    Show(Which),
    /// Follow a migration to its end; exit code 0 means that it completed
    #[command(after_help = "Example:\n  decant migration watch web --timeout 10m")]
    Watch {
        #[command(flatten)]
        which: Which,
        #[command(flatten)]
        wait: Wait,
    },
    /// End a migration that has not handed its VM over; the VM stays where it is
    #[command(visible_alias = "abort")]
    #[command(after_help = "Example:\n  decant migration cancel web")]
    Cancel(Which),
    /// End a migration's precopy now, and fetch the rest after resuming
    #[command(visible_alias = "force-complete")]
    #[command(after_help = "Example:\n  decant migration postcopy web")]
    Postcopy(Which),
}

#[derive(clap::Args)]
pub struct Which {
    /// A migration's id, or a VM's name for its latest migration
    #[arg(value_name = "ID|VM")]
    name: String,
}

impl Which {
    async fn find(&self, session: &Session) -> Result<Migration, Error> {
        // By itself, if it can be: a list is long, and may leave out details.
        if let Ok(id) = self.name.clone().try_into()
            && let Ok(migration) = session.controller.migration(id).await
        {
            return Ok(migration);
        }
        let all = session.controller.migrations().await?;
        let found =
            all.into_iter().rfind(|it| it.id.to_string() == self.name || it.vm == self.name);
        found.ok_or(Error::Usage("no migration has that id or VM; see `decant migration list`"))
    }
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<(), Error> {
        let Session { controller, output } = session;
        match self {
            Self::List => output.result(&controller.migrations().await?, |all| list(all)),
            Self::Show(which) => {
                let (migration, vms) = (which.find(session).await?, controller.vms().await?);
                let vm = vms.iter().find(|vm| vm.spec.name == migration.vm);
                output.result(&migration, |migration| details(migration, vm));
            }
            Self::Watch { which, wait } => {
                watch_to_end(session, which.find(session).await?, wait).await?
            }
            Self::Cancel(which) => {
                output.result(&controller.cancel(which.find(session).await?.id).await?, headline);
            }
            Self::Postcopy(which) => {
                output.result(&controller.postcopy(which.find(session).await?.id).await?, headline);
            }
        }
        Ok(())
    }
}

/// Shows a migration's progress until it ends, and fails if it does.
pub async fn watch_to_end(
    session: &Session,
    migration: Migration,
    wait: Wait,
) -> Result<(), Error> {
    if wait.no_wait {
        session.output.result(&migration, headline);
        return Ok(());
    }
    let id = migration.id;
    let follow = async {
        let mut progress = Progress::default();
        loop {
            let mut watch = session.controller.watch_migration(id).await?;
            while let Ok(migration) = watch.next().await {
                if migration.phase.is_over() {
                    return Ok(migration);
                }
                progress.update(&migration);
            }
        }
    };
    let goes_on = format!(
        "the migration goes on; `decant migration watch {id}` follows it, and `cancel` ends it"
    );
    let ended = wait.on(follow, goes_on).await?;
    session.output.result(&ended, headline);
    match ended.phase {
        Phase::Completed => Ok(()),
        _ => Err(Error::Failed(format!("it did not complete; see `decant migration show {id}`"))),
    }
}
