//! The id of a transfer that is sent by itself or in a bulk request.

use std::str::FromStr;

use dimora_client::{Client, ClientError};
use dimora_types::{BankId, RepeatChecks, Timestamp, Transfer, TransferId};

use super::dates::{IdForm, find_creation_time};
use super::error::Problem;
use super::new_ids::check_new_text_id;
use super::text_id::parse_text_id;
use crate::guards::{IdSource, derive_id_guards};
use crate::id_note::build_id_note;
use crate::identity::derive_stable_guards;
use crate::redating::AmendableTransfer;

/// An id with its text, on which the date and the guards of its transfer depend.
#[derive(Clone, Debug)]
pub struct WrittenId {
    pub id: TransferId,
    text: String,
}

impl FromStr for WrittenId {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        Ok(Self {
            id: parse_text_id(text)?,
            text: text.to_owned(),
        })
    }
}

impl From<TransferId> for WrittenId {
    fn from(id: TransferId) -> Self {
        Self {
            id,
            text: id.to_string(),
        }
    }
}

impl WrittenId {
    /// See [`check_new_text_id`].
    pub async fn check_new(&self, client: &Client) -> Result<Result<(), Problem>, ClientError> {
        check_new_text_id(client, &self.text).await
    }

    /// Dates `transfer` by `stated_time` or by this id, and adds its repeat checks and its note. If
    /// neither is a date, it keeps its `created_at`, which is the current time. `head_office` is
    /// that of its payee.
    pub fn complete_transfer(
        &self,
        transfer: Transfer,
        stated_time: Option<Timestamp>,
        payee_alias: &str,
        head_office: Option<BankId>,
    ) -> AmendableTransfer {
        let form = IdForm::from_text(&self.text);
        let date = find_creation_time(self.id, form, stated_time, transfer.created_at);
        let (guards, branch_guards) = derive_stable_guards(&transfer, head_office, |transfer| {
            derive_id_guards(transfer, &self.text, IdSource::Call)
        });
        let transfer = Transfer {
            created_at: date.unwrap_or(transfer.created_at),
            repeat_checks: RepeatChecks {
                is_undated: date.is_none(),
                guards,
                extra_guards: branch_guards,
                customer_digest: None,
            },
            ..transfer
        };
        let mut item = AmendableTransfer::new(transfer, payee_alias, head_office);
        item.note = build_id_note(&self.text);
        item
    }
}
