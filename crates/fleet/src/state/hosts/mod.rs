//! What is known of each host: its reports, its silences, and whether it may reboot.

pub(super) mod compute_host;
pub(super) mod last_words;
pub(super) mod nova;
pub(super) mod quota;
pub(super) mod reboots;
pub(super) mod record;
pub(super) mod silences;
pub(super) mod validation;
