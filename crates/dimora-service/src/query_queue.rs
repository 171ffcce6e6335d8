//! The queries that read the disk. They share a few threads, so they cannot slow payments.
//!
//! Each member has at most one read running, and members take turns by work. So a member waits for a few
//! reads of each other member, however many queries those have sent. At the limit on open queries the
//! member with the most loses its oldest, so no set of members can keep a smaller one out (T4).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use dimora_types::Submitter;

use crate::api::{ConnectionId, QueryEvent, QueryId, QueryKind, ServiceEffect};
use crate::fair_queue::FairQueue;
use crate::gauge::Gauge;

const READER_THREAD_COUNT: usize = 2;
/// For all registered keys, and again for all others.
const MAX_QUERY_COUNT: usize = 512;
const MAX_CONNECTION_QUERY_COUNT: usize = 16;
/// Each feed of a connection holds one.
const MAX_CONNECTION_POLL_COUNT: usize = 64;

/// `None` stands for all unregistered keys together, since they cost nothing to make.
type Holder = Option<Submitter>;

struct Query {
    holder: Holder,
    connection: ConnectionId,
    kind: QueryKind,
}

#[derive(Default)]
struct Holding {
    /// Its open queries of [`QueryKind::Read`].
    queries: BTreeSet<QueryId>,
    /// The reads that wait, each with its work.
    reads: VecDeque<(QueryId, u64)>,
    /// Set while it is in the fair queue, or has a read running.
    has_turn: bool,
}

pub struct QueryQueue {
    queries: BTreeMap<QueryId, Query>,
    connection_counts: BTreeMap<(ConnectionId, QueryKind), usize>,
    holdings: BTreeMap<Holder, Holding>,
    turns: FairQueue<Holder, Holder>,
    /// A running read cannot be cancelled, so it stays here after an eviction.
    running: BTreeMap<QueryId, Holder>,
    pub member_queries: Gauge,
    pub anonymous_queries: Gauge,
}

impl Default for QueryQueue {
    fn default() -> Self {
        Self {
            queries: BTreeMap::new(),
            connection_counts: BTreeMap::new(),
            holdings: BTreeMap::new(),
            turns: FairQueue::default(),
            running: BTreeMap::new(),
            member_queries: Gauge::new("disk_queries", MAX_QUERY_COUNT),
            anonymous_queries: Gauge::new("anonymous_disk_queries", MAX_QUERY_COUNT),
        }
    }
}

impl QueryQueue {
    /// Returns the query that must be refused to keep a limit. It can be the new one.
    pub fn open_query(
        &mut self,
        id: QueryId,
        holder: Holder,
        connection: ConnectionId,
        kind: QueryKind,
    ) -> Option<QueryId> {
        let max_count = match kind {
            QueryKind::Read => MAX_CONNECTION_QUERY_COUNT,
            QueryKind::Poll => MAX_CONNECTION_POLL_COUNT,
        };
        let count = self
            .connection_counts
            .entry((connection, kind))
            .or_default();
        if *count >= max_count {
            return Some(id);
        }
        *count += 1;
        self.queries.insert(
            id,
            Query {
                holder,
                connection,
                kind,
            },
        );
        if kind == QueryKind::Poll {
            return None;
        }
        self.holdings.entry(holder).or_default().queries.insert(id);
        let gauge = self.get_gauge(holder);
        gauge.usage += 1;
        if gauge.usage <= gauge.capacity {
            return None;
        }
        gauge.hit_count += 1;
        let candidates =
            (self.holdings.iter()).filter(|(other, _)| other.is_some() == holder.is_some());
        let ranks = candidates
            .filter_map(|(_, it)| Some((it.queries.len(), Reverse(*it.queries.first()?))));
        let (_, Reverse(evicted)) = ranks.max()?;
        self.remove_query(evicted);
        Some(evicted)
    }

    pub fn handle_event(&mut self, id: QueryId, event: QueryEvent) {
        match event {
            QueryEvent::ReadRequested { work } => {
                if let Some(&Query { holder, .. }) = self.queries.get(&id) {
                    self.holdings
                        .entry(holder)
                        .or_default()
                        .reads
                        .push_back((id, work));
                    self.request_turn(holder);
                }
            }
            QueryEvent::ReadFinished => self.finish_read(id),
            QueryEvent::Closed => {
                self.remove_query(id);
                self.finish_read(id);
            }
        }
    }

    /// Starts reads while a thread is free.
    pub fn start_reads(&mut self, effects: &mut VecDeque<ServiceEffect>) {
        while self.running.len() < READER_THREAD_COUNT
            && self.turns.serve_next(|holder| {
                let holding = self.holdings.entry(holder).or_default();
                let Some((id, work)) = holding.reads.pop_front() else {
                    holding.has_turn = false;
                    return 0;
                };
                self.running.insert(id, holder);
                effects.push_back(ServiceEffect::StartRead(id));
                work
            })
        {}
    }

    fn request_turn(&mut self, holder: Holder) {
        let holding = self.holdings.entry(holder).or_default();
        if !holding.has_turn && !holding.reads.is_empty() {
            holding.has_turn = true;
            self.turns.push_request(holder, holder, false);
        }
    }

    fn finish_read(&mut self, id: QueryId) {
        if let Some(holder) = self.running.remove(&id) {
            self.holdings.entry(holder).or_default().has_turn = false;
            self.request_turn(holder);
        }
    }

    fn remove_query(&mut self, id: QueryId) {
        let Some(query) = self.queries.remove(&id) else {
            return;
        };
        let key = (query.connection, query.kind);
        let count = self.connection_counts.entry(key).or_default();
        *count -= 1;
        if *count == 0 {
            self.connection_counts.remove(&key);
        }
        let holding = self.holdings.entry(query.holder).or_default();
        holding.reads.retain(|(other, _)| *other != id);
        if holding.queries.remove(&id) {
            self.get_gauge(query.holder).usage -= 1;
        }
    }

    fn get_gauge(&mut self, holder: Holder) -> &mut Gauge {
        match holder {
            Some(_) => &mut self.member_queries,
            None => &mut self.anonymous_queries,
        }
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::BankId;

    use super::*;

    /// Each query gets a connection of its own.
    fn open_query(queue: &mut QueryQueue, id: u64, bank: u32) -> Option<QueryId> {
        let holder = Some(Submitter::Bank(BankId(bank)));
        queue.open_query(QueryId(id), holder, ConnectionId(id), QueryKind::Read)
    }

    fn start_reads(queue: &mut QueryQueue) -> Vec<u64> {
        let mut effects = VecDeque::new();
        queue.start_reads(&mut effects);
        let ids = effects.into_iter().filter_map(|effect| match effect {
            ServiceEffect::StartRead(id) => Some(id.0),
            _ => None,
        });
        ids.collect()
    }

    #[test]
    fn member_has_one_read_running_and_small_reads_overtake_large_ones() {
        let mut queue = QueryQueue::default();
        let reads = [(1, 128), (1, 128), (2, 1), (2, 1), (3, 1), (3, 1)];
        for (id, (bank, work)) in (0..).zip(reads) {
            assert_eq!(open_query(&mut queue, id, bank), None);
            queue.handle_event(QueryId(id), QueryEvent::ReadRequested { work });
        }
        assert_eq!(start_reads(&mut queue), [0, 2]);
        for (finished, expected) in [(0, vec![4]), (2, vec![3]), (3, vec![1]), (1, vec![])] {
            queue.handle_event(QueryId(finished), QueryEvent::ReadFinished);
            assert_eq!(start_reads(&mut queue), expected);
        }
    }

    #[test]
    fn member_with_the_most_queries_loses_its_oldest_and_its_read_keeps_the_turn() {
        let mut queue = QueryQueue::default();
        assert_eq!(open_query(&mut queue, 0, 1), None);
        for id in 1..MAX_QUERY_COUNT as u64 {
            assert_eq!(open_query(&mut queue, id, 2), None);
            queue.handle_event(QueryId(id), QueryEvent::ReadRequested { work: 1 });
        }
        assert_eq!(start_reads(&mut queue), [1]);
        assert_eq!(open_query(&mut queue, 1000, 3), Some(QueryId(1)));
        assert_eq!(open_query(&mut queue, 1001, 3), Some(QueryId(2)));
        assert_eq!(queue.member_queries.usage, MAX_QUERY_COUNT);
        assert_eq!(start_reads(&mut queue), [0; 0]);
        queue.handle_event(QueryId(1), QueryEvent::Closed);
        assert_eq!(start_reads(&mut queue), [3]);
    }

    #[test]
    fn full_connection_loses_its_new_query_and_may_still_poll() {
        let mut queue = QueryQueue::default();
        let mut open = |id, kind| queue.open_query(QueryId(id), None, ConnectionId(1), kind);
        let refused: Vec<_> = (0..17).filter_map(|id| open(id, QueryKind::Read)).collect();
        assert_eq!(refused, [QueryId(16)]);
        assert_eq!(open(17, QueryKind::Poll), None);
        (0..18).for_each(|id| queue.handle_event(QueryId(id), QueryEvent::Closed));
        assert_eq!(queue.anonymous_queries.usage, 0);
        assert!(queue.connection_counts.is_empty());
    }
}
