//! The settings of Linux that decide how fast TCP delivers a submission. `docs/operator.md` lists them.

use std::os::fd::AsFd;

/// The receive window that a processor's proofs need, in bytes of buffer.
const MIN_RECEIVE_BUFFER_LENGTH: usize = 6 << 20;
const IDLE_SETTING: &str = "net.ipv4.tcp_slow_start_after_idle";

/// Returns the last value of the setting `name`, or `None` on other systems.
fn read_setting(name: &str) -> Option<String> {
    let text = std::fs::read_to_string(format!("/proc/sys/{}", name.replace('.', "/"))).ok()?;
    text.split_whitespace().next_back().map(str::to_owned)
}

/// Returns a message for each setting that slows down this host's submissions.
pub fn check_sender_settings() -> Vec<String> {
    check_sender(read_setting)
}

fn check_sender(read: impl Fn(&str) -> Option<String>) -> Vec<String> {
    let is_reset = read(IDLE_SETTING).is_some_and(|value| value != "0")
        && read("net.ipv4.tcp_congestion_control").is_some_and(|name| name != "bbr");
    Vec::from_iter(is_reset.then(|| {
        format!("{IDLE_SETTING} is 1, expected 0: proofs over 14 KB take extra round trips")
    }))
}

/// Returns a message for each setting that is too low for a validator of `bank_count` banks.
pub fn check_validator_settings(bank_count: usize) -> Vec<String> {
    check_validator(bank_count, read_setting)
}

fn check_validator(bank_count: usize, read: impl Fn(&str) -> Option<String>) -> Vec<String> {
    let limits = [
        ("net.core.somaxconn", bank_count.min(65_535), "handshakes during a pause can be lost"),
        ("net.ipv4.tcp_rmem", MIN_RECEIVE_BUFFER_LENGTH, "processors' uploads can be slow"),
    ];
    let check_limit = |(name, expected, effect): (&str, usize, &str)| {
        let actual = read(name)?.parse::<usize>().ok().filter(|actual| *actual < expected)?;
        Some(format!("{name} allows {actual}, expected at least {expected}: {effect}"))
    };
    limits.into_iter().filter_map(check_limit).collect()
}

/// It is read once, because each submission would read it for each validator.
#[cfg(target_os = "linux")]
static HAS_SLOW_START_AFTER_IDLE: std::sync::LazyLock<bool> =
    std::sync::LazyLock::new(|| read_setting(IDLE_SETTING).is_some_and(|value| value != "0"));

/// Returns whether the kernel resets the congestion window of `socket` whenever it is idle.
#[cfg(target_os = "linux")]
pub(crate) fn is_idle_window_reset(socket: impl AsFd) -> bool {
    let is_bbr = |name: Vec<u8>| name.starts_with(b"bbr");
    *HAS_SLOW_START_AFTER_IDLE
        && !socket2::SockRef::from(&socket).tcp_congestion().is_ok_and(is_bbr)
}

/// If the kernel would reset the congestion window of `socket` whenever it is idle, selects BBR, which is
/// exempt. That needs the module `tcp_bbr`. BBR is second best, because it slows down every 10 s.
pub fn keep_congestion_window(socket: impl AsFd) {
    #[cfg(target_os = "linux")]
    if *HAS_SLOW_START_AFTER_IDLE {
        let _ = socket2::SockRef::from(&socket).set_tcp_congestion(b"bbr");
    }
    #[cfg(not(target_os = "linux"))]
    let _ = socket;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sender_needs_bbr_or_no_slow_start_after_idle() {
        for (idle, algorithm, expected_count) in
            [("1", "cubic", 1), ("0", "cubic", 0), ("1", "bbr", 0)]
        {
            let read =
                |name: &str| Some(if name == IDLE_SETTING { idle } else { algorithm }.into());
            assert_eq!(check_sender(read).len(), expected_count, "{idle} {algorithm}");
        }
        assert!(check_sender(|_| None).is_empty());
    }

    #[test]
    fn a_validator_needs_a_listen_queue_for_all_banks() {
        let read =
            |name: &str| Some(if name.ends_with("rmem") { "6291456" } else { "4096" }.into());
        assert!(check_validator(4_096, read).is_empty());
        let [message] = &check_validator(12_000, read)[..] else { panic!("expected one message") };
        assert!(message.starts_with("net.core.somaxconn allows 4096, expected at least 12000"));
        assert_eq!(check_validator(1, |_| Some("4096".into())).len(), 1);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn reads_the_last_value_of_a_setting() {
        assert!(read_setting("net.ipv4.tcp_rmem").unwrap().parse::<usize>().is_ok());
    }
}
