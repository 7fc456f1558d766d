//! The x86-64 signal frame from which `rt_sigreturn` restores a thread.
//!
//! ```text
//! low   return address | ucontext | scratch | XSAVE area | the thread's red zone | its stack   high
//! ```

use std::arch::x86_64::__cpuid_count;
use std::io;

use libc::user_regs_struct as Registers;
use zerocopy::IntoBytes;

/// Words that injected calls may use for their arguments.
pub const SCRATCH_WORDS: usize = 16;

/// What code may use below its stack pointer.
const RED_ZONE_BYTES: u64 = 128;

/// The return address and the `ucontext`, whose last word is the signal mask.
const CONTEXT_WORDS: usize = 39;

/// `UC_FP_XSTATE | UC_SIGCONTEXT_SS | UC_STRICT_RESTORE_SS`
const CONTEXT_FLAGS: u64 = 7;

/// Flags that `sigaltstack` rejects, so that the thread keeps whatever signal stack it has.
const KEEP_SIGNAL_STACK: u64 = (libc::SS_ONSTACK | libc::SS_DISABLE) as u64;

/// In an XSAVE area: the bytes that are left to software, the features in use, and the header's end.
const SOFTWARE_BYTES: usize = 464;
const IN_USE: usize = 512;
const MIN_XSAVE_BYTES: usize = 576;

const FP_XSTATE_MAGIC1: u64 = 0x4650_5853;
const FP_XSTATE_MAGIC2: u32 = 0x4650_5845;

/// AMX's tiles, which are in a signal frame only once a thread has used them.
const TILE_DATA: u64 = 1 << 18;

/// Where the parts of the signal frame lie in the thread's stack.
pub struct Placement {
    /// The stack pointer for a `ret` into `rt_sigreturn`.
    pub start: u64,
    /// The address of the thread's saved signal mask.
    pub signal_mask: u64,
    /// The address of spare room for the injected calls' arguments and results.
    pub scratch: u64,
}

/// The frame for a thread in this state. `sigreturn` is the address of code that makes that call.
pub fn build(
    saved: &Registers,
    signal_mask: u64,
    xsave: Vec<u8>,
    sigreturn: u64,
) -> io::Result<(Placement, Vec<u8>)> {
    let xsave = for_signal_frame(xsave)?;
    let bytes = |words: usize| 8 * words as u64;
    let xsave_at = saved.rsp.wrapping_sub(RED_ZONE_BYTES + xsave.len() as u64) & !63;
    let scratch = xsave_at.wrapping_sub(bytes(SCRATCH_WORDS));
    let start = scratch.wrapping_sub(bytes(CONTEXT_WORDS));

    let &Registers { r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, .. } = saved;
    let &Registers { rdx, rax, rcx, rsp, rip, eflags, cs, ss, .. } = saved;
    let words = [
        &[sigreturn, CONTEXT_FLAGS, 0, 0, KEEP_SIGNAL_STACK, 0][..],
        // `struct sigcontext`
        &[r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, rip],
        &[eflags, cs | ss << 48, 0, 0, 0, 0, xsave_at],
        &[0; 8],
        &[signal_mask],
        &[0; SCRATCH_WORDS],
    ]
    .concat();
    assert_eq!(words.len(), CONTEXT_WORDS + SCRATCH_WORDS);
    let placement = Placement { start, signal_mask: scratch.wrapping_sub(8), scratch };
    Ok((placement, [words.as_bytes(), &xsave].concat()))
}

/// Turns the XSAVE area that `ptrace` gives into a signal frame's. Without the two magic numbers the
/// kernel would restore only the x87 and SSE registers, and clear the rest.
fn for_signal_frame(mut area: Vec<u8>) -> io::Result<Vec<u8>> {
    let word = |at: usize| area.get(at..)?.first_chunk().copied().map(u64::from_ne_bytes);
    let (features, _) = (word(SOFTWARE_BYTES).zip(word(IN_USE)))
        .filter(|(_, in_use)| in_use & TILE_DATA == 0)
        .ok_or(io::Error::other("it uses AMX"))?;
    let features = features & !TILE_DATA;
    // CPUID gives each feature's size and offset.
    let extended =
        (2..64).filter(|bit| features >> bit & 1 == 1).map(|bit| __cpuid_count(0xd, bit));
    let len = extended.map(|it| (it.eax + it.ebx) as usize).fold(MIN_XSAVE_BYTES, usize::max);

    area.resize(len, 0);
    area.extend(FP_XSTATE_MAGIC2.to_ne_bytes());
    // `struct _fpx_sw_bytes`
    let software = [FP_XSTATE_MAGIC1 | (area.len() as u64) << 32, features, len as u64, 0, 0, 0];
    area[SOFTWARE_BYTES..IN_USE].copy_from_slice(software.as_bytes());
    Ok(area)
}
