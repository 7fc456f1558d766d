//! The records that release 0.1 kept of the migrations which it left to libvirt, peer to peer.
//!
//! They are only read. An outcome stands, since the other host may hold a copy that waits for it. A move
//! that had not ended is in doubt, and its copy is held until it is resolved.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use decant_api::{Failure, FailureKind, Migration, MigrationId, Phase, VmOutcome};
use decant_api::{Problem, ProblemKind};
use decant_domain::{Libvirt, definition, resume_blocker};
use decant_engine::LocalState;
use decant_libvirt::{Connection, Domain, State};
use serde::Deserialize;

use crate::moving::Moving;

/// Why the copy of such a move is held.
pub const UNFINISHED: &str = "release 0.1 did not finish its move";

type Trouble = Box<dyn std::error::Error>;

/// One such record.
#[derive(Deserialize)]
pub struct FormerMove {
    #[serde(with = "decant_api::stored")]
    migration: Migration,
    uuid: String,
    copy: CopyIs,
    /// The source has turned autostart off, or the destination was to turn it on.
    #[serde(default)]
    autostart: bool,
    /// The checkpoints that the destination was to restore.
    #[serde(default)]
    checkpoints: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum CopyIs {
    Leaving,
    Incoming,
    Running,
    Held,
    Gone,
}

/// All of a host's. A damaged record has only its ID.
#[derive(Default)]
pub struct FormerMoves(Vec<(MigrationId, Option<Arc<FormerMove>>)>);

impl FormerMoves {
    pub fn load(directory: &Path) -> io::Result<Self> {
        let files = match fs::read_dir(directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            files => files?,
        };
        let mut all = Vec::new();
        for file in files {
            let path = file?.path();
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let id = name.strip_suffix(".json").and_then(|it| it.to_owned().try_into().ok());
            let Some(id) = id else { continue };
            let record = serde_json::from_slice(&fs::read(&path)?)
                .inspect_err(|error| tracing::error!(?path, %error, "ignoring a damaged record"));
            all.push((id, record.ok().map(FormerMove::ended).map(Arc::new)));
        }
        Ok(Self(all))
    }

    pub fn all(&self) -> impl Iterator<Item = Arc<FormerMove>> {
        self.0.iter().filter_map(|(_, record)| record.clone())
    }

    pub fn contains(&self, id: MigrationId) -> bool {
        self.0.iter().any(|it| it.0 == id)
    }

    /// Whether the copy of that move may be one of two.
    pub fn is_unfinished(&self, id: MigrationId) -> bool {
        let is_done = |it: &FormerMove| matches!(it.copy, CopyIs::Running | CopyIs::Gone);
        self.0.iter().any(|it| it.0 == id && !it.1.as_deref().is_some_and(is_done))
    }

    pub fn unfinished(&self, id: MigrationId) -> Option<Arc<FormerMove>> {
        self.all().find(|it| it.id() == id && self.is_unfinished(id))
    }
}

impl FormerMove {
    fn ended(mut self) -> Self {
        if !self.migration.phase.is_over() {
            let (kind, vm_outcome) = (FailureKind::Host, VmOutcome::InDoubt);
            self.migration.phase = Phase::Failed;
            self.migration.failure = Some(Failure { kind, vm_outcome, message: UNFINISHED.into() });
        }
        self
    }

    fn domain(&self) -> Result<Domain, Trouble> {
        Ok(Domain { name: self.migration.vm.clone(), uuid: self.uuid.parse()? })
    }

    /// Ends libvirt's migration if that goes on, since no agent would resume the guest after it.
    pub fn stop(&self, libvirt: &Libvirt) -> Result<(), Trouble> {
        let (mut connection, domain) = (libvirt.connect()?, self.domain()?);
        if !connection.active_domains()?.contains(&domain) {
            return Ok(());
        }
        if connection.job(&domain, false)?.is_some_and(|job| job.is_outgoing_migration()) {
            connection.abort_job(&domain)?;
            return Err(format!("libvirt is still migrating `{}`", domain.name).into());
        }
        match connection.state(&domain)? {
            State::Running => self.keep(&mut connection),
            _ => Ok(()),
        }
    }

    /// Gives a copy that runs what the move would have given it, or given back.
    pub fn keep(&self, connection: &mut Connection) -> Result<(), Trouble> {
        let domain = &self.domain()?;
        resume_blocker::lower(connection, domain)?;
        definition::unlock(domain)?;
        definition::put_back_autostart_once(domain)?;
        definition::restore_checkpoints(connection, domain, &self.checkpoints)?;
        if self.autostart {
            definition::set_autostart(connection, domain, true)?;
        }
        Ok(())
    }
}

impl Moving for FormerMove {
    fn id(&self) -> MigrationId {
        self.migration.id
    }

    fn migration(&self) -> Migration {
        self.migration.clone()
    }

    fn local_state(&self) -> LocalState {
        match self.copy {
            CopyIs::Running => LocalState::Running,
            CopyIs::Gone => LocalState::Gone,
            CopyIs::Leaving | CopyIs::Incoming | CopyIs::Held => LocalState::Held,
        }
    }

    fn cancel(&self) -> Result<(), Problem> {
        match self.migration.failure.as_ref().map(|failure| failure.vm_outcome) {
            Some(VmOutcome::Stayed) => Ok(()),
            _ => Err(Problem::new(ProblemKind::Conflict, "the VM may have been handed over")),
        }
    }

    fn start_postcopy(&self) -> Result<(), Problem> {
        Err(Problem::new(ProblemKind::Conflict, "the migration has ended"))
    }
}
