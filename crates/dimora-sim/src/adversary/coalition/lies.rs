//! False values in the fields that carry no proof.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Digest, Height, PeerMessage, Progress, Role, ViewChange};

use super::strategy::Lie;
use crate::adversary::behavior::Context;

/// What a false claim adds to a height. It is beyond every window.
const HEIGHT_EXCESS: Height = 1 << 20;
const CLOCK_EXCESS: Duration = Duration::from_secs(86_400);

impl Lie {
    pub const ALL: [Self; 11] = [
        Self::Role,
        Self::HighBlockHeight,
        Self::HighCertifiedHeights,
        Self::HighInstanceHeights,
        Self::ZeroHeights,
        Self::MirroredState,
        Self::Clocks,
        Self::Digests,
        Self::Installation,
        Self::Heartbeats,
        Self::EmptyViewChange,
    ];

    /// `receiver` is the last announcement of the node that gets `message`.
    pub(super) fn alter_message(
        self,
        message: &mut PeerMessage,
        receiver: Option<&Progress>,
        context: &Context,
    ) {
        match message {
            PeerMessage::Progress(progress) => {
                self.alter_progress(Arc::make_mut(progress), receiver, context);
            }
            PeerMessage::ViewChange {
                view_change,
                lock,
                certified,
            } if self == Self::EmptyViewChange => {
                *view_change = context.identity.sign(ViewChange {
                    lock_rank: Default::default(),
                    certified_heights: vec![0; view_change.certified_heights.len()],
                    ..view_change.content().clone()
                });
                (*lock, *certified) = Default::default();
            }
            _ => {}
        }
    }

    fn alter_progress(
        self,
        progress: &mut Progress,
        receiver: Option<&Progress>,
        context: &Context,
    ) {
        let raise = |height: &mut Height| *height = height.saturating_add(HEIGHT_EXCESS);
        match self {
            Self::Role => progress.role = Role::CatchingUp,
            Self::HighBlockHeight => raise(&mut progress.block_height),
            Self::HighCertifiedHeights => progress.certified_heights.iter_mut().for_each(raise),
            Self::HighInstanceHeights => {
                for instance in &mut progress.instances {
                    raise(instance.proposed_height.get_or_insert(0));
                    raise(&mut instance.accepted_height);
                    raise(&mut instance.prepared_height);
                    raise(&mut instance.committed_height);
                }
            }
            Self::ZeroHeights => {
                progress.block_height = 0;
                progress.certified_heights.fill(0);
                progress.instances.fill(Default::default());
            }
            Self::MirroredState => {
                if let Some(receiver) = receiver {
                    *progress = Progress {
                        uptime_ms: progress.uptime_ms,
                        role: progress.role,
                        process_id: progress.process_id,
                        ..receiver.clone()
                    };
                }
            }
            Self::Clocks => {
                progress.clock = progress.clock.saturating_add(CLOCK_EXCESS);
                progress.uptime_ms = u64::MAX;
            }
            Self::Digests => {
                for instance in &mut progress.instances {
                    instance.proposed_digest = Digest::default();
                    instance.new_view_digest = Some(Digest::default());
                }
            }
            Self::Installation => {
                progress.rule_version = u8::MAX;
                progress.first_block_height = progress.block_height;
                progress.process_id = u64::from(progress.clock.0.is_multiple_of(2));
                progress.duplicated_nodes = context.identity.committee.nodes().collect();
            }
            Self::Heartbeats => {
                progress.heartbeat_lanes = context.identity.committee.nodes().collect();
            }
            Self::EmptyViewChange => {}
        }
    }
}
