//! The disks that QEMU itself reaches over the network: RBD, iSCSI and NBD.
//!
//! No marker fits on such a disk, and what its server calls it proves nothing: every `tgt` gives its first
//! LUN the same identifier. So two hosts must ask the same machine for the same name, and then [prove](identity) the image.
//!
//! | when | the destination must |
//! | --- | --- |
//! | before Prepare, and in a dry run | reach, by the XML's servers, a machine that the source's QEMU is connected to |
//! | after Prepare | have a QEMU that names only proven images, and is connected to those machines |
//! | in the pause, before the commit | hear from the server on each of those connections |
//! | between Finish and Resume | still be connected, have each image at the source's size, read [the same blocks](samples) from it, and list the source's [snapshot](snapshots) of an RBD image |
//!
//! An image that only the definition names has the first of these, and needs the operator's word. No disk is copied to the network.
//!
//! See `journal/network-disks.md`.

mod contents;
pub(crate) mod destination;
mod identity;
pub(crate) mod plan;
pub(crate) mod samples;
mod servers;
pub(crate) mod snapshots;
pub(crate) mod source;
pub(crate) mod stream_watch;
