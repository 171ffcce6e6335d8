//! Responses of any length.
//!
//! Invariant: a caller can tell a complete body from one that was cut. HTTP/1.1 ends a complete
//! body with a last chunk. HTTP/1.0, which nginx uses towards its upstream by default, has no
//! chunks, so there the body is collected in a temporary file and sent with its length.

use std::error::Error;
use std::pin::pin;

use axum::body::Body;
use axum::http::{Version, header};
use axum::response::{IntoResponse, Response};
use futures::{Stream, StreamExt, TryStreamExt};
use tokio::fs::File;
use tokio::io::{AsyncSeekExt, AsyncWriteExt};
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::io::ReaderStream;

use super::error::ApiError;

const READ_BUFFER_BYTES: usize = 64 * 1024;

/// `permit` is held until the body has been sent, because a shutdown waits for it.
pub async fn build_streamed_response<E>(
    version: Version,
    content_type: &'static str,
    chunks: impl Stream<Item = Result<String, E>> + Send + 'static,
    permit: OwnedSemaphorePermit,
) -> Result<Response, ApiError>
where
    E: Error + Send + Sync + 'static,
    ApiError: From<E> + From<std::io::Error>,
{
    let headers = [(header::CONTENT_TYPE, content_type)];
    if version >= Version::HTTP_11 {
        return Ok((headers, Body::from_stream(hold_permit(chunks, permit))).into_response());
    }
    let mut file = File::from_std(tempfile::tempfile()?);
    let mut chunks = pin!(chunks);
    let mut byte_count = 0;
    while let Some(chunk) = chunks.try_next().await? {
        file.write_all(chunk.as_bytes()).await?;
        byte_count += chunk.len();
    }
    file.flush().await?;
    file.rewind().await?;
    let chunks = ReaderStream::with_capacity(file, READ_BUFFER_BYTES);
    let body = Body::from_stream(hold_permit(chunks, permit));
    Ok((headers, [(header::CONTENT_LENGTH, byte_count)], body).into_response())
}

fn hold_permit<S: Stream>(stream: S, permit: OwnedSemaphorePermit) -> impl Stream<Item = S::Item> {
    stream.inspect(move |_| {
        let _permit = &permit;
    })
}
