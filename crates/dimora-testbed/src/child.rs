//! Child processes of the testbed's own binary, and the pipes to them.
//!
//! Each message is one Borsh value with a 4-byte length prefix. A child never outlives its parent:
//! the parent kills it when the handle is dropped, and the kernel does if the parent dies.

use std::ffi::OsStr;
use std::io::{self, BufReader, Read, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdin, Command, ExitStatus, Stdio};
use std::thread;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use rustix::process::{Pid, Signal};

use crate::process_usage::{
    ProcessUsage, ThreadTime, has_running_thread, read_process_usage, read_thread_times,
};

/// Dropping it kills the process.
pub struct ChildProcess {
    child: Child,
    stdin: ChildStdin,
}

impl ChildProcess {
    /// Runs this binary with `arguments`. Another thread passes each message to `handle_message`.
    /// The calling thread must outlive the child, because the kernel ties the child to it.
    pub fn spawn<Message: BorshDeserialize>(
        arguments: &[&OsStr],
        stderr: Stdio,
        mut handle_message: impl FnMut(Message) + Send + 'static,
    ) -> Result<Self> {
        // This path stays valid when a build replaces the binary during a run.
        let mut child = Command::new("/proc/self/exe")
            .arg0(env!("CARGO_PKG_NAME"))
            .args(arguments)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(stderr)
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot start the child process {arguments:?}"))?;
        let (stdin, stdout) = child
            .stdin
            .take()
            .zip(child.stdout.take())
            .context("no pipes")?;
        thread::spawn(move || {
            let mut reader = BufReader::new(stdout);
            while let Ok(message) = read_message(&mut reader) {
                handle_message(message);
            }
        });
        Ok(Self { child, stdin })
    }

    /// A child that has exited ignores the command; [`Self::poll_exit`] reports that.
    pub fn send_command(&mut self, command: &impl BorshSerialize) {
        let _ = write_message(&mut self.stdin, command);
    }

    pub fn send_signal(&mut self, signal: Signal) {
        if self.poll_exit().is_none() {
            let _ = rustix::process::kill_process(Pid::from_child(&self.child), signal);
        }
    }

    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    pub fn has_running_thread(&self) -> bool {
        has_running_thread(self.child.id())
    }

    pub fn read_thread_times(&self) -> Vec<ThreadTime> {
        read_thread_times(self.child.id())
    }

    pub fn read_usage(&self) -> Option<ProcessUsage> {
        read_process_usage(self.child.id())
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Called by a child: has the kernel kill it when its parent dies, even while it is paused.
pub fn bind_to_parent() -> io::Result<()> {
    Ok(rustix::process::set_parent_process_death_signal(Some(
        Signal::KILL,
    ))?)
}

pub fn write_message(writer: &mut impl Write, message: &impl BorshSerialize) -> io::Result<()> {
    let bytes = borsh::to_vec(message)?;
    writer.write_all(
        &u32::try_from(bytes.len())
            .map_err(io::Error::other)?
            .to_le_bytes(),
    )?;
    writer.write_all(&bytes)?;
    writer.flush()
}

pub fn read_message<Message: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Message> {
    borsh::from_slice(&Vec::<u8>::deserialize_reader(reader)?)
}
