//! A node that is new, behind or has lost data catches up, and votes only when that is safe.

mod busy_links;
mod catch_up;
mod diagnosis;
mod empty_disks;
mod fetch_preemption;
mod founding;
mod interrupted_recovery;
pub mod lane_epochs;
mod log_damage;
mod long_gaps;
mod lost_certificates;
mod pruned_peers;
mod rejoining;
mod restores;
mod rolling_repairs;
mod snapshot_joins;
mod unconfirmed_start;
