//! Ways in which the kernel would corrupt a guest in silence, each tried on the real kernel.

mod arriving;
mod guest;
mod holes;
mod leaving;
mod refusal;
mod room;
