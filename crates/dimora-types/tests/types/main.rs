//! Tests of the formats that banks and operators depend on.

mod batch;
mod cluster;
mod cluster_updates;
mod documentation;
mod example;
mod money;
mod proposal;
mod request;
