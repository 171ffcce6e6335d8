use dimora_types::{InstanceId, NodeId, PeerMessage};

use super::*;
use crate::api::Recipient;
use crate::testing::{create_environment, from_ms, take_effects};

struct Fixture {
    env: Environment,
    committer: GroupCommitter,
    outbox: Outbox,
}

impl Fixture {
    /// The first checkpoint has just ended, after `duration`.
    fn new(duration: Duration) -> Self {
        let mut env = create_environment(NodeId(0), 4);
        let mut committer = GroupCommitter::new(0);
        let mut outbox = Outbox::default();
        committer.persist_checkpoint(&env, &[], &mut outbox);
        env.now.uptime += duration;
        committer.handle_durable(&env, &mut outbox);
        take_effects(&mut outbox);
        Self {
            env,
            committer,
            outbox,
        }
    }

    fn get_deadline(&self, may_sign_vote_vectors: bool) -> Option<Duration> {
        let work = PendingWork {
            may_sign_vote_vectors,
            has_unchecked_vote_vectors: false,
            master_proposal_at: None,
            find_paced_work: || None,
            pacing_delay: Duration::ZERO,
        };
        self.committer.get_deadline(&self.env, work, &self.outbox)
    }
}

#[test]
fn master_vote_skips_the_commit_interval_and_a_backup_vote_does_not() {
    let mut fixture = Fixture::new(from_ms(2));
    assert_eq!(fixture.get_deadline(true), None);
    fixture.outbox.record_vote(InstanceId(1));
    assert_eq!(fixture.get_deadline(true), Some(from_ms(12)));
    fixture.outbox.record_vote(InstanceId::MASTER);
    assert_eq!(fixture.get_deadline(true), Some(from_ms(2)));
    assert_eq!(fixture.get_deadline(false), None);
}

/// I1
#[test]
fn held_message_leaves_only_with_a_write_of_the_journal() {
    let Fixture {
        env,
        mut committer,
        mut outbox,
    } = Fixture::new(from_ms(2));
    outbox.send_after_commit(Recipient::All, PeerMessage::Probe { nonce: 1 });
    committer.persist_blocks(&env, &mut outbox);
    committer.handle_durable(&env, &mut outbox);
    committer.persist_records(&env, &[JournalRecord::DataLost], &mut outbox);
    let counts = take_effects(&mut outbox)
        .into_iter()
        .map(|effect| match effect {
            Effect::Persist { writes, then_send } => {
                (writes.journal_records.len(), then_send.len())
            }
            other => panic!("unexpected {other:?}"),
        });
    assert_eq!(counts.collect::<Vec<_>>(), [(0, 0), (1, 1)]);
}

#[test]
fn disk_that_was_slow_gets_longer_before_it_counts_as_stalled() {
    for (last_ms, limit_ms) in [(0, 2000), (1000, 6000), (60_000, 10_000)] {
        let Fixture {
            mut env,
            mut committer,
            mut outbox,
        } = Fixture::new(from_ms(last_ms));
        committer.persist_records(&env, &[], &mut outbox);
        env.now.uptime += from_ms(limit_ms);
        assert!(!committer.is_disk_stalled(&env));
        env.now.uptime += from_ms(1);
        assert!(committer.is_disk_stalled(&env));
    }
}

#[test]
fn slow_disk_postpones_the_periodic_checkpoint_but_not_a_requested_one() {
    for (duration_ms, is_due) in [(2, true), (3300, false)] {
        let Fixture {
            mut env,
            mut committer,
            ..
        } = Fixture::new(from_ms(duration_ms));
        env.now.uptime += CHECKPOINT_INTERVAL;
        assert_eq!(committer.is_checkpoint_due(&env), is_due);
        committer.request_checkpoint();
        assert!(committer.is_checkpoint_due(&env));
    }
}
