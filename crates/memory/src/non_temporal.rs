//! Copies pages into guest RAM with non-temporal stores, and ends the copy if one of them faults.
//!
//! An ordinary store first reads its cache line from RAM, and then pushes the frame out of the cache.
//! These do neither, which halves the copy's cost (journal/page-path.md). The loop is assembly so
//! that the handler of `SIGBUS` can leave it, as the kernel's exception tables do for its own copies.

use std::arch::asm;
use std::cell::Cell;

const LINE_BYTES: usize = 64;

thread_local! {
    /// The address of the loop's end while this thread is in it, and otherwise 0. With a constant
    /// initialiser and no destructor, a signal handler may read it.
    static EXIT: Cell<libc::greg_t> = const { Cell::new(0) };
}

/// Returns whether all was copied. Either way the stores come before any that follow the call.
///
/// # Safety
///
/// `into` must be mapped for `from.len()` bytes, and no reference may point there.
pub(crate) unsafe fn copy(from: &[u8], into: *mut u8) -> bool {
    assert!(from.len().is_multiple_of(LINE_BYTES) && into.addr().is_multiple_of(LINE_BYTES));
    let mut copied = 0;
    // SAFETY: it reads `from` and writes as many aligned bytes at `into`, with SSE2, which every x86-64
    // has. The loop keeps nothing on the stack, so it may be left at any instruction.
    unsafe {
        asm!(
            "lea {scratch}, [rip + 4f]",
            "mov [{exit}], {scratch}",
            "jmp 3f",
            "2:",
            "movdqu {a}, [{from} + {copied}]",
            "movdqu {b}, [{from} + {copied} + 16]",
            "movdqu {c}, [{from} + {copied} + 32]",
            "movdqu {d}, [{from} + {copied} + 48]",
            "movntdq [{into} + {copied}], {a}",
            "movntdq [{into} + {copied} + 16], {b}",
            "movntdq [{into} + {copied} + 32], {c}",
            "movntdq [{into} + {copied} + 48], {d}",
            "add {copied}, {line}",
            "3:",
            "cmp {copied}, {len}",
            "jb 2b",
            "4:",
            "mov qword ptr [{exit}], 0",
            // Without the fence, a page could be marked final before its contents were there.
            "sfence",
            exit = in(reg) EXIT.with(Cell::as_ptr),
            from = in(reg) from.as_ptr(),
            into = in(reg) into,
            len = in(reg) from.len(),
            line = const LINE_BYTES,
            copied = inout(reg) copied,
            scratch = out(reg) _,
            a = out(xmm_reg) _,
            b = out(xmm_reg) _,
            c = out(xmm_reg) _,
            d = out(xmm_reg) _,
            options(nostack),
        );
    }
    from.len() == copied
}

/// For the handler of a fault: if the thread was in [`copy`], has that return. Says whether it was.
pub(crate) fn interrupt(context: &mut libc::mcontext_t) -> bool {
    let exit = EXIT.get();
    if exit != 0 {
        context.gregs[libc::REG_RIP as usize] = exit;
    }
    exit != 0
}
