//! Learns of a bank's new entries without an ordered read, from one long poll at each node.
//!
//! A count is believed once f+1 nodes have reached it. So f hostile nodes can neither invent an
//! entry nor conceal one. The 2f+1 nearest nodes also send the new entries, which saves the round
//! trip for a page. An entry is believed once f+1 nodes have sent it alike.
//!
//! At most f nodes are hostile at a time, and a feed outlives them. So a stored answer counts only
//! while the node keys are unchanged, and an entry only while its node's last counts include it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use dimora_types::{
    AccountEntry, Answer, BankId, Currency, EntryCounts, MAX_ENTRY_WAIT, MAX_PAGE_ENTRY_COUNT,
    NodeId, NodeQuery, NodeSpec, PublicKey, convert_to_ms,
};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::client::Client;

/// The least time between two polls of one node, whose answers may come at once.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const FAILURE_DELAY: Duration = Duration::from_millis(500);
/// While over f nodes fail, the caller makes an ordered read this often, which names the cause.
const ORDERED_READ_INTERVAL: Duration = Duration::from_secs(3);

pub(crate) type Counts = BTreeMap<Currency, u64>;

type PollAnswer = Option<(EntryCounts, Vec<AccountEntry>)>;

struct NodeState {
    /// The node's key when the watch was created.
    key: PublicKey,
    counts: Counts,
    /// The unread entries that the node has sent, by currency and sequence number.
    entries: BTreeMap<(Currency, u64), AccountEntry>,
    has_failed: bool,
    is_polling: bool,
    next_poll_at: Instant,
}

pub(crate) struct EntryCountWatch {
    client: Client,
    nodes: Vec<NodeState>,
    /// They run while the caller fetches entries, which saves a round trip per page.
    polls: JoinSet<(NodeId, PollAnswer)>,
}

impl EntryCountWatch {
    pub fn new(client: Client) -> Self {
        let create_state = |node: &NodeSpec| NodeState {
            key: node.public_key,
            counts: Counts::new(),
            entries: BTreeMap::new(),
            has_failed: false,
            is_polling: false,
            next_poll_at: Instant::now(),
        };
        Self {
            nodes: client.cluster().nodes().iter().map(create_state).collect(),
            client,
            polls: JoinSet::new(),
        }
    }

    /// Returns false once a node's key is replaced. The watch and its results must then be discarded.
    pub fn has_current_keys(&self) -> bool {
        let cluster = self.client.cluster();
        let keys = cluster.nodes().iter().map(|node| node.public_key);
        keys.eq(self.nodes.iter().map(|state| state.key))
    }

    /// Returns the counts that exceed `known`, or `None` if too few nodes answer. It can be cancelled.
    pub async fn wait_for_counts(&mut self, bank: BankId, known: &Counts) -> Option<Counts> {
        let weak_quorum = self.client.cluster().committee().weak_quorum();
        let mut check_at = Instant::now() + ORDERED_READ_INTERVAL;
        for state in &mut self.nodes {
            (state.entries).retain(|(currency, sequence), _| Some(sequence) > known.get(currency));
        }
        loop {
            // The answers that arrived while the caller was busy may have greater counts.
            while let Some(Ok((node, answer))) = self.polls.try_join_next() {
                self.record_answer(node, answer);
            }
            self.start_polls(bank, known);
            let counts = self.find_new_counts(known, weak_quorum);
            if !counts.is_empty() {
                return Some(counts);
            }
            if Instant::now() >= check_at {
                if self.nodes.iter().filter(|node| node.has_failed).count() >= weak_quorum {
                    return None;
                }
                check_at = Instant::now() + ORDERED_READ_INTERVAL;
            }
            if let Ok(result) = timeout_at(check_at, self.polls.join_next()).await {
                let (node, answer) = result?.ok()?;
                self.record_answer(node, answer);
            }
        }
    }

    /// Returns the entries from the start of `sequences` up to the first that f+1 nodes have not sent alike.
    pub fn list_agreed_entries(
        &self,
        currency: Currency,
        sequences: RangeInclusive<u64>,
    ) -> VecDeque<AccountEntry> {
        let weak_quorum = self.client.cluster().committee().weak_quorum();
        let find_entry = |sequence| {
            let copies =
                (self.nodes.iter()).filter_map(|node| node.entries.get(&(currency, sequence)));
            let is_agreed = |entry: &&AccountEntry| {
                copies.clone().filter(|it| it == entry).count() >= weak_quorum
            };
            copies.clone().find(is_agreed).cloned()
        };
        sequences.map_while(find_entry).collect()
    }

    fn record_answer(&mut self, node: NodeId, answer: PollAnswer) {
        let state = &mut self.nodes[node.index()];
        (state.is_polling, state.has_failed) = (false, answer.is_none());
        match answer {
            Some((counts, entries)) => {
                state.counts = counts.0.into_iter().collect();
                let free_count = MAX_PAGE_ENTRY_COUNT - state.entries.len();
                for entry in entries.into_iter().take(free_count) {
                    state
                        .entries
                        .insert((entry.currency, entry.sequence), entry);
                }
                (state.entries)
                    .retain(|(currency, sequence), _| Some(sequence) <= state.counts.get(currency));
            }
            None => state.next_poll_at = Instant::now() + FAILURE_DELAY,
        }
    }

    fn find_new_counts(&self, known: &Counts, weak_quorum: usize) -> Counts {
        let mut claims: BTreeMap<Currency, Vec<u64>> = BTreeMap::new();
        for (currency, count) in self.nodes.iter().flat_map(|node| &node.counts) {
            if *count > known.get(currency).copied().unwrap_or_default() {
                claims.entry(*currency).or_default().push(*count);
            }
        }
        let select_count = |(currency, mut counts): (_, Vec<u64>)| {
            counts.sort_unstable();
            Some((currency, *counts.iter().nth_back(weak_quorum - 1)?))
        };
        claims.into_iter().filter_map(select_count).collect()
    }

    fn start_polls(&mut self, bank: BankId, known: &Counts) {
        let max_wait_ms = convert_to_ms(MAX_ENTRY_WAIT.min(self.client.timeout() / 2));
        let mut nearest_nodes =
            (self.client.session()).inspect(|dispatcher, now| dispatcher.rank_query_nodes(now));
        nearest_nodes.truncate(self.client.cluster().committee().quorum());
        let nodes = (0..).map(NodeId).zip(&mut self.nodes);
        for (node, state) in nodes.filter(|(_, state)| !state.is_polling) {
            let mut known_counts = state.counts.clone();
            for (currency, count) in known {
                let known_count = known_counts.entry(*currency).or_default();
                *known_count = (*known_count).max(*count);
            }
            let known_counts = EntryCounts(known_counts.into_iter().collect());
            let query = match nearest_nodes.contains(&node) {
                true => NodeQuery::NewEntries {
                    bank,
                    known_counts,
                    max_wait_ms,
                },
                false => NodeQuery::EntryCounts {
                    bank,
                    known_count: known_counts.get_total(),
                    max_wait_ms,
                },
            };
            let (client, start_at) = (self.client.clone(), state.next_poll_at);
            state.is_polling = true;
            state.next_poll_at = start_at.max(Instant::now()) + MIN_POLL_INTERVAL;
            self.polls.spawn(async move {
                sleep_until(start_at).await;
                match client.query_node(node, query).await {
                    Ok(Answer::EntryCounts(counts)) => (node, Some((counts, Vec::new()))),
                    Ok(Answer::NewEntries { counts, entries }) => (node, Some((counts, entries))),
                    _ => (node, None),
                }
            });
        }
    }
}
