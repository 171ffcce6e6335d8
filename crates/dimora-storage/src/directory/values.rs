//! Files that hold one value, some of them with a second copy.

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::encode;

use super::DataDirectory;
use super::value_writer::write_value_record;
use crate::error::Result;
use crate::layout::COPY_SUFFIX;
use crate::record::{FILE_HEADER_BYTES, RECORD_HEADER_BYTES, RecordFile, RecordKind};

impl DataDirectory {
    /// Atomically and durably writes a file that holds one value.
    pub fn write_value<T: BorshSerialize + ?Sized>(&self, name: &str, value: &T) -> Result<()> {
        self.publish_value(&self.create_file(name)?, value)
    }

    /// Like [`Self::write_value`], for a file that has just been created.
    pub fn publish_value<T: BorshSerialize + ?Sized>(
        &self,
        file: &RecordFile,
        value: &T,
    ) -> Result<()> {
        write_value_record(file, value)?;
        self.publish_file(file)
    }

    pub fn read_value<T: BorshDeserialize>(&self, name: &str) -> Result<T> {
        self.open_file(name)?
            .read_value(FILE_HEADER_BYTES, RecordKind::Value)
    }

    /// Writes `name` and then its second copy, so that one damaged file loses nothing.
    pub fn write_value_with_copy<T: BorshSerialize>(&self, name: &str, value: &T) -> Result<()> {
        self.write_value(name, value)?;
        self.write_value(&format!("{name}{COPY_SUFFIX}"), value)
    }

    /// Returns true if `name` or its second copy exists.
    pub fn contains_value(&self, name: &str) -> Result<bool> {
        Ok(self.contains_file(name)? || self.contains_file(&format!("{name}{COPY_SUFFIX}"))?)
    }

    /// If both copies are damaged, the error names the first.
    pub fn read_value_or_copy<T: BorshDeserialize>(&self, name: &str) -> Result<T> {
        read_either_copy(name, |name| self.read_value(name))
    }

    /// Like [`Self::read_value_or_copy`], and writes both copies again unless they are equal.
    pub fn repair_value<T: BorshDeserialize + BorshSerialize>(&self, name: &str) -> Result<T> {
        let value = self.read_value_or_copy(name)?;
        self.ensure_value_with_copy(name, &value)?;
        Ok(value)
    }

    /// Like [`Self::write_value_with_copy`], unless both copies hold `value` already.
    pub fn ensure_value_with_copy<T: BorshSerialize>(&self, name: &str, value: &T) -> Result<()> {
        let expected = encode(value);
        let is_equal = |name: &str| {
            let file = self.open_file(name);
            let record = file.and_then(|it| it.read_record(FILE_HEADER_BYTES, RecordKind::Value));
            record.is_ok_and(|record| record[RECORD_HEADER_BYTES..] == expected)
        };
        if !is_equal(name) || !is_equal(&format!("{name}{COPY_SUFFIX}")) {
            self.write_value_with_copy(name, value)?;
        }
        Ok(())
    }
}

/// Calls `read` with `name`, and after damage with the name of the second copy. If both fail, the error
/// is the first.
pub(crate) fn read_either_copy<T>(name: &str, read: impl Fn(&str) -> Result<T>) -> Result<T> {
    read(name).or_else(|error| {
        if !error.is_damage() {
            return Err(error);
        }
        read(&format!("{name}{COPY_SUFFIX}")).map_err(|_| error)
    })
}
