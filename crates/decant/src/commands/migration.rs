//! `decant migration`.

use decant_api::{Migration, Phase, Vm, VmState};

use super::lists::{Migrations, Vms};
use crate::Error;
use crate::session::{Session, Wait};
use crate::show::migration::{details, headline, list};
use crate::show::progress::Progress;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List migrations under way and lately ended
    #[command(after_help = "Example:\n  decant migration list --host a --phase failed")]
    List(Migrations),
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
    /// A migration's id, or a VM's name for its latest migration; NAME@HOST if several have that name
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
        let migrations = Migrations::meant_by(&self.name, &session.controller).await?;
        self.choose(migrations, &Vms::meant_by(&self.name, &session.controller).await?)
    }

    fn choose(&self, all: Vec<Migration>, vms: &[Vm]) -> Result<Migration, Error> {
        let words = &*self.name;
        let namesakes =
            vms.iter().filter(|vm| vm.spec.name == words && vm.state != VmState::Failed);
        let namesakes: Vec<_> = namesakes.collect();
        // Two copies of one VM have the same migrations.
        let identity = |vm: &Vm| (vm.spec.vmm.clone(), vm.spec.settings.get("uuid").cloned());
        if let [one, others @ ..] = &namesakes[..]
            && let Some(other) = others.iter().find(|it| identity(it) != identity(one))
        {
            return Err(Error::Blocked(format!(
                "`{words}` may mean the VM on `{}` or on `{}`; say which, as in `{words}@{0}`, \
                 or give an id from `decant migration list`",
                one.host, other.host
            )));
        }
        let is_meant = |it: &Migration| {
            let is_at = |(name, host)| it.vm == name && involves(it, host);
            it.id.to_string() == words
                || it.vm == words
                || words.rsplit_once('@').is_some_and(is_at)
        };
        // The list goes by the hosts' clocks, which may be wrong. But a VM has its latest move's epoch.
        let is_current = |it: &Migration| moved_vm(it, vms).is_some_and(|vm| it.epoch >= vm.epoch);
        let meant: Vec<_> = all.iter().filter(|it| is_meant(it)).collect();
        let found = meant.iter().max_by_key(|it| (!it.phase.is_over(), is_current(it)));
        let &found = found
            .ok_or(Error::Usage("no migration has that id or VM; see `decant migration list`"))?;
        let is_in_doubt = found.phase.is_over() && moved_vm(found, vms).is_none();
        match is_in_doubt && meant.iter().any(|it| it.epoch > found.epoch) {
            true => Err(Error::Blocked(format!(
                "`{words}` is gone, and it is not clear which of its migrations was the last; \
                 give an id from `decant migration list`"
            ))),
            false => Ok(found.clone()),
        }
    }
}

fn involves(migration: &Migration, host: &str) -> bool {
    migration.source == host || migration.destination == host
}

/// The VM that a migration moved, unless it cannot be told from its namesakes.
fn moved_vm<'a>(migration: &Migration, vms: &'a [Vm]) -> Option<&'a Vm> {
    let mut named: Vec<_> = vms.iter().filter(|vm| vm.spec.name == migration.vm).collect();
    if named.len() > 1 {
        named.retain(|vm| involves(migration, &vm.host));
    }
    named.first().copied()
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<(), Error> {
        let Session { controller, output } = session;
        match self {
            Self::List(migrations) => {
                output.result(&migrations.list(controller).await?, |all| list(all))
            }
            Self::Show(which) => {
                let migration = which.find(session).await?;
                let vms = Vms::named(&migration.vm).list(controller).await?;
                let vm = moved_vm(&migration, &vms);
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

#[cfg(test)]
mod tests {
    use decant_api::agent::Attempt;
    use decant_api::{LIBVIRT, VmSpec};

    use super::*;

    fn moving(uuid: &str, source: &str, destination: &str) -> (Migration, Vm) {
        let settings = serde_json::json!({ "uuid": uuid });
        let spec = VmSpec { settings, ..VmSpec::new("web", 64, LIBVIRT) };
        let attempt = Attempt {
            id: format!("{uuid:0>16}").try_into().unwrap(),
            ticket: String::new(),
            vm: spec.clone(),
            epoch: 2,
            source: source.into(),
            destination: destination.into(),
            parameters: Default::default(),
            timed_by_controller: false,
        };
        let vm = Vm { spec, host: source.into(), epoch: 1, state: VmState::Leaving, reason: None };
        (attempt.unstarted(Default::default()), vm)
    }

    #[test]
    fn n10_the_latest_move_is_meant_though_a_wrong_clock_lists_it_first() {
        let first = Migration { phase: Phase::Completed, ..moving("1", "a", "b").0 };
        for phase in [Phase::Active, Phase::Completed] {
            let (second, vm) = moving("2", "b", "c");
            let second = Migration { phase, epoch: 3, ..second };
            let (all, vms) = (vec![second.clone(), first.clone()], [Vm { epoch: 3, ..vm }]);
            assert_eq!(Which { name: "web".into() }.choose(all, &vms).unwrap().id, second.id);
        }
    }

    #[test]
    fn n10_a_destroyed_namesakes_move_is_not_the_latest_for_its_higher_epoch() {
        let gone = Migration { phase: Phase::Completed, epoch: 9, ..moving("1", "a", "b").0 };
        let (latest, vm) = moving("2", "c", "d");
        let latest = Migration { phase: Phase::Cancelled, ..latest };
        let (all, vms) = (vec![gone, latest.clone()], [Vm { epoch: 2, ..vm }]);
        assert_eq!(Which { name: "web".into() }.choose(all, &vms).unwrap().id, latest.id);
    }

    #[test]
    fn n10_the_moves_of_a_vm_that_is_gone_need_an_id_if_clocks_and_epochs_disagree() {
        let first = Migration { phase: Phase::Completed, ..moving("1", "a", "b").0 };
        let second = Migration { phase: Phase::Cancelled, epoch: 3, ..moving("2", "b", "c").0 };
        let choose = |all: [&Migration; 2]| {
            Which { name: "web".into() }.choose(all.map(Clone::clone).into(), &[])
        };
        assert_eq!(choose([&first, &second]).unwrap().id, second.id);
        assert!(matches!(choose([&second, &first]), Err(Error::Blocked(_))));
    }

    #[test]
    fn n10_a_mistyped_key_does_not_leave_the_choice_of_host_to_the_controller() {
        use decant_api::controller::{MigrateVm, StartVm};
        assert!(serde_json::from_str::<MigrateVm>(r#"{"to": "b"}"#).is_err());
        let boot =
            |key: &str| serde_json::json!({ "spec": VmSpec::new("web", 64, "qemu"), key: "b" });
        assert!(serde_json::from_value::<StartVm>(boot("host")).is_ok());
        assert!(serde_json::from_value::<StartVm>(boot("on")).is_err());
    }

    #[test]
    fn n10_a_name_that_means_two_vms_needs_a_host() {
        let (all, vms): (Vec<_>, Vec<_>) =
            [moving("1", "a", "c"), moving("2", "b", "d")].into_iter().unzip();
        let choose = |name: &str, vms| Which { name: name.into() }.choose(all.clone(), vms);
        assert!(matches!(choose("web", &vms), Err(Error::Blocked(_))));
        for (words, meant) in [("web@a", 0), ("web@c", 0), ("web@b", 1)] {
            assert_eq!(choose(words, &vms).unwrap().id, all[meant].id);
            assert_eq!(moved_vm(&all[meant], &vms), Some(&vms[meant]));
        }
        assert!(matches!(choose("web@e", &vms), Err(Error::Usage(_))));
        let copies = [vms[1].clone(), Vm { host: "d".into(), ..vms[1].clone() }];
        assert_eq!(choose("web", &copies).unwrap().id, all[1].id);
    }
}
