//! Vote vectors, which carry all of a node's acks and votes: the peers' on their way in, and this
//! node's on their way out.

mod inbox;
mod recipients;
mod signer;
#[cfg(test)]
mod tests;

pub use inbox::VoteVectorInbox;
pub use recipients::VoteVectorRecipients;
pub use signer::VoteVectorSigner;
