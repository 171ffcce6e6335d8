//! The queue of a resource with a limited rate: a link, a congestion window or a processor.
//!
//! Flows are served round robin, one quantum per turn. Within a flow, jobs leave by priority and
//! then in order of insertion.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

pub const PRIORITY_COUNT: usize = 3;

pub struct Job<T> {
    /// 0 is the highest.
    pub priority: usize,
    /// In the unit of the resource's rate.
    pub cost: u64,
    pub value: T,
}

struct Flow<T> {
    jobs: [VecDeque<Job<T>>; PRIORITY_COUNT],
    total_cost: u64,
    quantum: u64,
}

pub struct FairQueue<K, T> {
    flows: BTreeMap<K, Flow<T>>,
    /// The keys of `flows`, in the order of their next turns.
    turns: VecDeque<K>,
    busy_until: Duration,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        Self {
            flows: BTreeMap::new(),
            turns: VecDeque::new(),
            busy_until: Duration::ZERO,
        }
    }
}

impl<K: Copy + Ord, T> FairQueue<K, T> {
    pub fn is_idle(&self, now: Duration) -> bool {
        self.flows.is_empty() && self.busy_until <= now
    }

    /// Returns the time of the next turn, or `None` if no job waits.
    pub fn get_deadline(&self) -> Option<Duration> {
        (!self.flows.is_empty()).then_some(self.busy_until)
    }

    /// Above `max_cost`, the flow drops its oldest jobs of the lowest priority.
    pub fn push_job(&mut self, key: K, job: Job<T>, quantum: u64, max_cost: u64) {
        let flow = self.flows.entry(key).or_insert_with(|| {
            self.turns.push_back(key);
            Flow {
                jobs: Default::default(),
                total_cost: 0,
                quantum,
            }
        });
        flow.total_cost += job.cost;
        flow.jobs[job.priority].push_back(job);
        while flow.total_cost > max_cost
            && let Some(job) = flow.jobs.iter_mut().rev().find_map(VecDeque::pop_front)
        {
            flow.total_cost -= job.cost;
        }
    }

    pub fn remove_flows(&mut self, is_removed: impl Fn(&K) -> bool) {
        self.flows.retain(|key, _| !is_removed(key));
        self.turns.retain(|key| !is_removed(key));
    }

    /// Serves one turn if it is due. Returns the jobs that it finishes, each with its finish time.
    pub fn serve_turn(&mut self, cost_per_s: f64, now: Duration) -> Vec<(Duration, T)> {
        let mut finished = Vec::new();
        if now < self.busy_until {
            return finished;
        }
        let Some(key) = self.turns.pop_front() else {
            return finished;
        };
        let flow = self.flows.get_mut(&key).expect("each turn has a flow");
        let mut allowance = flow.quantum;
        self.busy_until = now;
        for jobs in &mut flow.jobs {
            while let Some(job) = jobs.front_mut().filter(|_| allowance > 0) {
                let served_cost = job.cost.min(allowance);
                allowance -= served_cost;
                job.cost -= served_cost;
                flow.total_cost -= served_cost;
                self.busy_until += Duration::from_secs_f64(served_cost as f64 / cost_per_s);
                let job = jobs.pop_front_if(|job| job.cost == 0);
                finished.extend(job.map(|job| (self.busy_until, job.value)));
            }
        }
        if flow.jobs.iter().all(VecDeque::is_empty) {
            self.flows.remove(&key);
        } else {
            self.turns.push_back(key);
        }
        finished
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each job is a flow, a priority and a cost. Returns the finish time in seconds and the index of each.
    fn serve_jobs(jobs: &[(u8, usize, u64)], max_cost: u64) -> Vec<(u64, usize)> {
        let mut queue = FairQueue::default();
        for (value, &(key, priority, cost)) in jobs.iter().enumerate() {
            queue.push_job(
                key,
                Job {
                    priority,
                    cost,
                    value,
                },
                2,
                max_cost,
            );
        }
        let mut finished = Vec::new();
        while let Some(now) = queue.get_deadline() {
            finished.extend(queue.serve_turn(1.0, now));
        }
        finished
            .into_iter()
            .map(|(time, index)| (time.as_secs(), index))
            .collect()
    }

    #[test]
    fn large_job_delays_another_flow_by_one_quantum() {
        assert_eq!(serve_jobs(&[(0, 0, 10), (1, 0, 1)], 100), [(3, 1), (11, 0)]);
    }

    #[test]
    fn flow_serves_its_highest_priority_first() {
        assert_eq!(serve_jobs(&[(0, 2, 3), (0, 0, 3)], 100), [(3, 1), (6, 0)]);
    }

    #[test]
    fn full_flow_drops_its_oldest_job_of_the_lowest_priority() {
        let jobs = [(0, 0, 2), (0, 1, 2), (0, 1, 2)];
        assert_eq!(serve_jobs(&jobs, 4), [(2, 0), (4, 2)]);
    }
}
