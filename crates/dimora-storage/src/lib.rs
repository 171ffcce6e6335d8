//! Durable state of a Dimora node.

mod disk;

pub use disk::{Disk, DiskFile, DiskSpace, FileDisk};
