//! Learns of a bank's new entries without an ordered read, from long polls at 2f+1 nodes.
//!
//! Invariant: a count is published once f+1 nodes have reached it, and an entry once f+1 nodes have
//! sent it alike, each under its current key. So f hostile nodes can neither invent an entry nor
//! conceal one. All feeds of a client share one task. See `journal/instant-payments.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, PoisonError};
use std::time::Duration;

use dimora_types::{
    AccountEntry, AccountTail, Answer, BankId, Currency, Digest, EntryKind, EntryPoll,
    MAX_POLL_WAIT, NodeId, NodeQuery, PublicKey,
};
use tokio::sync::broadcast;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::client::Client;
use crate::shared_tail::{TailTask, TailUpdate};

/// The least time between two polls of one node. A bank with two-phase transfers gets the short one
/// for `FAST_POLL_PERIOD` after the last, since they have a deadline.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const FAST_POLL_INTERVAL: Duration = Duration::from_millis(25);
const FAST_POLL_PERIOD: Duration = Duration::from_secs(60);
const FAILURE_DELAY: Duration = Duration::from_millis(500);
/// A feed that misses an update makes an ordered read.
const MAX_QUEUED_UPDATE_COUNT: usize = 32;

/// Receives the updates that are published after its creation.
pub(crate) struct TailSubscription {
    receiver: broadcast::Receiver<Arc<TailUpdate>>,
    _task: Arc<TailTask>,
}

impl TailSubscription {
    pub fn new(client: &Client, bank: BankId) -> Self {
        let shared = &client.session().entry_tail.0;
        let mut shared = shared.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(task) = shared.upgrade() {
            return Self {
                receiver: task.sender.subscribe(),
                _task: task,
            };
        }
        let (sender, receiver) = broadcast::channel(MAX_QUEUED_UPDATE_COUNT);
        let poller = Poller::new(client.clone(), bank, sender.clone());
        let handle = client.session().runtime.spawn(poller.run()).abort_handle();
        let task = Arc::new(TailTask { sender, handle });
        *shared = Arc::downgrade(&task);
        Self {
            receiver,
            _task: task,
        }
    }

    /// Waits for an update, and returns it with all later ones. It can be cancelled. `None` says that
    /// updates were missed, which may have been the only ones of their currency.
    pub async fn receive_updates(&mut self) -> Option<Vec<Arc<TailUpdate>>> {
        let mut updates = Vec::new();
        while updates.is_empty() || !self.receiver.is_empty() {
            // The channel stays open, since `_task` has the sender.
            let Ok(update) = self.receiver.recv().await else {
                self.receiver = self.receiver.resubscribe();
                return None;
            };
            updates.push(update);
        }
        Some(updates)
    }
}

struct NodeAnswer {
    /// The node's key when it was asked.
    key: Option<PublicKey>,
    /// The client's era when the node was asked.
    era_id: Digest,
    tails: Vec<AccountTail>,
}

struct NodeState {
    /// The last one, without the counts that have been published since.
    answer: Option<NodeAnswer>,
    is_polling: bool,
    /// The start of the last poll, or the end of the delay after its failure.
    polled_at: Option<Instant>,
}

struct Poller {
    client: Client,
    bank: BankId,
    sender: broadcast::Sender<Arc<TailUpdate>>,
    /// The era that `known_counts` count.
    era_id: Digest,
    known_counts: BTreeMap<Currency, u64>,
    nodes: Vec<NodeState>,
    polls: JoinSet<(NodeId, Option<NodeAnswer>)>,
    fast_until: Instant,
}

impl Poller {
    fn new(client: Client, bank: BankId, sender: broadcast::Sender<Arc<TailUpdate>>) -> Self {
        let create_state = |_| NodeState {
            answer: None,
            is_polling: false,
            polled_at: None,
        };
        Self {
            nodes: client.cluster().nodes().iter().map(create_state).collect(),
            era_id: client.get_era_id(),
            client,
            bank,
            sender,
            known_counts: BTreeMap::new(),
            polls: JoinSet::new(),
            fast_until: Instant::now(),
        }
    }

    async fn run(mut self) {
        loop {
            let wake_at = self.start_polls();
            tokio::select! {
                Some(Ok((node, answer))) = self.polls.join_next() => self.record_answer(node, answer),
                () = sleep_until(wake_at) => {}
            }
        }
    }

    /// Polls each of the 2f+1 best nodes that is due, and returns when the next one is.
    fn start_polls(&mut self) -> Instant {
        let (now, cluster) = (Instant::now(), self.client.cluster());
        let interval = match now < self.fast_until {
            true => FAST_POLL_INTERVAL,
            false => POLL_INTERVAL,
        };
        let session = self.client.session();
        let ranking = session.inspect(|dispatcher, now| dispatcher.rank_query_nodes(now));
        let mut wake_at = now + MAX_POLL_WAIT;
        for node in ranking.into_iter().take(cluster.committee().quorum()) {
            let state = &self.nodes[node.index()];
            // A node that is ahead would answer again at once, so its answer waits for the others.
            let is_ahead = (state.answer.iter().flat_map(|answer| &answer.tails))
                .any(|tail| tail.entry_count > self.get_known_count(tail.currency));
            let delay = if is_ahead { MAX_POLL_WAIT } else { interval };
            let due_at = state.polled_at.map_or(now, |time| time + delay);
            if state.is_polling {
                continue;
            } else if due_at > now {
                wake_at = wake_at.min(due_at);
            } else {
                self.start_poll(node, cluster.committee().get_key(node).copied());
            }
        }
        wake_at
    }

    fn start_poll(&mut self, node: NodeId, key: Option<PublicKey>) {
        let state = &mut self.nodes[node.index()];
        (state.is_polling, state.polled_at) = (true, Some(Instant::now()));
        let query = NodeQuery::NewEntries(EntryPoll {
            bank: self.bank,
            known_counts: self.known_counts.clone().into_iter().collect(),
            max_wait_ms: MAX_POLL_WAIT.min(self.client.timeout() / 2).as_millis() as u32,
        });
        let (client, era_id) = (self.client.clone(), self.era_id);
        self.polls.spawn(async move {
            match client.query_node(node, query).await {
                Ok(Answer::NewEntries(tails)) => (node, Some(NodeAnswer { key, era_id, tails })),
                _ => (node, None),
            }
        });
    }

    fn get_known_count(&self, currency: Currency) -> u64 {
        self.known_counts.get(&currency).copied().unwrap_or(0)
    }

    fn record_answer(&mut self, node: NodeId, answer: Option<NodeAnswer>) {
        let state = &mut self.nodes[node.index()];
        if answer.is_none() {
            state.polled_at = Some(Instant::now() + FAILURE_DELAY);
        }
        (state.is_polling, state.answer) = (false, answer);

        let cluster = self.client.cluster();
        let committee = cluster.committee();
        if *cluster.era_id() != self.era_id {
            self.era_id = *cluster.era_id();
            self.known_counts.clear();
        }
        for state in &mut self.nodes {
            state.answer.take_if(|answer| answer.era_id != self.era_id);
        }
        let answers: Vec<_> = (committee.nodes().zip(&self.nodes))
            .filter_map(|(node, state)| Some((node, state.answer.as_ref()?)))
            .filter(|(node, answer)| answer.key.as_ref() == committee.get_key(*node))
            .map(|(_, answer)| answer.tails.as_slice())
            .collect();
        let currencies: BTreeSet<_> = (answers.iter().copied().flatten())
            .map(|tail| tail.currency)
            .collect();
        let mut updates = Vec::new();
        for currency in currencies {
            // One node counts once, however often it lists the currency.
            let tails: Vec<_> = (answers.iter())
                .filter_map(|tails| tails.iter().find(|tail| tail.currency == currency))
                .collect();
            let known_count = self.get_known_count(currency);
            let Some(agreed) = agree_on_tail(&tails, known_count, committee.weak_quorum()) else {
                continue;
            };
            // A lower count follows a restore of all nodes to an earlier block.
            if agreed.entry_count > known_count || tails.len() >= committee.quorum() {
                self.known_counts.insert(currency, agreed.entry_count);
            }
            if agreed.entry_count > known_count {
                updates.push(agreed);
            }
        }
        for update in updates {
            self.publish_update(update);
        }
    }

    fn publish_update(&mut self, update: AccountTail) {
        let is_reservation = |entry: &AccountEntry| entry.kind == EntryKind::Reservation;
        // Entries that exceed the limit of one answer may fit in the answers to faster polls.
        if update.entries.is_empty() || update.entries.iter().any(is_reservation) {
            self.fast_until = Instant::now() + FAST_POLL_PERIOD;
        }
        // The new counts of other currencies stay. Otherwise f hostile nodes and one correct node could
        // publish a busy currency again and again, before f+1 correct nodes agree on a quiet one.
        for answer in self.nodes.iter_mut().flat_map(|state| &mut state.answer) {
            answer.tails.retain(|tail| {
                let known_count = self.known_counts.get(&tail.currency);
                tail.currency != update.currency && tail.entry_count > *known_count.unwrap_or(&0)
            });
        }
        let update = TailUpdate {
            era_id: self.era_id,
            tail: update,
        };
        // It fails only while the last subscription is being dropped.
        let _ = self.sender.send(update.into());
    }
}

/// Returns what `weak_quorum` of `tails` agree on. Each is from another node, for one currency.
fn agree_on_tail(
    tails: &[&AccountTail],
    known_count: u64,
    weak_quorum: usize,
) -> Option<AccountTail> {
    let mut counts: Vec<_> = tails.iter().map(|tail| tail.entry_count).collect();
    counts.sort_unstable();
    let entry_count = *counts.iter().nth_back(weak_quorum - 1)?;
    let find_agreed_entry = |sequence: u64| {
        let copies = tails.iter().filter_map(|tail| {
            let index = sequence.checked_sub(tail.entries.first()?.sequence)?;
            tail.entries.get(usize::try_from(index).ok()?)
        });
        let is_agreed = |entry: &&AccountEntry| {
            entry.sequence == sequence
                && copies.clone().filter(|copy| copy == entry).count() >= weak_quorum
        };
        copies.clone().find(is_agreed).cloned()
    };
    let sequences = known_count.max(1)..=entry_count;
    Some(AccountTail {
        currency: tails[0].currency,
        entry_count,
        entries: sequences.map_while(find_agreed_entry).collect(),
    })
}

#[cfg(test)]
mod tests {
    use dimora_ledger::testing::TestCluster;

    use super::*;
    use crate::{ClientConfig, ClusterContext};

    #[tokio::test]
    async fn hostile_node_conceals_no_quiet_currency_behind_a_busy_one() {
        let cluster = TestCluster::from_spec(TestCluster::build_spec(4, 1)).file;
        let client = Client::new_observer(
            ClusterContext::new(cluster.clone()),
            ClientConfig::default(),
        );
        let mut poller = Poller::new(client, BankId(1), broadcast::channel(1).0);
        let mut record_counts = |node, counts: &[(Currency, u64)]| {
            let build_tail = |&(currency, entry_count)| AccountTail {
                currency,
                entry_count,
                entries: Vec::new(),
            };
            let answer = NodeAnswer {
                key: cluster.committee().get_key(NodeId(node)).copied(),
                era_id: *cluster.era_id(),
                tails: counts.iter().map(build_tail).collect(),
            };
            poller.record_answer(NodeId(node), Some(answer));
        };
        // Node 0 omits USD, and completes the agreement on EUR with each correct node in turn.
        for (correct_node, euro_count) in [(1, 1), (2, 2)] {
            record_counts(0, &[(Currency::EUR, euro_count)]);
            record_counts(
                correct_node,
                &[(Currency::EUR, euro_count), (Currency::USD, 1)],
            );
        }
        assert_eq!(poller.get_known_count(Currency::USD), 1);
    }
}
