//! Writes each target's seed inputs to `DIRECTORY/<target>/`.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let argument = env::args_os().nth(1);
    let root = PathBuf::from(argument.ok_or(io::Error::other("usage: dimora-fuzz DIRECTORY"))?);
    for target in dimora_fuzz::TARGETS {
        let directory = root.join(target.name);
        fs::create_dir_all(&directory)?;
        for (index, seed) in (target.build_seeds)().iter().enumerate() {
            fs::write(directory.join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}
