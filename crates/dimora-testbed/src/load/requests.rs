//! Builds and signs the transfers of an arrival.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use dimora_client::Client;
use dimora_ledger::testing::IdPreload;
use dimora_types::{
    Amount, BankId, Currency, DetailsKey, Operation, Reference, SealedDetails, Signature,
    SignedRequest, Submitter, Timestamp, Transfer, TransferId, UnsignedRequest,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use uuid::{NoContext, Uuid};

use super::arrivals::Arrival;
use crate::deployment::BankOffset;
use crate::scenario::{Banks, IdOrder};

/// Amounts are log-uniform from 1 to this many minor units.
const MAX_AMOUNT: f64 = 1e6;

/// What each bank registers in a scenario with details. Nobody opens them, so it has no secret.
pub const DETAILS_KEY: DetailsKey = DetailsKey {
    number: 1,
    public_key: [9; 32],
};

#[derive(Clone)]
pub struct PreparedArrival {
    pub arrival: Arrival,
    /// `None` for a read, which is signed when it is sent.
    pub request: Option<Arc<SignedRequest>>,
}

/// Outside a signed request, a transfer names its payee by rank.
pub struct RequestBuilder {
    pub settings: Banks,
    pub offset: BankOffset,
    pub preload: Option<IdPreload>,
    /// All banks, by rank minus 1, since any may be the payee of a two-phase transfer.
    pub clients: Vec<Client>,
}

impl RequestBuilder {
    pub fn get_client(&self, bank: BankId) -> &Client {
        &self.clients[bank.0 as usize - 1]
    }

    pub fn prepare_arrival(
        &self,
        arrival: Arrival,
        created_at: Timestamp,
    ) -> Result<PreparedArrival> {
        let mut request = None;
        if arrival.transfer_count > 0 {
            let transfers = self.build_transfers(&arrival, arrival.seed, created_at)?;
            request = Some(self.sign_transfers(arrival.bank, transfers)?);
        }
        Ok(PreparedArrival { arrival, request })
    }

    /// Ids do not depend on `seed`, so that a scenario can run twice on one ledger.
    pub fn build_transfers(
        &self,
        arrival: &Arrival,
        seed: u64,
        created_at: Timestamp,
    ) -> Result<Vec<Transfer>> {
        let settings = &self.settings;
        let rng = &mut SmallRng::seed_from_u64(seed);
        let is_chain = rng.random_bool(settings.linked_ratio.0);
        let mut text = String::new();
        let build_transfer = |number: u32| {
            let id = match settings.ids {
                IdOrder::Random => TransferId::generate(),
                IdOrder::TimeOrdered => generate_time_ordered_id(created_at),
            };
            let payee = arrival.payees.draw_payee(arrival.bank, rng);
            let amount = Amount(MAX_AMOUNT.powf(rng.random()) as u64);
            text.clear();
            text.extend(
                (0..settings.reference_bytes)
                    .map(|_| char::from(rng.sample(rand::distr::Alphanumeric))),
            );
            let details = (settings.details_bytes > 0).then(|| SealedDetails {
                payee_key_number: DETAILS_KEY.number,
                payer_key_number: DETAILS_KEY.number,
                ..SealedDetails::from_random_bytes(settings.details_bytes, |bytes| rng.fill(bytes))
            });
            Ok(Transfer {
                details: details.map(Arc::new),
                reference: Reference::new(&text)?,
                is_two_phase: rng.random_bool(settings.two_phase_ratio.0),
                is_linked: is_chain && number < arrival.transfer_count,
                ..Transfer::new(id, payee, amount, Currency::EUR, created_at)
            })
        };
        (1..=arrival.transfer_count).map(build_transfer).collect()
    }

    /// Returns up to `count` preloaded transfers of `payer`, of any age, that are still retained at `time`.
    pub fn select_old_transfers(
        &self,
        payer: BankId,
        count: u32,
        time: Timestamp,
    ) -> Vec<Transfer> {
        let select_transfer = |_| {
            let preload = self.preload.as_ref()?;
            let index = preload.select_index(payer, rand::random())?;
            (preload.get_expiry(index) >= time).then(|| preload.build_transfer(index))
        };
        (0..count).filter_map(select_transfer).collect()
    }

    pub fn sign_transfers(
        &self,
        payer: BankId,
        mut transfers: Vec<Transfer>,
    ) -> Result<Arc<SignedRequest>> {
        for transfer in &mut transfers {
            transfer.payee = self.offset.convert_to_id(transfer.payee);
        }
        Ok(self
            .get_client(payer)
            .sign(&Operation::Transfers(transfers))?)
    }

    /// The inverse of [`Self::sign_transfers`].
    pub fn decode_transfers(&self, request: &SignedRequest) -> impl Iterator<Item = Transfer> {
        request.transfers().map(|transfer| Transfer {
            payee: self.offset.convert_to_rank(transfer.payee),
            ..transfer
        })
    }

    /// Returns a request of `payer` with the operation of `request` and an invalid signature.
    pub fn corrupt_signature(
        &self,
        payer: BankId,
        request: &SignedRequest,
    ) -> Result<Arc<SignedRequest>> {
        let Signature(mut signature) = request.signature();
        signature[32] ^= 1;
        let submitter = Submitter::Bank(self.offset.convert_to_id(payer));
        let operation = request.decode_operation();
        let unsigned = UnsignedRequest::new(submitter, request.public_key(), &operation)?;
        Ok(Arc::new(unsigned.with_signature(Signature(signature))))
    }
}

/// Returns a UUID of version 7 with the time `created_at`.
fn generate_time_ordered_id(created_at: Timestamp) -> TransferId {
    let since_epoch = Duration::from_millis(created_at.0);
    let time =
        uuid::Timestamp::from_unix(NoContext, since_epoch.as_secs(), since_epoch.subsec_nanos());
    Uuid::new_v7(time).into()
}
