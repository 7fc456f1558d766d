//! The disks that QEMU itself reaches over the network: RBD, iSCSI and NBD.
//!
//! No marker fits on such a disk, and what its server calls it proves nothing: every `tgt` gives its first
//! LUN the same identifier. So two hosts have one disk if they ask the same machine for the same name.
//!
//! | when | the destination must |
//! | --- | --- |
//! | before Prepare, and in a dry run | reach, by the XML's servers, a machine that the source's QEMU is connected to |
//! | after Prepare | have a QEMU that names only proven images, and is connected to those machines |
//! | in the pause, before the commit | hear from the server on each of those connections |
//! | between Finish and Resume | still be connected, and have each image at the source's size |
//!
//! An image that only the definition names has the first of these. The place of a copy that the proxy's
//! caller has ordered must be blank instead.
//!
//! See `journal/network-disks.md`.

mod contents;
pub(crate) mod destination;
pub(crate) mod plan;
mod servers;
pub(crate) mod source;
pub(crate) mod stream_watch;
