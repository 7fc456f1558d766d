//! The machine's cache of the corpus, and building what it lacks with `guests/corpus/build`.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::{MultiProgress, ProgressBar, ProgressStyle};

use crate::threads::side_by_side;

/// The Makefile has the same path. Its number goes up when a recipe changes what a dump holds.
const CACHE: &str = "/var/cache/decant-lab/corpus-1";
const CHECKOUT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const TEMPLATE: &str = "{prefix:8} {bar:30.cyan/blue} {elapsed:>4} {msg}";

pub fn path(name: &str) -> PathBuf {
    Path::new(CACHE).join(format!("{name}.zst"))
}

/// Shows a bar for each build on a terminal, and a line for each step elsewhere.
pub fn build_missing<'a>(names: impl Iterator<Item = &'a str>) -> Result<()> {
    let missing: Vec<_> = names.filter(|name| !path(name).exists()).collect();
    if missing.is_empty() {
        return Ok(());
    }
    eprintln!("Building {} for {CACHE}. That takes a few minutes, once.", missing.join(", "));
    let mut make = Command::new("flock");
    make.args([CHECKOUT, "make", "-sC", CHECKOUT, "corpus-packages"]).stdout(std::io::stderr());
    ensure!(make.status()?.success(), "cannot install what building a dump needs");

    let (screen, style) = (MultiProgress::new(), ProgressStyle::with_template(TEMPLATE)?);
    side_by_side(missing, |name| {
        let bar = ProgressBar::no_length().with_style(style.clone()).with_prefix(name.to_owned());
        build(name, &screen.add(bar)).with_context(|| format!("building the dump `{name}`"))
    })
    .map(drop)
}

fn build(name: &str, bar: &ProgressBar) -> Result<()> {
    let mut command = Command::new(Path::new(CHECKOUT).join("guests/corpus/build"));
    command.arg(name).arg(path(name)).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut script = command.spawn()?;
    bar.enable_steady_tick(Duration::from_secs(1));
    for line in BufReader::new(script.stdout.take().expect("it is piped")).lines() {
        let line = line?;
        let (step, steps, what) = parse_step(&line).with_context(|| format!("no step: {line}"))?;
        bar.set_length(steps);
        bar.set_position(step.saturating_sub(1));
        bar.set_message(what.to_owned());
        if bar.is_hidden() {
            eprintln!("{line}");
        }
    }
    bar.finish_and_clear();
    let output = script.wait_with_output()?;
    ensure!(output.status.success(), "its log ends:\n{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

/// Parses `redis: 2/5 preparing data`.
fn parse_step(line: &str) -> Option<(u64, u64, &str)> {
    let (count, what) = line.split_once(": ")?.1.split_once(' ')?;
    let (step, steps) = count.split_once('/')?;
    Some((step.parse().ok()?, steps.parse().ok()?, what))
}
