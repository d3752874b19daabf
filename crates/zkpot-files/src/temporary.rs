//! The synchronized temporary file that an atomic write renames.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::{Builder, TempPath};

use crate::Access;

/// Returns a hidden file in `directory` whose content is durable.
pub(crate) fn write_temporary_file<B: AsRef<[u8]>>(
    directory: &Path,
    create_content: impl Fn(&File) -> io::Result<B>,
    access: Access,
) -> io::Result<TempPath> {
    fill_temporary_file(directory, access, |mut file| {
        file.write_all(create_content(file)?.as_ref())?;
        file.sync_all()
    })
}

pub(crate) fn fill_temporary_file(
    directory: &Path,
    access: Access,
    fill_file: impl Fn(&File) -> io::Result<()>,
) -> io::Result<TempPath> {
    // Not every file system supports this. The named file reports any other error again.
    #[cfg(target_os = "linux")]
    if access == Access::OwnerOnly
        && let Ok(path) = fill_unnamed_file(directory, &fill_file)
    {
        return Ok(path);
    }
    let mode = match access {
        Access::Public => 0o644,
        Access::OwnerOnly => 0o600,
    };
    let file = Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(directory)?;
    fill_file(file.as_file())?;
    Ok(file.into_temp_path())
}

/// Names the file only after `fill_file`, so that a process that is killed while it waits for the
/// disk leaves no hidden copy of a secret.
#[cfg(target_os = "linux")]
fn fill_unnamed_file(
    directory: &Path,
    fill_file: impl Fn(&File) -> io::Result<()>,
) -> io::Result<TempPath> {
    use std::os::fd::AsRawFd;

    use rustix::fs::{AtFlags, CWD, Mode, OFlags, linkat, open};

    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    let file = File::from(open(directory, flags, Mode::RUSR | Mode::WUSR)?);
    fill_file(&file)?;
    let source = format!("/proc/self/fd/{}", file.as_raw_fd());
    let link_file = |path: &Path| Ok(linkat(CWD, &source, CWD, path, AtFlags::SYMLINK_FOLLOW)?);
    Ok(Builder::new().make_in(directory, link_file)?.into_temp_path())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::fs;

    use rustix::fs::{Mode, OFlags, open};

    use super::*;

    #[test]
    fn a_secret_has_no_name_while_it_is_written() {
        let directory = tempfile::tempdir().unwrap();
        let is_supported =
            open(directory.path(), OFlags::TMPFILE | OFlags::WRONLY, Mode::RUSR).is_ok();
        let path = fill_temporary_file(directory.path(), Access::OwnerOnly, |mut file| {
            assert_eq!(fs::read_dir(&directory)?.count(), usize::from(!is_supported));
            file.write_all(b"secret")
        });
        let path = path.unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"secret");
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    }
}
