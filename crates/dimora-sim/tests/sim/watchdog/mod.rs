//! A slow or hostile primary is replaced with evidence, and a correct one stays (P3, P4).

mod backups;
mod bars;
mod commit_lag;
mod complaints;
mod evidence;
pub mod framing;
mod heartbeats;
mod hidden_tips;
mod late_proposals;
mod outages;
mod pauses;
mod resignations;
mod restarts;
pub mod slow_clusters;
mod slow_voters;
mod split_holders;
mod unlinked_certificates;
pub mod unshared_proposals;
mod vetoes;
mod withheld_view_changes;
