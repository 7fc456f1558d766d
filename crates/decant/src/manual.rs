//! Sample configurations, and the man pages and shell completions that are made from the same definitions
//! as `--help`.

use std::path::Path;

use clap::CommandFactory;
use clap_complete::Shell;

use crate::{Cli, Error};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Daemon {
    Agent,
    Controller,
}

pub fn print_sample_config(daemon: Daemon) -> Result<(), Error> {
    print(match daemon {
        Daemon::Agent => include_bytes!("../../../packaging/agent.toml"),
        Daemon::Controller => include_bytes!("../../../packaging/controller.toml"),
    })
}

pub fn print_completions(shell: Shell) -> Result<(), Error> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "decant", &mut script);
    print(&script)
}

fn print(text: &[u8]) -> Result<(), Error> {
    crate::show::print(text).map(drop)
}

pub fn write_pages(dir: &Path) -> Result<(), Error> {
    clap_mangen::generate_to(Cli::command(), dir)
        .map_err(|error| Error::Failed(format!("cannot write to {}: {error}", dir.display())))
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[test]
    fn the_sample_configurations_load() {
        let packaging = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging");
        decant_agent::Config::load(&packaging.join("agent.toml")).unwrap();
        crate::Config::load(&packaging.join("controller.toml")).unwrap();
    }

    /// The lines of a command's help that start with `decant`, up to any remark or shell syntax.
    fn examples(command: &clap::Command) -> Vec<String> {
        let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
        let lines = help.lines().map(|line| line.trim().trim_start_matches("sudo "));
        let calls = lines.filter(|line| line.starts_with("decant "));
        calls.map(|line| line.split(['#', '&', '|', '>']).next().unwrap().into()).collect()
    }

    fn check(command: &clap::Command) {
        let examples = examples(command);
        let needs_one = command.get_arguments().next().is_some() && !command.is_hide_set();
        assert!(!(needs_one && examples.is_empty()), "`{}` has no example", command.get_name());
        // The file that an example reads does not exist here.
        for example in examples.iter().map(|it| it.replace("@web.toml", "{}")) {
            let parsed = Cli::try_parse_from(example.split_whitespace());
            parsed.unwrap_or_else(|error| panic!("{example}: {error}"));
        }
        command.get_subcommands().for_each(check);
    }

    #[test]
    fn every_command_with_arguments_has_examples_that_parse() {
        check(&Cli::command());
    }
}
