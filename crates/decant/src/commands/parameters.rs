//! The options that set a VM's migration parameters.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use decant_api::rules::ParameterChanges;
use decant_api::{Parameters, Postcopy};

use crate::units;

/// Each replaces one of a VM's migration parameters.
#[derive(clap::Args, Default, PartialEq)]
pub struct ParameterArgs {
    /// Whether the guest may resume before all its pages have arrived [a new VM's: auto]
    // `force` and `never` are off by default: see `Postcopy` in crates/api/src/migration.rs.
    #[arg(long, value_name = "WHEN", value_parser = postcopy_parser())]
    postcopy: Option<Postcopy>,
    /// With `--postcopy never`, the longest downtime to aim for. In any mode, a paused guest
    /// waits this long for a silent destination, but from 1 to 10 s [a new VM's: 50ms]
    #[arg(long, value_name = "TIME", value_parser = units::parse_ms)]
    max_downtime: Option<u64>,
    /// With `--postcopy never`, the auto-converge limit: the most that a guest whose dirty rate outruns the link may be slowed; 0% is not at all [a new VM's: 99%]
    #[arg(long, value_name = "PERCENT", value_parser = parse_throttle)]
    max_throttle: Option<u8>,
    /// The longest that the guest should wait on pages after the pause, or `none` for the shortest move [a new VM's: 100ms]
    // `none` is off by default: see `Parameters` in crates/api/src/migration.rs.
    #[arg(long, value_name = "TIME", value_parser = units::parse_limit_ms)]
    max_brownout: Option<u64>,
    /// How long a VM in postcopy waits for a source that nobody hears, before it is killed; or `forever` [a new VM's: 10m]
    // `forever` is off by default: see `Parameters` in crates/api/src/migration.rs.
    #[arg(long, value_name = "TIME", value_parser = parse_postcopy_timeout)]
    postcopy_timeout: Option<PostcopyTimeout>,
    /// How many parallel connections carry its pages [a new VM's: 16]
    #[arg(long, alias = "parallel-connections", value_name = "N", value_parser = clap::value_parser!(u8).range(1..=64))]
    streams: Option<u8>,
    /// A bandwidth limit on its precopy, such as 10gbit; it is lifted at the pause
    // Off by default: see `Parameters` in crates/api/src/migration.rs.
    #[arg(long, value_name = "RATE", value_parser = units::parse_rate)]
    bandwidth: Option<u64>,
}

#[derive(Clone, Copy, PartialEq)]
struct PostcopyTimeout(Option<u64>);

impl ParameterArgs {
    pub fn over(&self, parameters: Parameters) -> Parameters {
        self.changes().over(parameters)
    }

    pub fn changes(&self) -> ParameterChanges {
        ParameterChanges {
            postcopy: self.postcopy,
            max_downtime_ms: self.max_downtime,
            max_throttle_percent: self.max_throttle,
            max_brownout_ms: self.max_brownout,
            postcopy_timeout_ms: self.postcopy_timeout.and_then(|it| it.0),
            waits_forever: self.postcopy_timeout == Some(PostcopyTimeout(None)),
            streams: self.streams,
            bandwidth: self.bandwidth,
        }
    }
}

fn postcopy_parser() -> impl TypedValueParser<Value = Postcopy> {
    PossibleValuesParser::new(["auto", "force", "never"])
        .try_map(|word| serde_json::from_value(word.into()))
}

fn parse_throttle(text: &str) -> Result<u8, String> {
    let percent = text.strip_suffix('%').unwrap_or(text).parse().ok();
    (percent.filter(|&percent| percent <= Parameters::MAX_THROTTLE_PERCENT))
        .ok_or(format!("give a whole percentage from 0% to {}%", Parameters::MAX_THROTTLE_PERCENT))
}

fn parse_postcopy_timeout(text: &str) -> Result<PostcopyTimeout, String> {
    (text != "forever").then(|| units::parse_ms(text)).transpose().map(PostcopyTimeout)
}
