//! Validator processes that never outlive their parent.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use crate::error::describe_io;
use crate::{DevnetError, Layout};

const SHELL: &str = "/bin/sh";
/// Waits for the end of its standard input, then kills its own process group.
const WATCHDOG_SCRIPT: &str = "trap '' HUP INT TERM; read -r line; kill -s KILL 0";
const LOG_TAIL_LINE_COUNT: usize = 10;

/// The command of a validator process. The path of `validator.toml` follows its arguments, and at
/// the first start `--allow-late-start`, because round 1 may have closed by then.
#[derive(Clone, Debug)]
pub struct Launcher {
    /// The executable.
    pub program: PathBuf,
    /// The arguments before the path.
    pub arguments: Vec<OsString>,
}

impl Launcher {
    /// Runs `program validator --config FILE`.
    pub fn new(program: impl Into<PathBuf>) -> Self {
        Self { program: program.into(), arguments: vec!["validator".into(), "--config".into()] }
    }
}

/// Starts, signals and reaps the validators of one [`Layout`].
///
/// The validators join the process group of a watchdog, which reads a pipe from this process. The
/// kernel closes the pipe however this process ends, and the watchdog then sends SIGKILL to the
/// group, which also ends paused validators.
#[derive(Debug)]
pub struct Supervisor {
    layout: Layout,
    launcher: Launcher,
    watchdog: Child,
    processes: BTreeMap<usize, Child>,
}

impl Supervisor {
    /// Starts the watchdog, but no validator.
    pub fn new(layout: Layout, launcher: Launcher) -> Result<Self, DevnetError> {
        let watchdog = Command::new(SHELL)
            .args(["-c", WATCHDOG_SCRIPT])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .map_err(describe_io("run", Path::new(SHELL)))?;
        Ok(Self { layout, launcher, watchdog, processes: BTreeMap::new() })
    }

    /// Returns the paths.
    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    /// Starts a validator unless it is running. Its output is appended to its log.
    pub fn start_validator(&mut self, index: usize) -> Result<(), DevnetError> {
        if self.processes.contains_key(&index) {
            return Ok(());
        }
        let log_path = self.layout.get_log_path(index);
        let open_log = || {
            let log = OpenOptions::new().create(true).append(true).open(&log_path);
            log.map_err(describe_io("open", &log_path))
        };
        let has_started = fs::metadata(&log_path).is_ok_and(|metadata| metadata.len() > 0);
        let process = Command::new(&self.launcher.program)
            .args(&self.launcher.arguments)
            .arg(self.layout.get_validator_config_path(index))
            .args((!has_started).then_some("--allow-late-start"))
            .stdin(Stdio::piped())
            .stdout(open_log()?)
            .stderr(open_log()?)
            .process_group(self.watchdog.id().cast_signed())
            .spawn()
            .map_err(describe_io("run", &self.launcher.program))?;
        self.processes.insert(index, process);
        Ok(())
    }

    /// Sends SIGKILL to all of `indexes` that are running, then waits until they have ended.
    pub fn kill_validators(&mut self, indexes: &[usize]) -> Result<(), DevnetError> {
        for index in indexes {
            if let Some(process) = self.processes.get_mut(index) {
                process.kill().map_err(|error| DevnetError::Signal { index: *index, error })?;
            }
        }
        for &index in indexes {
            if let Some(mut process) = self.processes.remove(&index) {
                process.wait().map_err(|error| DevnetError::Signal { index, error })?;
            }
        }
        Ok(())
    }

    /// Sends SIGSTOP to a validator.
    pub fn pause_validator(&self, index: usize) -> Result<(), DevnetError> {
        self.send_signal(index, Signal::STOP)
    }

    /// Sends SIGCONT to a validator.
    pub fn resume_validator(&self, index: usize) -> Result<(), DevnetError> {
        self.send_signal(index, Signal::CONT)
    }

    /// Kills a validator and deletes its data directory. It keeps its keys.
    pub fn wipe_validator(&mut self, index: usize) -> Result<(), DevnetError> {
        self.kill_validators(&[index])?;
        let directory = self.layout.get_data_directory(index);
        match fs::remove_dir_all(&directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.map_err(describe_io("delete", &directory)),
        }
    }

    /// Returns the indexes of the validators that were started and not killed, paused ones included.
    pub fn get_running_indexes(&self) -> Vec<usize> {
        self.processes.keys().copied().collect()
    }

    /// Returns the process id of a running validator.
    pub fn get_process_id(&self, index: usize) -> Option<u32> {
        self.processes.get(&index).map(Child::id)
    }

    /// Returns the standard input of a running validator.
    pub fn get_standard_input(&mut self, index: usize) -> Option<&mut ChildStdin> {
        self.processes.get_mut(&index)?.stdin.as_mut()
    }

    /// Fails if a validator ended that this supervisor did not kill. Each exit is reported once.
    pub fn check_processes(&mut self) -> Result<(), DevnetError> {
        let mut processes = self.processes.iter_mut();
        let Some((index, status)) =
            processes.find_map(|(index, process)| Some((*index, process.try_wait().ok()??)))
        else {
            return Ok(());
        };
        self.processes.remove(&index);
        let log_path = self.layout.get_log_path(index);
        let log = fs::read(&log_path).map_err(describe_io("read", &log_path))?;
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        let log_tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
        Err(DevnetError::ValidatorExited { index, status, log_path, log_tail })
    }

    fn send_signal(&self, index: usize, signal: Signal) -> Result<(), DevnetError> {
        let process = self.processes.get(&index).ok_or(DevnetError::NotRunning(index))?;
        kill_process(Pid::from_child(process), signal)
            .map_err(|error| DevnetError::Signal { index, error: error.into() })
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        // If this fails, the watchdog still kills them: `wait` closes its standard input.
        let _ = self.kill_validators(&self.get_running_indexes());
        let _ = self.watchdog.wait();
    }
}
