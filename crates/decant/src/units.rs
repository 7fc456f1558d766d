//! Values with units, read and written.

use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

/// Reads a size of memory as MiB. As everywhere that RAM is sold, `G` and `GB` mean GiB.
pub fn parse_mib(text: &str) -> Result<u64, String> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let scale = match unit.to_lowercase().as_str() {
        "m" | "mb" | "mib" => 1.0,
        "g" | "gb" | "gib" => 1024.0,
        "t" | "tb" | "tib" => 1024.0 * 1024.0,
        _ => return Err("give a size with its unit, such as 512MiB or 4GiB".into()),
    };
    match number.trim().parse::<f64>().map(|number| number * scale) {
        Ok(mib) if mib >= 1.0 && mib.fract() == 0.0 => Ok(mib as u64),
        _ => Err("give a whole number of MiB, at least one".into()),
    }
}

pub fn parse_time(text: &str) -> Result<Duration, String> {
    humantime::parse_duration(text)
        .map_err(|_| "give a time with its unit, such as 50ms or 30s".into())
}

/// Reads a time, such as `50ms`, as milliseconds.
pub fn parse_ms(text: &str) -> Result<u64, String> {
    let time = parse_time(text)?;
    // It would be rounded to 0, which can mean no limit.
    if !time.is_zero() && time.as_millis() == 0 {
        return Err("give 1ms at least".into());
    }
    u64::try_from(time.as_millis()).map_err(|_| "that is too long".into())
}

/// Milliseconds, or 0 for `none`.
pub fn parse_limit_ms(text: &str) -> Result<u64, String> {
    match text {
        "none" | "0" => Ok(0),
        _ => parse_ms(text).map_err(|error| format!("{error}; or `none`, for no limit")),
    }
}

/// Reads `IP:PORT`, or looks up `NAME:PORT`, preferring IPv4.
pub fn parse_address(text: &str) -> Result<SocketAddr, String> {
    let advice = "give an address with its port, such as 192.0.2.1:7400";
    let found = text.to_socket_addrs().map_err(|error| format!("{error}; {advice}"))?;
    found.min_by_key(SocketAddr::is_ipv6).ok_or(advice.into())
}

/// Reads a rate, such as `25gbit`, as bytes a second.
pub fn parse_rate(text: &str) -> Result<u64, String> {
    decant_api::Bandwidth::try_from(text.to_owned()).map(|rate| rate.bytes_per_second)
}

pub fn bytes(bytes: u64) -> String {
    match bytes {
        ..0x10_0000 => format!("{} KiB", bytes >> 10),
        0x10_0000..0x4000_0000 => format!("{} MiB", bytes >> 20),
        _ => format!("{:.1} GiB", bytes as f64 / f64::from(1 << 30)),
    }
}

pub fn mib(mib: u64) -> String {
    bytes(mib << 20)
}

/// In bits, as links are rated.
pub fn rate(bytes_per_second: u64) -> String {
    match bytes_per_second as f64 * 8.0 {
        bits @ ..1e9 => format!("{:.0} Mbit/s", bits / 1e6),
        bits => format!("{:.1} Gbit/s", bits / 1e9),
    }
}

pub fn time(time: Duration) -> String {
    match time.as_secs() {
        0 if time < Duration::from_millis(1) => format!("{} us", time.as_micros()),
        0 => format!("{:.1} ms", time.as_secs_f64() * 1e3),
        1..120 => format!("{:.1} s", time.as_secs_f64()),
        seconds @ 120..7200 => format!("{} min", seconds / 60),
        seconds => format!("{:.1} h", seconds as f64 / 3600.0),
    }
}

pub fn micros(micros: u64) -> String {
    time(Duration::from_micros(micros))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_need_a_unit_and_whole_mebibytes() {
        assert_eq!(["512MiB", "1.5G", "2 gb"].map(parse_mib), [Ok(512), Ok(1536), Ok(2048)]);
        for bad in ["512", "0GiB", "-1G", "0.5MiB", "4gbit", "GiB", "infG"] {
            assert!(parse_mib(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn a_limit_of_under_a_millisecond_is_not_taken_for_none() {
        assert!(parse_limit_ms("500us").is_err());
        assert_eq!(["1ms", "none"].map(parse_limit_ms), [Ok(1), Ok(0)]);
    }

    #[test]
    fn times_need_a_unit() {
        assert_eq!(parse_ms("2s"), Ok(2000));
        assert!(parse_ms("50").is_err());
    }
}
