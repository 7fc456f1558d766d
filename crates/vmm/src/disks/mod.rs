//! Which disk is which, on two hosts that each know it only by a path.

mod device;
pub mod handover;
mod hashed;
mod hashes;
pub mod peers;
mod proof;
pub mod thin_volume;

pub use self::hashed::Hashed;
pub use self::hashes::hash_ahead;
pub use self::proof::{Marks, Proven, Relation, check_descriptors};
pub use self::proof::{
    SWAPPED, can_grow_on_fuse, changed, find_image, is_unlocked, is_within, place_id,
    relate_to_original, verify, verify_copy,
};
