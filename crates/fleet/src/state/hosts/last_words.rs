//! What hosts said before they fell silent or lost their records, as the store keeps it. The next
//! leader cannot ask them again, and must give the same answers.

use decant_api::{Failure, Migration, Vm};
use serde::{Deserialize, Serialize};

/// A host that does not answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Silence {
    /// When it began, by the slowest clock of any leader since.
    pub(in crate::state) since_ms: u64,
    /// It has lasted so long that the host's last word means nothing, whatever the next clock says.
    pub(super) is_long: bool,
    /// `None` if no leader saw the host fall silent.
    pub(super) last_word: Option<LastWord>,
}

/// The copies in a host's last report.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::state) struct LastWord {
    pub boot_id: String,
    /// The names of those that are just as the registry has them.
    pub registered: Vec<String>,
    #[serde(with = "decant_api::stored")]
    pub others: Vec<Vm>,
    /// The VMs that an order may have put there since.
    pub unconfirmed: Vec<String>,
}

/// What no host that answers can tell of a move that has no final outcome.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::state) struct Testimony {
    /// The source's and the destination's, unless that host can be asked.
    pub views: [Option<LastView>; 2],
    #[serde(with = "decant_api::stored")]
    pub refusal: Option<Failure>,
    pub forgotten_by: Option<String>,
    pub source_lost: bool,
    pub source_removed: bool,
    pub destination_removed: bool,
    /// How much of the postcopy timeout has passed.
    pub unheard_s: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::state) struct LastView {
    #[serde(with = "decant_api::stored")]
    pub view: Migration,
    /// The host still listed the move in its last report.
    pub is_listed: bool,
}
