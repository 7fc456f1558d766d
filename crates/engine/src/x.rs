//! Switches for experiments.
macro_rules! x {
    ($n:literal, $d:expr) => {{
        static V: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| std::env::var(concat!("X_", $n)).map_or($d, |v| v.parse().unwrap()));
        *V
    }};
}
pub(crate) use x;
