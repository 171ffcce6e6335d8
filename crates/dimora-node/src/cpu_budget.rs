//! The time of the core thread that one peer's link may use.

use std::time::{Duration, Instant};

use dimora_types::TokenBucket;
use parking_lot::Mutex;

use crate::cpu_time::measure_cpu_time;
use crate::monitor::limit::Limit;

pub struct CpuBudget {
    budget_us: Mutex<TokenBucket>,
    pub limit: Limit,
}

impl CpuBudget {
    /// The capacity of `limit` is the burst in microseconds.
    pub fn new(us_per_s: f64, limit: Limit) -> Self {
        let budget_us = TokenBucket::new(us_per_s, limit.capacity() as f64, Instant::now()).into();
        Self { budget_us, limit }
    }

    pub fn get_used_us(&self) -> f64 {
        self.budget_us.lock().used_tokens()
    }

    pub fn measure<T>(&self, work: impl FnOnce() -> T) -> T {
        let (result, cpu_time) = measure_cpu_time(work);
        self.charge(cpu_time);
        result
    }

    /// Returns the time for which the link must not be read.
    pub fn charge(&self, cpu_time: Duration) -> Duration {
        let mut budget = self.budget_us.lock();
        let debt = budget.charge(cpu_time.as_secs_f64() * 1e6, Instant::now());
        self.limit.set_usage(budget.used_tokens() as usize);
        debt
    }
}
