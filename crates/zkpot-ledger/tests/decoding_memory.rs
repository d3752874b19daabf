//! The memory that decoding takes. This binary has one test, because it measures its process.

#![cfg(target_os = "linux")]

use zkpot_ledger::{Change, Edit};

fn get_peak_resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let field = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    field.trim().trim_end_matches(" kB").parse::<usize>().unwrap() << 10
}

#[test]
fn a_change_of_short_edits_takes_memory_in_proportion_to_its_encoding() {
    let edit_count = 2_000_000;
    let mut encoding = borsh::to_vec(&([0u8; 32], edit_count as u32)).unwrap();
    encoding.extend(borsh::to_vec(&Edit::SetMaxHiddenUnits(1)).unwrap().repeat(edit_count));
    let initial_bytes = get_peak_resident_bytes();
    let change: Change = borsh::from_slice(&encoding).unwrap();
    let added_bytes = get_peak_resident_bytes() - initial_bytes;
    assert!(added_bytes < 4 * encoding.len(), "{added_bytes} bytes for {}", encoding.len());
    assert!(borsh::to_vec(&change).unwrap() == encoding);
}
