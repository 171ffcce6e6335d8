//! The vocabulary that nodes, banks and auditors share: identifiers, keys, signed messages, their
//! encoding, and offline verification. This crate performs no I/O.

pub mod batch;
pub mod block;
pub mod certificate;
pub mod committee;
pub mod complaint;
pub mod durability;
pub mod encoding;
pub mod evidence;
pub mod hash;
pub mod ids;
pub mod keys;
pub mod message;
pub mod proposal;
pub mod signed;
pub mod statement;
pub mod status;
pub mod view_change;

pub use batch::*;
pub use block::*;
pub use certificate::*;
pub use committee::*;
pub use complaint::*;
pub use durability::*;
pub use encoding::*;
pub use evidence::*;
pub use hash::*;
pub use ids::*;
pub use keys::*;
pub use message::*;
pub use proposal::*;
pub use signed::*;
pub use statement::*;
pub use status::*;
pub use view_change::*;
