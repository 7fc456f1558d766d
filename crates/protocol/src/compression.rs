//! LZ4 for the bodies of frames of pages, between hosts that both offer it.

use crate::frame::Malformed;
use crate::pages::MAX_BODY_BYTES;
use crate::{Buffer, PAGE_BYTES};

/// Its name in the handshake.
pub const FEATURE: &str = "lz4";

/// Packs and unpacks bodies, one after another, in one buffer.
#[derive(Debug, Default)]
pub struct Codec {
    buffer: Buffer,
}

impl Codec {
    /// `body` as an LZ4 block, if that is worth while.
    ///
    /// It tries one page's worth first, so memory that does not compress costs next to nothing.
    pub fn pack(&mut self, body: &[u8]) -> Option<&mut Buffer> {
        let sample = body.get(body.len() / 2..)?.get(..PAGE_BYTES)?;
        self.shrink(sample)?;
        self.shrink(body)
    }

    fn shrink(&mut self, bytes: &[u8]) -> Option<&mut Buffer> {
        let room = self.buffer.refill(0, lz4_flex::block::get_maximum_output_size(bytes.len()));
        let len = lz4_flex::compress_into(bytes, room).expect("there is room for the worst case");
        self.buffer.truncate(len);
        (len <= bytes.len() / 8 * 7).then_some(&mut self.buffer)
    }

    /// The body that was packed.
    pub fn unpack(&mut self, packed: &[u8]) -> Result<&[u8], Malformed> {
        let room = self.buffer.refill(0, MAX_BODY_BYTES);
        match lz4_flex::decompress_into(packed, room) {
            Ok(len) => Ok(&room[..len]),
            Err(_) => Err(Malformed::Invalid("it does not decompress")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn noise(len: usize) -> Vec<u8> {
        let step = |state: &u64| Some(state.wrapping_mul(6364136223846793005).wrapping_add(1));
        std::iter::successors(Some(1), step).map(|state| (state >> 56) as u8).take(len).collect()
    }

    #[test]
    fn packs_only_what_shrinks() {
        let body = noise(16).repeat(PAGE_BYTES);
        let packed = Codec::default().pack(&body).unwrap().to_vec();
        assert_eq!(Codec::default().unpack(&packed), Ok(&body[..]));
        assert!(Codec::default().pack(&noise(body.len())).is_none());
    }

    #[test]
    fn refuses_a_body_that_unpacks_past_the_limit() {
        let bomb = lz4_flex::compress(&vec![0; MAX_BODY_BYTES + 1]);
        assert!(Codec::default().unpack(&bomb).is_err());
    }
}
