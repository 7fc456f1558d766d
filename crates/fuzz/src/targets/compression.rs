//! Packed bodies: bounded, and showing nothing of the body that was in the buffer before.

use std::sync::LazyLock;

use decant_protocol::PAGE_BYTES;
use decant_protocol::compression::Codec;
use decant_protocol::pages::MAX_BODY_BYTES;

static EARLIER: LazyLock<Vec<u8>> = LazyLock::new(|| pack(&[0xee; 4 * PAGE_BYTES]));

pub fn seeds() -> Vec<Vec<u8>> {
    vec![pack(&b"so much of the same".repeat(500)), pack(&vec![0; MAX_BODY_BYTES])]
}

pub fn feed(input: &[u8]) -> Option<()> {
    let (mut fresh, mut used) = (Codec::default(), Codec::default());
    used.unpack(&EARLIER).unwrap();
    let body = fresh.unpack(input).ok();
    assert!(body == used.unpack(input).ok());
    let body = body?;
    assert!(body.len() <= MAX_BODY_BYTES);
    if let Some(packed) = Codec::default().pack(body) {
        assert!(packed.len() < body.len() && used.unpack(packed) == Ok(body));
    }
    Some(())
}

fn pack(body: &[u8]) -> Vec<u8> {
    Codec::default().pack(body).expect("it is repetitive").to_vec()
}
