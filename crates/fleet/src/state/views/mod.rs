//! What operators are shown. Nothing here changes the fleet.

pub(super) mod details;
pub(super) mod event_recorder;
pub(super) mod overview;
pub(super) mod report;
pub(super) mod vm_list;
