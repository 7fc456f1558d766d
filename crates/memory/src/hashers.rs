//! Chooses the instructions with which pages are hashed for deltas.

use decant_protocol::delta::{Hasher, Key};

/// The fastest of [`hashers`].
pub fn fastest_hasher(key: &Key) -> Hasher {
    hashers(key).next().expect("the portable one runs anywhere").1
}

/// Each hasher that this CPU can run, with its name, fastest first. All give the same hashes.
pub fn hashers(key: &Key) -> impl Iterator<Item = (&'static str, Hasher)> {
    let portable = std::iter::once_with(|| ("portable", Hasher::new(key)));
    cfg_select! {
        target_arch = "x86_64" => {
            use crate::polyval::{Supported, WidePolyval};
            let wide = |width: Supported| {
                (width.name(), Hasher::with(key, |half| WidePolyval::new(half, width)))
            };
            Supported::detect().map(wide).chain(portable)
        }
        _ => { portable }
    }
}
