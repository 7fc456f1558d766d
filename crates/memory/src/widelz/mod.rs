//! Chooses the instructions with which WideLZ runs.
//!
//! The codec is safe code in `decant-protocol`. Only its operations on vectors are here, and none of
//! them takes a pointer: they are `unsafe` only on a CPU that lacks their instructions.

use decant_protocol::compression::widelz::{Portable, Variant};

/// Declares a type whose values prove that the CPU has the features, which are thus listed only once.
#[cfg(target_arch = "x86_64")]
macro_rules! instruction_set {
    ($name:ident: $($feature:tt),+) => {
        #[derive(Clone, Copy)]
        pub struct $name(());

        impl $name {
            pub fn detect() -> Option<&'static dyn decant_protocol::compression::widelz::Variant> {
                ($(is_x86_feature_detected!($feature))&&+).then_some(&Self(()))
            }

            #[inline(always)]
            fn with_instructions<T>(self, work: impl FnOnce() -> T) -> T {
                $(#[target_feature(enable = $feature)])+
                fn run<T>(work: impl FnOnce() -> T) -> T {
                    work()
                }
                // SAFETY: only `detect` makes a `Self`, after asking the CPU for these features.
                unsafe { run(work) }
            }
        }
    };
}

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;

/// The fastest of [`widelz_variants`].
pub fn fastest_widelz() -> &'static dyn Variant {
    widelz_variants().next().expect("the portable one runs anywhere")
}

/// Each variant of WideLZ that this CPU can run, fastest first.
pub fn widelz_variants() -> impl Iterator<Item = &'static dyn Variant> {
    let wide = cfg_select! {
        target_arch = "x86_64" => { [avx512::Avx512::detect(), avx2::Avx2::detect()] }
        _ => { [None] }
    };
    wide.into_iter().flatten().chain([&Portable as &dyn Variant])
}
