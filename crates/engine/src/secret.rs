//! Random bytes for keys and tickets.

use rustix::rand::GetRandomFlags;

/// From the kernel, which gives up to 256 bytes whole. The first use of AWS-LC's generator spends 50 ms on
/// gathering CPU jitter.
pub fn draw<const BYTES: usize>() -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    rustix::rand::getrandom(&mut bytes, GetRandomFlags::empty()).expect("the kernel has getrandom");
    bytes
}
