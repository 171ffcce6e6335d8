//! Runs the shell blocks of the bank's guide as they are written.

use std::path::Path;
use std::process::Command;

use crate::fixture::Fixture;

#[test]
fn bank_guide_runs_word_for_word() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/bank-guide.md");
    let guide = std::fs::read_to_string(path).unwrap();
    let blocks = guide
        .split("```sh\n")
        .skip(1)
        .map(|rest| rest.split_once("```").unwrap().0);
    let fixture = Fixture::new();
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_dimora")).parent().unwrap();
    let output = Command::new("bash")
        .args(["-exc", &blocks.collect::<String>()])
        .env(
            "PATH",
            format!(
                "{}:{}",
                binary_directory.display(),
                std::env::var("PATH").unwrap()
            ),
        )
        .current_dir(fixture.get_path("."))
        .output()
        .unwrap();
    fixture.run("local stop --dir demo");
    let [stdout, stderr] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(output.status.success(), "{stdout}\n{stderr}");
    assert!(stdout.contains("Closing balance 999736.50 EUR"), "{stdout}");
    assert!(stdout.contains("(1 started now)"), "{stdout}");
}
