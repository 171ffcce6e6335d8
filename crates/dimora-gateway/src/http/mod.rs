//! The bank's HTTP API. The gateway holds the bank's key and no other state, and it verifies a
//! receipt before it reports an outcome.

mod accounts;
mod batcher;
mod credits;
mod error;
mod extract;
mod files;
mod lookup;
mod resolutions;
mod response;
mod routes;
mod server;
mod state;
mod stream;
mod token;
mod transfer_body;
mod transfers;

pub use routes::build_openapi;
pub use server::{bind_listener, serve};
pub use token::{Token, TokenError};
