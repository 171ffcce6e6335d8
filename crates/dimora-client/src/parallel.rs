//! Spreads work on many items over blocking threads.

use std::sync::Arc;

use crate::error::ClientError;

/// The items that one thread takes at a time.
const TASK_ITEM_COUNT: usize = 64;

/// Runs `function` on blocking threads if there are so many `inputs` that it would delay the client's tasks.
pub async fn map_in_parallel<Input: Send + 'static, Output: Send + 'static>(
    inputs: Vec<Input>,
    function: impl Fn(Input) -> Output + Send + Sync + 'static,
) -> Result<Vec<Output>, ClientError> {
    if inputs.len() <= TASK_ITEM_COUNT {
        return Ok(inputs.into_iter().map(function).collect());
    }
    let function = Arc::new(function);
    let mut inputs = inputs.into_iter();
    let mut tasks = Vec::new();
    while inputs.len() > 0 {
        let chunk: Vec<_> = inputs.by_ref().take(TASK_ITEM_COUNT).collect();
        let function = function.clone();
        tasks.push(tokio::task::spawn_blocking(move || -> Vec<_> {
            chunk.into_iter().map(&*function).collect()
        }));
    }
    let chunks = futures::future::try_join_all(tasks).await;
    let chunks = chunks.map_err(|_| ClientError::Closed)?;
    Ok(chunks.into_iter().flatten().collect())
}
