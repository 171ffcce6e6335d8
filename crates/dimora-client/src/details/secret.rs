//! A bank's secrets for customer details, and their file.
//!
//! ```text
//! dimora-details-secret-1
//! 0 HEX        derives the content keys, and never changes
//! NUMBER HEX   the seed of one X25519 key; old ones stay, to read old payments
//! ```

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write as _};
use std::os::unix::fs::MetadataExt as _;
use std::path::Path;

use aws_lc_rs::hmac;
use dimora_types::{DetailsKey, Digest, SecretKey, encode};

use super::key_exchange::{Seed, derive_public_key};
use crate::file_lock::lock_file;

const FILE_HEADER: &str = "dimora-details-secret-1";
pub(super) const CONTENT_SECRET_NUMBER: u32 = 0;
pub(super) const FIRST_KEY_NUMBER: u32 = 1;

/// It is empty if the file does not exist.
#[derive(Default)]
pub(super) struct DetailsSecret(BTreeMap<u32, Seed>);

impl DetailsSecret {
    /// Returns the content secret and the first key. The derivation must never change.
    pub fn derive_initial(signing_key: &SecretKey, cluster_id: &Digest) -> Self {
        let hmac_key = hmac::Key::new(hmac::HMAC_SHA256, signing_key.to_text().trim().as_bytes());
        let derive_seed = |number: u32| {
            let tag = hmac::sign(&hmac_key, &encode(&(FILE_HEADER, cluster_id, number)));
            (
                number,
                tag.as_ref().try_into().expect("SHA-256 gives 32 bytes"),
            )
        };
        Self(
            [CONTENT_SECRET_NUMBER, FIRST_KEY_NUMBER]
                .map(derive_seed)
                .into(),
        )
    }

    pub fn get_content_secret(&self) -> Option<&Seed> {
        self.0.get(&CONTENT_SECRET_NUMBER)
    }

    /// Returns false if the content secret is not that of `initial`. With a key of `initial` beside it, a machine
    /// without the file would derive that key, and use another content secret without an error.
    pub fn can_derive_from(&self, initial: &Self) -> bool {
        (self.get_content_secret()).is_none_or(|seed| Some(seed) == initial.get_content_secret())
    }

    pub fn get_seed(&self, number: u32) -> Option<&Seed> {
        self.0
            .get(&number)
            .filter(|_| number != CONTENT_SECRET_NUMBER)
    }

    /// Returns the number of the newest key, or 0.
    pub fn get_last_number(&self) -> u32 {
        self.0.last_key_value().map_or(0, |(number, _)| *number)
    }

    pub fn derive_key(&self, number: u32) -> Option<DetailsKey> {
        let public_key = derive_public_key(self.get_seed(number)?);
        Some(DetailsKey { number, public_key })
    }

    pub fn read_file(path: &Path) -> io::Result<Self> {
        let text = match fs::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            result => result?,
        };
        // The error quotes nothing, since the file may hold another secret.
        Self::parse(&text).ok_or_else(|| io::Error::other("it is not a details secret file"))
    }

    /// Adds the key `number` to the file unless it is there, and returns once that is durable.
    /// A seed is random unless `initial` has it, and the file can derive from `initial`.
    pub fn add_key_to_file(path: &Path, number: u32, initial: &Self) -> io::Result<Self> {
        // A link must keep pointing at the file that has the new key.
        let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
        let directory_path = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
        let secret = loop {
            // The lock keeps a concurrent command from overwriting this one's key.
            let old_file = match lock_file(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => None,
                result => Some(result?),
            };
            let mut secret = Self::read_file(&path)?;
            if secret.0.contains_key(&number) {
                break secret;
            }
            for number in [CONTENT_SECRET_NUMBER, number] {
                let seed = (initial.0.get(&number).copied())
                    .filter(|_| secret.can_derive_from(initial))
                    .unwrap_or_else(rand::random);
                secret.0.entry(number).or_insert(seed);
            }
            // The new file is readable by its owner alone.
            let mut file = tempfile::NamedTempFile::new_in(directory_path)?;
            if let Some(old_file) = &old_file {
                std::os::unix::fs::fchown(file.as_file(), Some(old_file.metadata()?.uid()), None)?;
            }
            file.write_all(secret.to_text().as_bytes())?;
            file.as_file().sync_all()?;
            let result = match old_file {
                Some(_) => file.persist(&path),
                None => file.persist_noclobber(&path),
            };
            match result {
                Ok(_) => break secret,
                // Another process has created the file. A dangling link does not count as one.
                Err(_) if old_file.is_none() && path.exists() => {}
                Err(error) => return Err(error.error),
            }
        };
        sync_parent_directory(&path)?;
        Ok(secret)
    }

    fn parse(text: &str) -> Option<Self> {
        let mut lines = text.lines().map(str::trim).filter(|line| !line.is_empty());
        lines.next().filter(|line| *line == FILE_HEADER)?;
        let parse_line = |line: &str| {
            let (number, seed) = line.split_once(' ')?;
            Some((number.parse().ok()?, hex::FromHex::from_hex(seed).ok()?))
        };
        let secret = Self(lines.map(parse_line).collect::<Option<_>>()?);
        secret.get_content_secret().is_some().then_some(secret)
    }

    fn to_text(&self) -> String {
        let lines =
            (self.0.iter()).map(|(number, seed)| format!("{number} {}\n", hex::encode(seed)));
        format!("{FILE_HEADER}\n{}", lines.collect::<String>())
    }
}

pub(super) fn sync_parent_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    File::open(path.parent().ok_or(io::ErrorKind::IsADirectory)?)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_writers_keep_every_key_while_the_directory_is_locked() {
        let directory = tempfile::tempdir().unwrap();
        let directory_lock = File::open(&directory).unwrap();
        directory_lock.lock().unwrap();
        let path = &directory.path().join("details.secret");
        let add_key = |number| loop {
            match DetailsSecret::add_key_to_file(path, number, &DetailsSecret::default()) {
                Err(error) if error.kind() == io::ErrorKind::TimedOut => {}
                result => break result.unwrap(),
            }
        };
        let secrets = std::thread::scope(|scope| {
            let writers = [1, 2, 3, 4].map(|number| scope.spawn(move || add_key(number)));
            writers.map(|writer| writer.join().unwrap())
        });
        let stored = DetailsSecret::read_file(path).unwrap();
        for (number, seed) in secrets.iter().flat_map(|secret| &secret.0) {
            assert_eq!(stored.0.get(number), Some(seed));
        }
    }

    /// Another result would leave a gateway that has only the signing key without its details key.
    #[test]
    fn initial_secret_has_its_pinned_value() {
        let secret =
            DetailsSecret::derive_initial(&SecretKey::from_seed([1; 32]), &Digest([2; 32]));
        assert_eq!(
            hex::encode(secret.0[&FIRST_KEY_NUMBER]),
            "b1d7df07b6751ba79497481d8421517b6e51b502d5a0213d6c124ea9ce00c691"
        );
        assert_ne!(
            secret.0[&CONTENT_SECRET_NUMBER],
            secret.0[&FIRST_KEY_NUMBER]
        );
    }
}
