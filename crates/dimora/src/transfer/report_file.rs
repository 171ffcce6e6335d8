//! The report of an import. It grows in an unnamed file, so that a killed import leaves none behind.

use std::fs::File;
use std::io::{BufRead as _, BufReader, Seek as _, Write as _};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use dimora_gateway::export::is_status_report;
use dimora_types::TransferId;

use crate::files::{OutputFile, get_parent_directory};

pub struct ReportFile {
    path: PathBuf,
    /// Identifies an earlier report of the same payment file.
    first_id: TransferId,
    spool: File,
}

impl ReportFile {
    /// Fails if `path` cannot be written, so that the import sends nothing.
    pub fn create(path: &Path, first_id: TransferId) -> Result<Self> {
        drop(create_output(path, first_id)?);
        let spool = tempfile::tempfile_in(get_parent_directory(path));
        Ok(Self {
            path: path.to_owned(),
            first_id,
            spool: spool.with_context(|| format_write_error(path))?,
        })
    }

    pub fn append(&mut self, content: &[u8]) -> Result<()> {
        (self.spool.write_all(content)).with_context(|| format_write_error(&self.path))
    }

    pub fn commit(mut self) -> Result<()> {
        let context = || format_write_error(&self.path);
        let mut output = create_output(&self.path, self.first_id)?;
        self.spool.rewind().with_context(context)?;
        let mut reader = BufReader::new(self.spool);
        while let chunk @ [_, ..] = reader.fill_buf().with_context(context)? {
            let byte_count = chunk.len();
            output.append(chunk)?;
            reader.consume(byte_count);
        }
        output.commit(&[])
    }
}

fn create_output(path: &Path, first_id: TransferId) -> Result<OutputFile> {
    OutputFile::create_private_successor(path, |text| is_status_report(text, first_id))
}

fn format_write_error(path: &Path) -> String {
    format!("cannot write {}", path.display())
}
