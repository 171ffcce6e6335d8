//! Statements, which carry all of a node's acks and votes: the peers' on their way in, and this node's
//! on their way out.

mod inbox;
mod recipients;
mod signer;
#[cfg(test)]
mod tests;

pub use inbox::StatementInbox;
pub use recipients::StatementRecipients;
pub use signer::StatementSigner;
