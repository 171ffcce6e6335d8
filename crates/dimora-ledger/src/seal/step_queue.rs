//! A value with a queue of changes, which any thread may run later.
//!
//! Invariant: the steps run once each, in the order of their submission. A thread that needs the value
//! or a step's result runs the steps before it, so no thread waits for one that is not running a step.

use std::collections::VecDeque;
use std::fmt;
use std::sync::{Arc, mpsc};

use parking_lot::{Mutex, MutexGuard};

type Step<S> = Box<dyn FnOnce(&mut S) + Send>;

#[derive(Default)]
pub(crate) struct StepQueue<S>(Arc<Shared<S>>);

#[derive(Default)]
struct Shared<S> {
    /// It is locked while a step is taken and run.
    value: Mutex<S>,
    steps: Mutex<VecDeque<Step<S>>>,
}

/// The result of a step that may not have run yet.
pub struct Deferred<T>(Box<dyn FnOnce() -> T + Send>);

impl<T> Deferred<T> {
    /// Runs the step and those before it, unless another thread has.
    pub fn resolve(self) -> T {
        self.0()
    }
}

impl<S> Shared<S> {
    fn take_step(&self) -> Option<Step<S>> {
        self.steps.lock().pop_front()
    }
}

impl<S: Send + 'static> StepQueue<S> {
    pub fn new(value: S) -> Self {
        Self(Arc::new(Shared {
            value: Mutex::new(value),
            steps: Mutex::default(),
        }))
    }

    pub fn submit_step<T: Send + 'static>(
        &self,
        step: impl FnOnce(&mut S) -> T + Send + 'static,
    ) -> Deferred<T> {
        let (sender, receiver) = mpsc::sync_channel(1);
        // A send fails only if nobody needs the result.
        let step = move |value: &mut S| drop(sender.send(step(value)));
        self.0.steps.lock().push_back(Box::new(step));
        let shared = self.0.clone();
        Deferred(Box::new(move || {
            loop {
                let mut value = shared.value.lock();
                if let Ok(result) = receiver.try_recv() {
                    return result;
                }
                shared.take_step().expect("the step has no result yet")(&mut value);
                MutexGuard::unlock_fair(value);
            }
        }))
    }

    /// Returns the value after all steps.
    pub fn lock_value(&self) -> MutexGuard<'_, S> {
        let mut value = self.0.value.lock();
        while let Some(step) = self.0.take_step() {
            step(&mut value);
        }
        value
    }
}

impl<S: Clone + Send + 'static> Clone for StepQueue<S> {
    fn clone(&self) -> Self {
        Self::new(self.lock_value().clone())
    }
}

impl<S> fmt::Debug for StepQueue<S> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("StepQueue").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_run_once_and_in_order_whichever_thread_needs_them() {
        let queue = StepQueue::<Vec<usize>>::default();
        std::thread::scope(|scope| {
            for number in 0..200 {
                let length = queue.submit_step(move |numbers| {
                    numbers.push(number);
                    numbers.len()
                });
                match number % 5 {
                    0 => assert_eq!(queue.lock_value().len(), number + 1),
                    1 => drop(length),
                    _ => drop(scope.spawn(move || assert_eq!(length.resolve(), number + 1))),
                }
            }
        });
        assert!(queue.lock_value().iter().copied().eq(0..200));
    }
}
