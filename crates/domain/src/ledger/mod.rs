//! What a host records of its domains' moves.

pub(crate) mod records;
pub(crate) mod reserve;
