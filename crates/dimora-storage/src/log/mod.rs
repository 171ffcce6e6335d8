//! The block log: batches in arrival order, blocks that point at them, and block certificates.
//!
//! The log is a sequence of segment files, each named after the height of its first block. A
//! segment is responsible for the heights up to the next segment's first. It is self-contained:
//! it starts with the previous block's proposal and a copy of the batches that were not yet in a
//! block. So recovery reads one segment, and any sealed segment can be moved or rewritten alone.

mod appender;
mod archive_list;
mod batch_record;
mod reader;
mod request_table;
mod segment;
mod successor;
mod unchecked_segments;

pub(crate) use appender::LogAppender;
pub(crate) use archive_list::ArchiveList;
pub(crate) use batch_record::OPTIONAL_BATCH_BYTES;
pub use batch_record::SenderCache;
pub(crate) use reader::{LogReader, read_table};
pub(crate) use segment::{Segment, SegmentScan, StoredBlock, read_start};
pub(crate) use successor::Successor;
pub(crate) use unchecked_segments::UncheckedSegments;
