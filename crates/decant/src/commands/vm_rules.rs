//! `decant vm pin`, `unpin`, `set`, `unset` and `rules`.

use decant_api::Parameters;
use decant_api::rules::{Labels, SetVmRules, VmRules};
use serde_json::json;

use super::parameters::ParameterArgs;
use crate::session::Session;
use crate::{Error, show};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Keep a VM on its host: nothing moves it, and it blocks that host's drain
    #[command(after_help = "Example:\n  decant vm pin licence-server")]
    Pin {
        /// The VM; NAME@HOST if several have its name
        name: String,
    },
    /// Let a pinned VM move again
    #[command(after_help = "Example:\n  decant vm unpin licence-server")]
    Unpin {
        /// The VM; NAME@HOST if several have its name
        name: String,
    },
    /// Give a VM an anti-affinity group, a host selector or migration parameters, for all its later moves
    #[command(after_help = "Examples:
  decant vm set db1 --anti-affinity-group db --host-selector disk=ssd
  decant vm set db1 --postcopy never --max-downtime 200ms")]
    Set {
        /// The VM; NAME@HOST if several have its name
        name: String,
        /// Never move it to a host that has another VM of this group
        // Off by default: see `VmSpec` in crates/api/src/vm.rs.
        #[arg(long, value_name = "NAME")]
        anti_affinity_group: Option<String>,
        /// Move it only to hosts that have all these labels
        #[arg(long, value_name = "KEY=VALUE,...", value_parser = parse_selector)]
        host_selector: Option<Labels>,
        #[command(flatten)]
        parameters: ParameterArgs,
    },
    /// Take back what `vm set` has given a VM
    #[command(group = clap::ArgGroup::new("rule").required(true).multiple(true))]
    #[command(after_help = "Example:\n  decant vm unset db1 --host-selector --parameters")]
    Unset {
        /// The VM; NAME@HOST if several have its name; or the UUID of a domain that is shut off
        name: String,
        /// Its anti-affinity group, unless it was booted with that
        #[arg(long, group = "rule")]
        anti_affinity_group: bool,
        /// Its host selector
        #[arg(long, group = "rule")]
        host_selector: bool,
        /// All its migration parameters
        #[arg(long, group = "rule")]
        parameters: bool,
    },
    /// List the VMs that are pinned, or have been given something by `vm set`
    Rules,
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<(), Error> {
        let Session { controller, output } = session;
        let none = SetVmRules::default();
        let (name, request) = match self {
            Self::Rules => {
                output.result(&controller.vm_rules().await?, |all| list(all));
                return Ok(());
            }
            Self::Pin { name } => (name, SetVmRules { pinned: Some(true), ..none }),
            Self::Unpin { name } => (name, SetVmRules { pinned: Some(false), ..none }),
            Self::Set { name, anti_affinity_group, host_selector, parameters } => {
                let change_parameters =
                    (parameters != ParameterArgs::default()).then(|| parameters.changes());
                (name, SetVmRules { anti_affinity_group, host_selector, change_parameters, ..none })
            }
            Self::Unset { name, anti_affinity_group, host_selector, parameters } => {
                let request = SetVmRules {
                    anti_affinity_group: anti_affinity_group.then(String::new),
                    host_selector: host_selector.then(Labels::new),
                    unset_parameters: parameters,
                    ..none
                };
                (name, request)
            }
        };
        if request == SetVmRules::default() {
            return Err(Error::Usage("say what to set; see `decant vm set --help`"));
        }
        let rules = controller.set_vm_rules(&name, &request).await?;
        output.result(&rules, |rules| list(std::slice::from_ref(rules)));
        Ok(())
    }
}

fn list(all: &[VmRules]) -> String {
    let row = |rules: &VmRules| {
        [
            rules.vm.clone(),
            if rules.pinned { "yes" } else { "no" }.into(),
            rules.anti_affinity_group.clone().unwrap_or("-".into()),
            show::labels(&rules.host_selector),
            show::labels(&rules.parameters.map(unusual).unwrap_or_default()),
            rules.uuid.clone().unwrap_or("-".into()),
        ]
    };
    show::table(
        ["NAME", "PINNED", "ANTI-AFFINITY", "HOST-SELECTOR", "PARAMETERS", "UUID"],
        all.iter().map(row),
    )
}

/// The parameters that are not the defaults, by their names in the API.
fn unusual(parameters: Parameters) -> Labels {
    let (all, defaults) = (json!(parameters), json!(Parameters::default()));
    let unusual =
        all.as_object().into_iter().flatten().filter(|(key, value)| defaults[key] != **value);
    unusual
        .map(|(key, value)| (key.clone(), value.as_str().map_or(value.to_string(), String::from)))
        .collect()
}

pub fn parse_selector(text: &str) -> Result<Labels, &'static str> {
    let mut labels = Labels::new();
    for pair in text.split(',') {
        let (key, value) =
            pair.split_once('=').ok_or("give KEY=VALUE, with commas between several")?;
        if labels.insert(key.into(), value.into()).is_some_and(|earlier| earlier != value) {
            return Err("a host must match every pair, so give each key only once");
        }
    }
    Ok(labels)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_selector_cannot_give_a_key_two_values() {
        assert!(parse_selector("rack=r1,rack=r2").is_err());
        assert_eq!(parse_selector("rack=r1,pool=web,rack=r1").unwrap().len(), 2);
    }
}
