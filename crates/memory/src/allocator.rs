//! The options of jemalloc, for a program that has it as its allocator.

/// Gives jemalloc its `options`. It is a macro because the symbol must be in the program's own crate: the
/// linker takes none from a library once it has jemalloc's weak one.
#[macro_export]
macro_rules! allocator_options {
    ($options:literal) => {
        // SAFETY: jemalloc declares this as a `const char *`, and the string ends with a NUL.
        #[allow(unsafe_code)]
        #[unsafe(export_name = "_rjem_malloc_conf")]
        #[used]
        static ALLOCATOR_OPTIONS: &[u8; $options.len() + 1] =
            concat!($options, "\0").as_bytes().first_chunk().unwrap();
    };
}
