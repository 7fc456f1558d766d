//! The filters of `host list`, `vm list` and `migration list`.

use std::num::NonZeroUsize;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use decant_api::controller::Host;
use decant_api::exposure::Exposure;
use decant_api::lists::{HostQuery, HostState, MigrationQuery, VmQuery};
use decant_api::{Migration, Phase, Vm, VmState, word};
use decant_http::{ControllerClient, Error};
use serde::{Serialize, de::DeserializeOwned};

#[derive(clap::Args, Clone)]
pub struct Hosts {
    /// Only the hosts in this rack
    #[arg(long)]
    rack: Option<String>,
    /// Only the hosts in this state
    #[arg(long, value_parser = one_of(HostState::ALL))]
    state: Option<HostState>,
    /// Only the hosts that are not known to run this kernel
    #[arg(long, value_name = "RELEASE")]
    not_on: Option<String>,
    /// Only the first N, by name
    #[arg(long, value_name = "N")]
    limit: Option<NonZeroUsize>,
}

#[derive(clap::Args, Default)]
pub struct Vms {
    /// Only the VMs of this name
    #[arg(long)]
    name: Option<String>,
    /// Only the VMs that have this in their name, their host's or their UUID
    #[arg(long, value_name = "TEXT")]
    search: Option<String>,
    /// Only the VMs on this host
    #[arg(long)]
    host: Option<String>,
    /// Only the VMs in this state
    #[arg(long, value_parser = one_of(VmState::ALL))]
    state: Option<VmState>,
    /// Only the first N, by name
    #[arg(long, value_name = "N")]
    limit: Option<NonZeroUsize>,
}

#[derive(clap::Args, Default)]
pub struct Migrations {
    /// Only the migrations of this VM
    #[arg(long, value_name = "NAME")]
    vm: Option<String>,
    /// Only the migrations from or to this host
    #[arg(long)]
    host: Option<String>,
    /// Only the migrations in this phase
    #[arg(long, value_parser = one_of(Phase::UNDER_WAY.into_iter().chain(ENDS)))]
    phase: Option<Phase>,
    /// Only the oldest N
    #[arg(long, value_name = "N")]
    limit: Option<NonZeroUsize>,
}

const ENDS: [Phase; 3] = [Phase::Completed, Phase::Failed, Phase::Cancelled];

impl Hosts {
    pub async fn list(&self, controller: &ControllerClient) -> Result<Vec<Host>, Error> {
        let Self { rack, state, not_on, limit } = self.clone();
        controller.hosts_where(HostQuery { rack, state, not_on, limit, cursor: None }).await
    }

    /// For a list of the whole fleet: who is not on the kernel that was asked about, or else the latest rollout's.
    pub async fn exposure(
        &self,
        listed: &[Host],
        controller: &ControllerClient,
    ) -> Option<Exposure> {
        let facts = listed.iter().map(|host| {
            (host.reachable, host.kernel.as_deref(), host.vms.saturating_sub(host.arriving_vms))
        });
        let is_whole = self.rack.is_none() && self.state.is_none() && self.limit.is_none();
        match &self.not_on {
            _ if !is_whole => None,
            Some(kernel) => Some(Exposure::of(kernel, facts)),
            None => controller.rollout().await.ok()?.exposure,
        }
    }
}

impl Vms {
    pub fn named(name: &str) -> Self {
        Self { name: Some(name.into()), ..Self::default() }
    }

    /// The VMs of each name that `NAME` or `NAME@HOST` may mean.
    pub async fn meant_by(words: &str, controller: &ControllerClient) -> Result<Vec<Vm>, Error> {
        let mut vms = Vec::new();
        for name in names_in(words) {
            vms.extend(Self::named(name).list(controller).await?);
        }
        Ok(vms)
    }

    pub async fn list(self, controller: &ControllerClient) -> Result<Vec<Vm>, Error> {
        let Self { name, search, host, state, limit } = self;
        let query = VmQuery { name, search, host, state, limit, cursor: None };
        let vms = controller.vms_where(query.clone()).await?;
        // A misspelt host must not pass for an empty one.
        if let (Some(host), []) = (&query.host, &vms[..]) {
            controller.host(host).await?;
        }
        Ok(vms)
    }
}

impl Migrations {
    /// The migrations of each name that `NAME` or `NAME@HOST` may mean.
    pub async fn meant_by(
        words: &str,
        controller: &ControllerClient,
    ) -> Result<Vec<Migration>, Error> {
        let mut migrations = Vec::new();
        for name in names_in(words) {
            migrations
                .extend(Self { vm: Some(name.into()), ..Self::default() }.list(controller).await?);
        }
        Ok(migrations)
    }

    pub async fn list(self, controller: &ControllerClient) -> Result<Vec<Migration>, Error> {
        let Self { vm, host, phase, limit } = self;
        controller.migrations_where(MigrationQuery { vm, host, phase, limit, cursor: None }).await
    }
}

/// A name may itself have an `@`.
fn names_in(words: &str) -> impl Iterator<Item = &str> {
    [words].into_iter().chain(words.rsplit_once('@').map(|(name, _)| name))
}

fn one_of<T>(all: impl IntoIterator<Item = T>) -> impl TypedValueParser<Value = T>
where
    T: Clone + Serialize + DeserializeOwned + Send + Sync + 'static,
{
    PossibleValuesParser::new(all.into_iter().map(|it| &*word(it).leak()))
        .try_map(|word| serde_json::from_value(word.into()))
}
