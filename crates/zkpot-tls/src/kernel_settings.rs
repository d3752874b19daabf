//! The settings of Linux that decide how fast TCP delivers a submission. `docs/operator.md` lists them.

use std::os::fd::AsFd;

const IDLE_SETTING: &str = "net.ipv4.tcp_slow_start_after_idle";

/// Returns the last value of the setting `name`, or `None` on other systems.
pub fn read_kernel_setting(name: &str) -> Option<String> {
    let text = std::fs::read_to_string(format!("/proc/sys/{}", name.replace('.', "/"))).ok()?;
    text.split_whitespace().next_back().map(str::to_owned)
}

/// Returns a message for each setting that slows down this host's submissions.
pub fn check_sender_settings() -> Vec<String> {
    check_sender(read_kernel_setting)
}

fn check_sender(read: impl Fn(&str) -> Option<String>) -> Vec<String> {
    let is_reset = read(IDLE_SETTING).is_some_and(|value| value != "0")
        && read("net.ipv4.tcp_congestion_control").is_some_and(|name| name != "bbr");
    Vec::from_iter(is_reset.then(|| {
        format!("{IDLE_SETTING} is 1, expected 0: proofs over 14 KB take extra round trips")
    }))
}

/// It is read once, because each submission would read it for each validator.
#[cfg(target_os = "linux")]
static HAS_SLOW_START_AFTER_IDLE: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {
    read_kernel_setting(IDLE_SETTING).is_some_and(|value| value != "0")
});

/// Returns whether the kernel resets the congestion window of `socket` whenever it is idle.
#[cfg(target_os = "linux")]
pub fn is_idle_window_reset(socket: impl AsFd) -> bool {
    let is_bbr = |name: Vec<u8>| name.starts_with(b"bbr");
    *HAS_SLOW_START_AFTER_IDLE
        && !socket2::SockRef::from(&socket).tcp_congestion().is_ok_and(is_bbr)
}

/// Returns true.
#[cfg(not(target_os = "linux"))]
pub fn is_idle_window_reset(_: impl AsFd) -> bool {
    true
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

/// Returns whether a connection of this host keeps its window after [`keep_congestion_window`].
pub fn can_keep_congestion_window() -> bool {
    #[cfg(target_os = "linux")]
    if let Ok(socket) = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None) {
        keep_congestion_window(&socket);
        return !is_idle_window_reset(&socket);
    }
    true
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

    #[cfg(target_os = "linux")]
    #[test]
    fn reads_the_last_value_of_a_setting() {
        assert!(read_kernel_setting("net.ipv4.tcp_rmem").unwrap().parse::<usize>().is_ok());
    }
}
