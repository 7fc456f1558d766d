//! Switches and a trace, for experiments alone.
macro_rules! x {
    ($n:literal) => {{
        static V: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| std::env::var(concat!("X_", $n)).map_or(0, |v| v.parse().unwrap()));
        *V
    }};
}
pub(crate) use x;
pub fn t(vm: &str, what: String) {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let line = format!("XT {now:.4} {vm} {what}\n");
    eprint!("{line}");
}
fn sched(p: &str) -> [f64; 2] {
    let s = std::fs::read_to_string(format!("/proc/{p}/schedstat")).unwrap_or_default();
    let mut i = s.split(' ').map(|v| v.trim().parse::<f64>().unwrap_or(0.0) / 1e6);
    [i.next().unwrap_or(0.0), i.next().unwrap_or(0.0)]
}
pub fn step<T>(vm: &str, name: &str, pid: impl ToString, f: impl FnOnce() -> T) -> T {
    let pid = pid.to_string();
    let (q, o, b) = (sched(&pid), sched("thread-self"), std::time::Instant::now());
    let r = f();
    let (q2, o2) = (sched(&pid), sched("thread-self"));
    t(vm, format!("{name} {:.0}/{:.0}/{:.0}/{:.0}", b.elapsed().as_secs_f64() * 1e3, q2[0] - q[0], q2[1] - q[1], o2[1] - o[1]));
    r
}
pub fn nice() {
    if x!("NICE") > 0 {
        _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), x!("NICE") as i32);
    }
}
