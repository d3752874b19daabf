//! Tells a file from a copy of it.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

/// Returns the creation time, or the inode number if the file system keeps none. That is the weaker
/// id, because numbers are reused, and some file systems change them at each mount.
pub fn compute_file_id(metadata: &Metadata) -> u128 {
    let creation_time =
        metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    creation_time
        .filter(|time| !time.is_zero())
        .map_or(metadata.ino().into(), |time| time.as_nanos())
}
