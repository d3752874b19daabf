//! A network namespace whose only way out is a TUN device.

use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;

use anyhow::{Context, ensure};

pub const DEVICE_NAME: &str = "zkpot0";
pub const MAX_PACKET_LENGTH: usize = 1500;
/// The packets that can wait for the switch's thread.
const QUEUE_LENGTH: usize = 32_000;

/// The kernel deletes it when this process and the validator inside it have ended.
pub struct Namespace {
    handle: File,
    /// Each read or write is one IP packet. Neither blocks.
    pub device: File,
}

impl Namespace {
    /// Creates a namespace, and runs `ip_commands` inside it once its device is up.
    pub fn create(ip_commands: &str) -> anyhow::Result<Self> {
        let create = || {
            let (handle, device) = system::create_namespace().context(
                "links = \"tcp\" needs Linux, /dev/net/tun and the right to create network \
                 namespaces; run as root, or under `unshare --user --map-root-user --net`",
            )?;
            run_ip_commands(&format!(
                "link set lo up\n\
                 link set {DEVICE_NAME} mtu {MAX_PACKET_LENGTH} txqueuelen {QUEUE_LENGTH} up\n\
                 {ip_commands}\n"
            ))?;
            Ok(Self { handle, device })
        };
        // Only the thread that creates a namespace moves into it.
        thread::scope(|scope| scope.spawn(create).join()).expect("the thread does not panic")
    }

    /// Sets the kernel setting at `name` below `/proc/sys/net`, of which each namespace has its own.
    pub fn set_kernel_setting(&self, name: &str, value: &str) -> anyhow::Result<()> {
        let set = || {
            system::enter_namespace(&self.handle)?;
            std::fs::write(Path::new("/proc/sys/net").join(name), value)
        };
        let result =
            thread::scope(|scope| scope.spawn(set).join()).expect("the thread does not panic");
        result.with_context(|| format!("cannot set net/{name} to {value}"))
    }

    /// Returns the path by which this process and its children can enter it.
    pub fn get_path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.handle.as_raw_fd()).into()
    }
}

/// Moves this thread, and those that it starts later, into the namespace at `path`.
pub fn enter_namespace(path: &Path) -> anyhow::Result<()> {
    let result = File::open(path).and_then(|handle| system::enter_namespace(&handle));
    result.with_context(|| format!("cannot enter the network namespace {}", path.display()))
}

fn run_ip_commands(commands: &str) -> anyhow::Result<()> {
    let process = Command::new("ip").args(["-batch", "-"]).stdin(Stdio::piped()).spawn();
    let mut process = process.context("links = \"tcp\" needs the program `ip` of iproute2")?;
    process.stdin.take().expect("the input is piped").write_all(commands.as_bytes())?;
    let status = process.wait()?;
    ensure!(status.success(), "`ip` ended with {status} on these commands:\n{commands}");
    Ok(())
}

#[cfg(target_os = "linux")]
mod system {
    use std::fs::File;
    use std::io;
    use std::os::fd::{AsFd, AsRawFd};
    use std::os::unix::fs::OpenOptionsExt;

    use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space};

    /// Moves this thread into a new namespace. Returns that, and its TUN device.
    #[allow(unsafe_code, reason = "neither system call has a safe interface")]
    pub fn create_namespace() -> io::Result<(File, File)> {
        // SAFETY: the thread keeps sharing its file descriptors.
        unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNET) }?;
        let handle = File::open("/proc/thread-self/ns/net")?;
        let mut options = File::options();
        let device =
            options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
        let mut name = super::DEVICE_NAME.bytes().map(|byte| byte as libc::c_char);
        let ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short;
        let mut request = libc::ifreq {
            ifr_name: std::array::from_fn(|_| name.next().unwrap_or(0)),
            ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_flags },
        };
        // SAFETY: `TUNSETIFF` reads and writes one `ifreq`, which outlives the call.
        if unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) } < 0 {
            return Err(io::Error::last_os_error());
        }
        Ok((handle, device))
    }

    pub fn enter_namespace(handle: &File) -> io::Result<()> {
        Ok(move_into_link_name_space(handle.as_fd(), Some(LinkNameSpaceType::Network))?)
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use std::fs::File;
    use std::io;

    pub fn create_namespace() -> io::Result<(File, File)> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn enter_namespace(_: &File) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
