//! Image files: the names that decant gives them, their owners and their labels.

mod inert_mounts;
pub(crate) mod labels;
pub(crate) mod own_files;
pub(crate) mod owners;
pub(crate) mod peer_writes;
