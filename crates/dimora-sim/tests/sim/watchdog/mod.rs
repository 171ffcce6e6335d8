//! A slow or hostile primary is replaced with evidence, and a correct one stays (P3, P4).

mod backups;
mod bars;
mod busy_processors;
mod clocks;
mod commit_lag;
mod complaints;
mod evidence;
pub mod fixture;
mod framing;
mod heartbeats;
mod hidden_tips;
mod late_proposals;
mod outages;
mod pauses;
mod resignations;
mod restarts;
mod self_handover;
mod slow_disks;
pub mod slow_links;
mod slow_primaries;
mod slow_voters;
mod split_holders;
mod suspended_backups;
mod unlinked_certificates;
mod unshared_proposals;
mod vetoes;
mod withheld_view_changes;
