//! `decant host clean`.

use decant_api::cleaning::{CleanHost, Cleaned, CleaningOutcome};
use futures_util::{StreamExt, stream};

use crate::session::Session;
use crate::show::{note, table};
use crate::{Error, units};

const HOSTS_AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    /// The hosts
    #[arg(required_unless_present = "all")]
    names: Vec<String>,
    /// Clean every host
    #[arg(long, conflicts_with = "names")]
    all: bool,
    /// Keep the files that were set aside less than this long ago, such as 2d
    #[arg(long, value_name = "TIME", value_parser = units::parse_ms)]
    older_than: Option<u64>,
    /// Show what would be removed, and remove nothing
    #[arg(long)]
    dry_run: bool,
}

impl Args {
    pub async fn run(self, Session { controller, output }: &Session) -> Result<(), Error> {
        let mut names = self.names;
        if self.all {
            names.extend(controller.hosts().await?.into_iter().map(|host| host.name));
        } else {
            // A misspelt name is refused before anything is removed.
            for name in &names {
                controller.host(name).await?;
            }
        }
        let request = CleanHost { older_than_ms: self.older_than.unwrap_or(0) };
        let clean = async |name: &String| match self.dry_run {
            true => controller.plan_cleaning(name, &request).await,
            false => controller.clean_host(name, &request).await,
        };
        let mut answers = stream::iter(&names).map(clean).buffered(HOSTS_AT_ONCE);
        let (mut files, mut missed) = (Vec::new(), Vec::new());
        for name in &names {
            match answers.next().await.expect("each host has an answer") {
                Ok(own) if names.len() == 1 => files = own,
                Ok(own) => {
                    note(format!("{name}: {}", summary(&own, self.dry_run)));
                    files.extend(own);
                }
                Err(error) if names.len() == 1 => return Err(error.into()),
                Err(error) => {
                    note(format!("{name}: {error}"));
                    missed.push(&**name);
                }
            }
        }
        output.result(&files, |files| list(files, self.dry_run));
        match files.iter().any(|file| matches!(file.outcome, CleaningOutcome::Failed { .. })) {
            _ if !missed.is_empty() => {
                Err(Error::Failed(format!("not cleaned: {}", missed.join(", "))))
            }
            true => Err(Error::Failed("not every file could be removed".into())),
            false => Ok(()),
        }
    }
}

fn list(files: &[Cleaned], is_dry_run: bool) -> String {
    let row = |Cleaned { host, path, bytes, vm, outcome }: &Cleaned| {
        let outcome = match outcome {
            CleaningOutcome::Removed if is_dry_run => "would be removed".into(),
            CleaningOutcome::Removed => "removed".into(),
            CleaningOutcome::Kept { why } => format!("kept: {why}"),
            CleaningOutcome::Failed { why } => format!("failed: {why}"),
        };
        [
            host.clone(),
            vm.clone().unwrap_or("-".into()),
            units::bytes(*bytes),
            path.clone(),
            outcome,
        ]
    };
    match files {
        [] => summary(files, is_dry_run),
        _ => {
            let rows = table(["HOST", "VM", "SIZE", "FILE", "OUTCOME"], files.iter().map(row));
            format!("{rows}\n{}", summary(files, is_dry_run))
        }
    }
}

fn summary(files: &[Cleaned], is_dry_run: bool) -> String {
    let (gone, left): (Vec<_>, Vec<_>) =
        files.iter().partition(|file| file.outcome == CleaningOutcome::Removed);
    let size = |files: &[&Cleaned]| {
        units::bytes(files.iter().map(|file| file.bytes).fold(0, u64::saturating_add))
    };
    match files {
        [] => "nothing is set aside".into(),
        _ => format!(
            "{} {} of {} files, which frees {} and leaves {}",
            if is_dry_run { "would remove" } else { "removed" },
            gone.len(),
            files.len(),
            size(&gone),
            size(&left),
        ),
    }
}
