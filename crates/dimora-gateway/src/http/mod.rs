//! The bank's HTTP API. The gateway holds the bank's key and no other state, and it verifies a
//! receipt before it reports an outcome.

mod access;
mod access_log;
mod accounts;
mod batcher;
mod calls;
mod connection_slots;
mod credits;
mod error;
mod events;
mod extract;
mod files;
mod lookup;
mod messages;
mod metrics;
mod read_only_pins;
mod readiness;
mod resolutions;
mod response;
mod routes;
mod server;
mod state;
mod statement_pages;
mod stream;
mod tls;
mod token;
mod transfer_body;
mod transfers;

pub use access::Tokens;
pub use access_log::AccessLog;
pub use routes::build_openapi;
pub use server::{bind_listener, serve};
pub use state::ServerOptions;
pub use tls::{TlsError, load_tls_acceptor};
pub use token::{Token, TokenError};
