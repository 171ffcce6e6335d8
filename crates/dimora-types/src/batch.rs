//! A batch: the element of a lane.

use std::io;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::batch_banks::BatchBanks;
use crate::batch_verifier::BatchVerifier;
use crate::encoding::{DecodeError, decode};
use crate::hash::{Digest, HashMany, Hasher, Link, Tip};
use crate::ids::{Height, NodeId, Timestamp};
use crate::operation::Submitter;
use crate::request::SignedRequest;
use crate::request_list::RequestList;
use crate::signed::{Signable, Signed};

/// The limit on the encoded requests of one batch. The largest request fits.
pub const MAX_BATCH_BYTES: usize = 2 << 20;

/// SHA-256 is faster on one input for this many requests than on each of their fields.
const HASHED_ENTRY_COUNT: usize = 16;

/// A batch, signed by its lane's owner. The signature serves only to relay it before it is
/// certified. Afterwards its digest identifies it, and the signature need not be valid.
pub type SignedBatch = Signed<Batch>;

#[derive(Clone, Debug, BorshSerialize)]
pub struct Batch {
    lane: NodeId,
    parent: Tip,
    timestamp: Timestamp,
    requests: RequestList,
    /// The sums are kept so that the core needs no pass over the requests.
    #[borsh(skip)]
    payload_bytes: usize,
    #[borsh(skip)]
    transfer_count: usize,
    #[borsh(skip)]
    operation_count: usize,
    #[borsh(skip)]
    has_node_requests: bool,
    #[borsh(skip)]
    link: OnceLock<Link>,
    #[borsh(skip)]
    banks: OnceLock<BatchBanks>,
}

impl Batch {
    pub fn new(
        lane: NodeId,
        parent: Tip,
        timestamp: Timestamp,
        requests: Vec<Arc<SignedRequest>>,
    ) -> Self {
        let requests = RequestList::new(requests.iter().map(Arc::as_ref));
        Self::from_list(lane, parent, timestamp, requests)
    }

    pub fn from_list(
        lane: NodeId,
        parent: Tip,
        timestamp: Timestamp,
        requests: RequestList,
    ) -> Self {
        let (mut payload_bytes, mut transfer_count, mut operation_count) = (0, 0, 0);
        let mut has_node_requests = false;
        for request in requests.as_slice() {
            payload_bytes += request.encoded_len();
            transfer_count += request.transfer_count();
            operation_count += request.operation_count();
            has_node_requests |= matches!(request.submitter(), Submitter::Node(_));
        }
        Self {
            lane,
            parent,
            timestamp,
            payload_bytes,
            transfer_count,
            operation_count,
            has_node_requests,
            requests,
            link: OnceLock::new(),
            banks: OnceLock::new(),
        }
    }

    fn read_with<R: io::Read>(
        reader: &mut R,
        read_list: impl FnOnce(&mut R) -> io::Result<RequestList>,
    ) -> io::Result<Self> {
        let (lane, parent, timestamp) = BorshDeserialize::deserialize_reader(reader)?;
        let batch = Self::from_list(lane, parent, timestamp, read_list(reader)?);
        // The requests are still in this thread's cache.
        batch.banks();
        Ok(batch)
    }

    pub fn lane(&self) -> NodeId {
        self.lane
    }

    pub fn parent(&self) -> Tip {
        self.parent
    }

    pub fn height(&self) -> Height {
        self.parent.height.saturating_add(1)
    }

    /// The owner's clock. Only a block of rule version 1 takes its time from it.
    pub fn timestamp(&self) -> Timestamp {
        self.timestamp
    }

    pub fn requests(&self) -> &[SignedRequest] {
        self.requests.as_slice()
    }

    /// The encoded size of the requests, each with its own copy of its sender.
    pub fn payload_bytes(&self) -> usize {
        self.payload_bytes
    }

    pub fn transfer_count(&self) -> usize {
        self.transfer_count
    }

    /// The sum of [`SignedRequest::operation_count`].
    pub fn operation_count(&self) -> usize {
        self.operation_count
    }

    /// Returns true if a node is the submitter of a request, as of its evidence.
    pub fn has_node_requests(&self) -> bool {
        self.has_node_requests
    }

    /// Decoding a batch computes this, so that the core's thread need not.
    pub fn banks(&self) -> &BatchBanks {
        self.banks.get_or_init(|| {
            let requests = self.requests().iter();
            let submitters = requests.clone().filter_map(|it| it.submitter().as_bank());
            BatchBanks::new(submitters, requests.flat_map(SignedRequest::list_payees))
        })
    }

    pub fn link(&self) -> Link {
        *self.link.get_or_init(|| {
            let mut hasher = Hasher::new(Self::DOMAIN);
            hasher.add(&self.lane).add(&self.timestamp);
            // A request's digest does not cover its signature, but the validity of a batch must
            // be a function of the batch's digest.
            let mut entries = [[0; 128]; HASHED_ENTRY_COUNT];
            for requests in self.requests().chunks(HASHED_ENTRY_COUNT) {
                for (entry, request) in entries.iter_mut().zip(requests) {
                    entry[..32].copy_from_slice(&request.digest().0);
                    entry[32..64].copy_from_slice(&request.public_key().0);
                    entry[64..].copy_from_slice(&request.signature().0);
                }
                hasher.add_bytes(entries[..requests.len()].as_flattened());
            }
            Link {
                parent: self.parent,
                content: hasher.finish(),
            }
        })
    }

    /// Adds the signature of every request to `verifier`.
    pub fn add_signatures(&self, era_id: &Digest, verifier: &mut BatchVerifier) {
        for request in self.requests() {
            let message = request.signing_digest(era_id);
            verifier.add(&request.public_key(), &message, &request.signature());
        }
    }

    /// Returns true if every request is signed by the key that it carries.
    pub fn verify_requests(&self, era_id: &Digest) -> bool {
        let mut verifier = BatchVerifier::default();
        self.add_signatures(era_id, &mut verifier);
        verifier.verify()
    }
}

impl Signable for Batch {
    const DOMAIN: &'static str = "dimora/batch/1";

    fn compute_digest(&self) -> Digest {
        self.link().compute_digest()
    }
}

impl SignedBatch {
    /// Equals [`decode`], and is faster if `hash_many` hashes several inputs at once.
    pub fn decode_with(mut bytes: &[u8], hash_many: HashMany) -> Result<Self, DecodeError> {
        let signer = NodeId::deserialize_reader(&mut bytes)?;
        let batch = Batch::read_with(&mut bytes, |it| RequestList::decode_with(it, hash_many))?;
        Ok(Self::from_parts(signer, batch, decode(bytes)?))
    }

    pub fn tip(&self) -> Tip {
        Tip {
            height: self.height(),
            digest: self.digest(),
        }
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::read_with(reader, RequestList::deserialize_reader)
    }
}
