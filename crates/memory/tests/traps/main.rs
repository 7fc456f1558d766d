//! Ways in which the kernel would corrupt a guest in silence, each tried on the real kernel.

mod arriving;
mod attaching;
mod guest;
mod holes;
mod leaving;
mod older_kernels;
mod paging;
mod refusal;
mod regions;
mod room;
