//! Divides the limit on open files.
//!
//! Invariant: accepted connections never hold the descriptors that storage and the links to peers
//! need, so no number of connections makes a write to the disk fail.

use dimora_transport::STRIPE_COUNT;
use rustix::process::{Resource, getrlimit, setrlimit};

use crate::error::NodeError;

const MAX_CLIENT_COUNT: usize = 49_152;
/// Every bank may reconnect at once after a restart.
const MAX_HANDSHAKE_COUNT: usize = 4096;
const MAX_HTTP_COUNT: usize = 64;

/// Storage and the runtimes keep a quarter of the descriptors within this range, but at least a
/// twentieth. Each of the two id indexes holds up to 280, and a large log 400.
const RESERVED_FILE_COUNTS: (usize, usize) = (768, 2048);

/// Each peer has a control and a bulk connection in each direction.
const PEER_SOCKET_COUNT: usize = 2;

/// With stripes, of which a second set can wait to replace those in use.
const STRIPED_PEER_SOCKET_COUNT: usize = PEER_SOCKET_COUNT * 2 * STRIPE_COUNT;

/// Links use stripes only if the reserve leaves at least this many files per node.
const MIN_STRIPED_FILE_COUNT: usize = 128;

/// Returns the soft limit on open files.
pub fn get_open_file_limit() -> usize {
    let limit = getrlimit(Resource::Nofile).current;
    limit.map_or(usize::MAX, |limit| limit as usize)
}

/// Raises the soft limit on open files, often 1,024, to the hard limit. Each bank needs a socket.
pub fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// The numbers of open connections that a node allows.
#[derive(Clone, Copy, Debug)]
pub struct SocketBudget {
    pub client_count: usize,
    pub handshake_count: usize,
    pub http_count: usize,
    /// All connections on the node's port. It exceeds the clients, handshakes and peers together,
    /// so a new connection is always accepted and can evict an old one.
    pub accepted_count: usize,
    pub permits_stripes: bool,
}

impl SocketBudget {
    pub fn read(node_count: usize) -> Self {
        Self::divide(get_open_file_limit(), node_count)
    }

    pub fn check_open_file_limit(node_count: usize) -> Result<(), NodeError> {
        let (limit, required) = (get_open_file_limit(), get_min_file_limit(node_count));
        if limit < required {
            return Err(NodeError::OpenFileLimit { limit, required });
        }
        Ok(())
    }

    fn divide(file_limit: usize, node_count: usize) -> Self {
        let file_limit = file_limit.clamp(get_min_file_limit(node_count), 1 << 20);
        let reserved_count = (file_limit / 4).clamp(RESERVED_FILE_COUNTS.0, RESERVED_FILE_COUNTS.1);
        let reserved_count = reserved_count.max(file_limit / 20);
        let permits_stripes = file_limit - reserved_count >= MIN_STRIPED_FILE_COUNT * node_count;
        let peer_count = count_peer_sockets(node_count, permits_stripes);
        let shared_count = file_limit - reserved_count - 2 * peer_count;
        let http_count = MAX_HTTP_COUNT.min(shared_count / 20);
        Self {
            client_count: MAX_CLIENT_COUNT.min(shared_count * 4 / 5),
            handshake_count: MAX_HANDSHAKE_COUNT.min(shared_count / 10),
            http_count,
            accepted_count: shared_count + peer_count - (http_count + 1),
            permits_stripes,
        }
    }
}

/// Returns the connections with peers in one direction.
fn count_peer_sockets(node_count: usize, permits_stripes: bool) -> usize {
    match permits_stripes {
        true => STRIPED_PEER_SOCKET_COUNT * (node_count - 1),
        false => PEER_SOCKET_COUNT * (node_count - 1),
    }
}

fn get_min_file_limit(node_count: usize) -> usize {
    RESERVED_FILE_COUNTS.0 + 48 + 8 * node_count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_leave_files_for_storage_and_room_for_one_more() {
        for node_count in [4, 13, 31] {
            for file_limit in get_min_file_limit(node_count)..70_000 {
                let budget = SocketBudget::divide(file_limit, node_count);
                let peer_count = count_peer_sockets(node_count, budget.permits_stripes);
                let socket_count = budget.accepted_count + budget.http_count + 1 + peer_count;
                let storage_count = (file_limit / 4).clamp(768, 1024);
                assert!(socket_count + storage_count <= file_limit, "{budget:?}");
                let served_count = budget.client_count + budget.handshake_count + peer_count;
                assert!(served_count < budget.accepted_count, "{budget:?}");
                assert!(budget.http_count > 0 && budget.handshake_count > 0);
            }
        }
        assert_eq!(
            SocketBudget::divide(65_536, 13).client_count,
            MAX_CLIENT_COUNT
        );
    }
}
