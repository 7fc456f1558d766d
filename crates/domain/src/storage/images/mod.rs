//! What is inside an image: its header, its bitmaps and its locks.

pub(crate) mod activation;
pub(crate) mod bitmap_storage;
pub(crate) mod bitmaps;
pub(crate) mod flush;
pub(crate) mod qcow2;
pub(crate) mod qemu_img;
pub(crate) mod unlocked;
