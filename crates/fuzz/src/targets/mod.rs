use crate::Target;

macro_rules! targets {
    ($($name:ident),*) => {
        &[$(Target { name: stringify!($name), seeds: $name::seeds, feed: $name::feed }),*]
    };
}

mod attach;
mod blocks;
mod compression;
mod deltas;
mod domain;
mod frame;
mod handover;
mod handshake;
mod message;
mod pages;
mod proxy;
mod stage;
mod tls;
mod write_back;

/// Every target.
pub const TARGETS: &[Target] = targets![
    attach,
    blocks,
    compression,
    deltas,
    domain,
    frame,
    handover,
    handshake,
    message,
    pages,
    proxy,
    stage,
    tls,
    write_back
];
