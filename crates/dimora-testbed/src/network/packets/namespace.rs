//! The host's tools for network namespaces and routes: `unshare` of util-linux, and `ip` of iproute2.

use std::env;
use std::io::{Seek, Write};
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};

/// Set in the process that runs inside the namespace.
const MARKER_VARIABLE: &str = "DIMORA_TESTBED_NAMESPACE";
const UNSHARE_ARGUMENTS: [&str; 3] = ["--user", "--map-root-user", "--net"];

fn run_tool(command: &mut Command) -> Result<()> {
    let name = command.get_program().display().to_string();
    let output = command
        .output()
        .with_context(|| format!("cannot run `{name}`"))?;
    ensure!(
        output.status.success(),
        "`{name}` ended with {}: {}",
        output.status,
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}

/// Runs one `ip` command per line of `commands`.
pub(super) fn run_ip_commands(commands: &str) -> Result<()> {
    let mut input = tempfile::tempfile()?;
    input.write_all(commands.as_bytes())?;
    input.rewind()?;
    run_tool(Command::new("ip").args(["-batch", "-"]).stdin(input))
}

/// Starts this process's command again in a user and network namespace of its own, and returns
/// there. That needs no privilege, and leaves the host's network as it is.
pub fn enter_namespace() -> Result<()> {
    if env::var_os(MARKER_VARIABLE).is_some() {
        return run_ip_commands("link set lo up");
    }
    // After the `exec`, a failure would have the exit code of a run with violations.
    run_tool(Command::new("unshare").args(UNSHARE_ARGUMENTS).arg("true"))?;
    let error = Command::new("unshare")
        .args(UNSHARE_ARGUMENTS)
        .arg(env::current_exe()?)
        .args(env::args_os().skip(1))
        .env(MARKER_VARIABLE, "1")
        .exec();
    Err(error).context("cannot run `unshare`")
}
