//! A transfer that is sent again is paid once.

mod compaction;
mod guards;
mod id_window;
mod markers;
mod records;
