//! Resolves `host:port` with the system's resolver, whose calls block and cannot be cancelled.
//!
//! A process runs at most one lookup per address, and later callers wait for its result. A resolver
//! that hangs therefore occupies one thread per address, however often the address is dialled. The
//! thread belongs to no runtime, because a runtime's shutdown waits for its blocking tasks.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;

type Lookup = Shared<oneshot::Receiver<Result<Vec<SocketAddr>, Arc<io::Error>>>>;

static RUNNING_LOOKUPS: Mutex<BTreeMap<String, Lookup>> = Mutex::new(BTreeMap::new());

fn lock_running_lookups() -> MutexGuard<'static, BTreeMap<String, Lookup>> {
    RUNNING_LOOKUPS
        .lock()
        .unwrap_or_else(PoisonError::into_inner)
}

/// Results are not cached, so a changed DNS record takes effect at the next call.
pub(crate) async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    match address.parse() {
        Ok(numeric_address) => Ok(vec![numeric_address]),
        Err(_) => share_lookup(address, |it| Ok(it.to_socket_addrs()?.collect())).await,
    }
}

/// Waits for the running lookup of `address`. Calls `look_up` on a new thread if there is none.
async fn share_lookup(
    address: &str,
    look_up: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<Vec<SocketAddr>> {
    let lookup = {
        let mut lookups = lock_running_lookups();
        if !lookups.contains_key(address) {
            let (sender, receiver) = oneshot::channel();
            let owned_address = address.to_owned();
            let builder = thread::Builder::new().name("resolver".to_owned());
            builder.spawn(move || {
                let result = look_up(&owned_address).map_err(Arc::new);
                lock_running_lookups().remove(&owned_address);
                // Every caller may have timed out.
                let _ = sender.send(result);
            })?;
            lookups.insert(address.to_owned(), receiver.shared());
        }
        lookups[address].clone()
    };
    let result = lookup.await.map_err(io::Error::other)?;
    result.map_err(|error| io::Error::new(error.kind(), error))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use tokio::runtime::Runtime;
    use tokio::time::timeout;

    use super::*;

    #[test]
    fn hung_lookup_is_shared_by_redials_and_does_not_block_the_runtimes_shutdown() {
        const ADDRESS: &str = "hung.invalid:1";
        let expected_address = SocketAddr::from(([127, 0, 0, 1], 1));
        let (answer_sender, answers) = mpsc::channel();
        let runtime = Runtime::new().unwrap();
        runtime.block_on(async {
            let hung = share_lookup(ADDRESS, move |_| Ok(vec![answers.recv().unwrap()]));
            assert!(timeout(Duration::from_millis(10), hung).await.is_err());
        });
        drop(runtime);

        Runtime::new().unwrap().block_on(async {
            let fail = |_: &str| Err(io::Error::other("a second lookup ran"));
            let mut redial = Box::pin(share_lookup(ADDRESS, fail));
            assert!(futures::poll!(&mut redial).is_pending());
            let other = share_lookup("other.invalid:1", |_| Ok(Vec::new())).await;
            assert_eq!(other.unwrap(), []);

            answer_sender.send(expected_address).unwrap();
            assert_eq!(redial.await.unwrap(), [expected_address]);
            let error = share_lookup(ADDRESS, fail).await.unwrap_err();
            assert_eq!(error.to_string(), "a second lookup ran");
        });
    }

    #[tokio::test]
    async fn name_is_resolved_and_an_address_without_a_port_is_invalid() {
        let addresses = resolve_address("localhost:7400").await.unwrap();
        assert!(addresses[0].ip().is_loopback() && addresses[0].port() == 7400);
        let error = resolve_address("localhost").await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidInput);
    }
}
