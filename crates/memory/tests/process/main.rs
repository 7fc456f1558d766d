//! What the agent does to the process of a VMM that it did not start. These tests need root.
#![cfg(target_arch = "x86_64")]

mod dying;
mod inject;
mod victims;
