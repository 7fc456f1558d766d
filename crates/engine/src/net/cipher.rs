//! AES-GCM, from whichever library is faster on this CPU. Both give the same bytes.
//!
//! AWS-LC uses the vector AES instructions only together with AVX-512, and ring uses them only with
//! AVX2. So ring serves the CPUs that have them without AVX-512, such as AMD's Zen 3
//! (journal/page-path.md).

use ::ring::aead as ring;
use aws_lc_rs::aead as aws_lc;

pub const TAG_BYTES: usize = 16;

pub type Nonce = [u8; aws_lc::NONCE_LEN];
pub type Tag = [u8; TAG_BYTES];

pub enum Cipher {
    AwsLc(aws_lc::LessSafeKey),
    Ring(Box<ring::LessSafeKey>),
}

impl Cipher {
    /// `key` has 128 or 256 bits.
    pub fn new(key: &[u8]) -> Self {
        let is_ring_faster = cfg_select! {
            target_arch = "x86_64" => {
                is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f")
            }
            _ => { false }
        };
        if is_ring_faster { Self::ring(key) } else { Self::aws_lc(key) }
    }

    fn aws_lc(key: &[u8]) -> Self {
        let algorithm = if key.len() == 16 { &aws_lc::AES_128_GCM } else { &aws_lc::AES_256_GCM };
        let key = aws_lc::UnboundKey::new(algorithm, key).expect("the key fits its cipher");
        Self::AwsLc(aws_lc::LessSafeKey::new(key))
    }

    fn ring(key: &[u8]) -> Self {
        let algorithm = if key.len() == 16 { &ring::AES_128_GCM } else { &ring::AES_256_GCM };
        let key = ring::UnboundKey::new(algorithm, key).expect("the key fits its cipher");
        Self::Ring(ring::LessSafeKey::new(key).into())
    }

    pub fn key_bytes(&self) -> usize {
        match self {
            Self::AwsLc(key) => key.algorithm().key_len(),
            Self::Ring(key) => key.algorithm().key_len(),
        }
    }

    /// Encrypts `text` in place. No `nonce` may be used twice.
    pub fn seal(&self, nonce: Nonce, header: &[u8], text: &mut [u8]) -> Tag {
        let tag = match self {
            Self::AwsLc(key) => {
                let nonce = aws_lc::Nonce::assume_unique_for_key(nonce);
                let tag = key.seal_in_place_separate_tag(nonce, aws_lc::Aad::from(header), text);
                tag.expect("a record is short").as_ref().try_into()
            }
            Self::Ring(key) => {
                let nonce = ring::Nonce::assume_unique_for_key(nonce);
                let tag = key.seal_in_place_separate_tag(nonce, ring::Aad::from(header), text);
                tag.expect("a record is short").as_ref().try_into()
            }
        };
        tag.expect("that is the length of GCM's tag")
    }

    /// Decrypts `hidden` to `into`, which is as long, and returns whether it is authentic.
    #[must_use]
    pub fn open(
        &self,
        nonce: Nonce,
        header: &[u8],
        hidden: &[u8],
        tag: Tag,
        into: &mut [u8],
    ) -> bool {
        match self {
            Self::AwsLc(key) => {
                let nonce = aws_lc::Nonce::assume_unique_for_key(nonce);
                key.open_separate_gather(nonce, aws_lc::Aad::from(header), hidden, &tag, into)
                    .is_ok()
            }
            Self::Ring(key) => {
                let (nonce, aad) =
                    (ring::Nonce::assume_unique_for_key(nonce), ring::Aad::from(header));
                into.copy_from_slice(hidden);
                key.open_in_place_separate_tag(nonce, aad, tag.into(), into, 0..).is_ok()
            }
        }
    }

    /// Decrypts `room[start..]` to the beginning of `room`, and returns whether it is authentic. The two
    /// may not overlap. Unlike [`Self::open`], this copies nothing under ring.
    #[must_use]
    pub fn open_within(
        &self,
        nonce: Nonce,
        header: &[u8],
        room: &mut [u8],
        start: usize,
        tag: Tag,
    ) -> bool {
        let Self::Ring(key) = self else {
            let (into, hidden) = room.split_at_mut(start);
            return self.open(nonce, header, hidden, tag, &mut into[..hidden.len()]);
        };
        let (nonce, aad) = (ring::Nonce::assume_unique_for_key(nonce), ring::Aad::from(header));
        key.open_in_place_separate_tag(nonce, aad, tag.into(), room, start..).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_library_opens_what_the_other_sealed_unless_a_bit_has_flipped() {
        for (key, len) in [(&[7; 16][..], 16385), (&[8; 32], 16385), (&[9; 16], 41)] {
            let [a, b] = [Cipher::aws_lc(key), Cipher::ring(key)];
            for (sender, receiver) in [(&a, &b), (&b, &a)] {
                let text = Vec::from_iter((0..=250).cycle().take(len));
                let (mut hidden, mut opened) = (text.clone(), vec![0; len]);
                let tag = sender.seal([1; _], b"header", &mut hidden);
                assert!(receiver.open([1; _], b"header", &hidden, tag, &mut opened));
                assert!(opened == text && hidden != text && receiver.key_bytes() == key.len());
                assert!(!receiver.open([1; _], b"Header", &hidden, tag, &mut opened));
                let mut room = [&vec![0; len + 7][..], &hidden].concat();
                assert!(receiver.open_within([1; _], b"header", &mut room, len + 7, tag));
                assert!(room[..len] == text);
                hidden[len / 2] ^= 1;
                let mut room = [&vec![0; len][..], &hidden].concat();
                assert!(!receiver.open_within([1; _], b"header", &mut room, len, tag));
                assert!(!receiver.open([1; _], b"header", &hidden, tag, &mut opened));
            }
        }
    }
}
