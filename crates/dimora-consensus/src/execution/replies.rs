//! Collects the replies for each executed block into a certificate.
//!
//! Signatures are checked only once this node has executed the block, and only as many as needed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use dimora_types::{
    BlockCertificate, BlockHeader, Committee, Height, NodeId, Reply, ReplySignature,
};

use crate::api::HaltReason;

/// Replies are kept for this many blocks on either side of the last executed one.
const WINDOW: Height = 1024;

#[derive(Debug, Default)]
struct Collection {
    own_header: Option<BlockHeader>,
    replies: BTreeMap<NodeId, Arc<Reply>>,
    /// A verified certificate that came with the block from a peer.
    supplied: Option<Arc<BlockCertificate>>,
}

impl Collection {
    fn form_certificate(
        &mut self,
        header: BlockHeader,
        committee: &Committee,
    ) -> Option<BlockCertificate> {
        let is_match = |reply: &&Arc<Reply>| *reply.content() == header;
        let matching = self
            .replies
            .values()
            .filter(is_match)
            .take(committee.weak_quorum());
        if matching.clone().count() < committee.weak_quorum() {
            return None;
        }
        Reply::verify_together(matching.map(Arc::as_ref), committee);
        let mut replies = Vec::new();
        self.replies.retain(|&node, reply| {
            if *reply.content() != header || replies.len() == committee.weak_quorum() {
                return true;
            }
            // Banks may not know the new key of a node whose old key is not yet revoked.
            let is_valid = !committee.has_retiring_key(node) && reply.verify(committee);
            replies.extend(is_valid.then(|| ReplySignature {
                node,
                signature: *reply.signature(),
            }));
            is_valid
        });
        (replies.len() == committee.weak_quorum()).then_some(BlockCertificate { header, replies })
    }
}

#[derive(Debug)]
pub struct ReplyCollector {
    executed_height: Height,
    certified_height: Height,
    collections: BTreeMap<Height, Collection>,
    /// The headers that this node has yet to sign, in ascending order.
    unsigned_headers: VecDeque<BlockHeader>,
}

impl ReplyCollector {
    pub fn new(executed_height: Height) -> Self {
        Self {
            executed_height,
            certified_height: executed_height,
            collections: BTreeMap::new(),
            unsigned_headers: VecDeque::new(),
        }
    }

    /// Returns the greatest distance from the last executed block to a height with replies.
    pub fn get_greatest_distance(&self) -> Height {
        let mut heights = self.collections.keys();
        let ends = heights.next().into_iter().chain(heights.next_back());
        ends.map(|height| height.abs_diff(self.executed_height))
            .fold(0, Height::max)
    }

    pub fn executed_height(&self) -> Height {
        self.executed_height
    }

    /// Returns the highest executed block that has a certificate.
    pub fn certified_height(&self) -> Height {
        self.certified_height
    }

    /// Returns the highest block for which `quorum` nodes have replied, or else the last executed one.
    pub fn find_quorum_height(&self, quorum: usize) -> Height {
        let mut unexecuted = self.collections.range(self.executed_height + 1..);
        let highest = unexecuted.rfind(|(_, collection)| collection.replies.len() >= quorum);
        highest.map_or(self.executed_height, |(height, _)| *height)
    }

    fn get_collection(&mut self, height: Height) -> Option<&mut Collection> {
        if height > self.executed_height && height <= self.executed_height + WINDOW {
            Some(self.collections.entry(height).or_default())
        } else {
            self.collections.get_mut(&height)
        }
    }

    pub fn record_reply(&mut self, reply: Arc<Reply>) {
        if let Some(collection) = self.get_collection(reply.height) {
            collection.replies.insert(reply.signer(), reply);
        }
    }

    pub fn get_supplied_header(&self, height: Height) -> Option<BlockHeader> {
        Some(self.collections.get(&height)?.supplied.as_ref()?.header)
    }

    pub fn record_certificate(&mut self, certificate: Arc<BlockCertificate>) {
        if let Some(collection) = self.get_collection(certificate.header.height) {
            collection.supplied = Some(certificate);
        }
    }

    /// Records the local result of the next block. Returns true unless it is certified already.
    pub fn record_execution(&mut self, header: BlockHeader) -> bool {
        self.executed_height = header.height;
        self.collections
            .extract_if(..header.height.saturating_sub(WINDOW), |_, _| true)
            .for_each(drop);
        let collection = self.collections.entry(header.height).or_default();
        collection.own_header = Some(header);
        collection.supplied.is_none()
    }

    pub fn queue_own_reply(&mut self, header: BlockHeader) {
        if self.unsigned_headers.len() as Height == WINDOW {
            self.unsigned_headers.pop_front();
        }
        self.unsigned_headers.push_back(header);
    }

    /// Returns the next queued header, unless it is above `agreed_height`.
    pub fn pop_own_reply(&mut self, agreed_height: Height) -> Option<BlockHeader> {
        (self.unsigned_headers).pop_front_if(|header| header.height <= agreed_height)
    }

    /// Returns the certificate of `height` once, when it is complete and the block is executed.
    pub fn poll_certificate(
        &mut self,
        height: Height,
        committee: &Committee,
    ) -> Result<Option<Arc<BlockCertificate>>, HaltReason> {
        let Some(collection) = self.collections.get_mut(&height) else {
            return Ok(None);
        };
        let Some(own_header) = collection.own_header else {
            return Ok(None);
        };
        let headers: Vec<_> = collection
            .replies
            .values()
            .map(|reply| *reply.content())
            .collect();
        let certificate = collection.supplied.clone().or_else(|| {
            headers
                .iter()
                .find_map(|header| collection.form_certificate(*header, committee))
                .map(Arc::new)
        });
        match certificate {
            Some(certificate) if certificate.header != own_header => Err(HaltReason::Diverged {
                own: Box::new(own_header),
                certified: Box::new(certificate.header),
            }),
            Some(certificate) => {
                self.collections.remove(&height);
                self.certified_height = self.certified_height.max(height);
                Ok(Some(certificate))
            }
            None => Ok(None),
        }
    }
}
