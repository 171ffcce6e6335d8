//! Result codes. A code's number and name never change, and a number is never reused.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::text::implement_text_serde;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a result code")]
pub struct UnknownResultCode(pub String);

macro_rules! define_result_codes {
    ($(#[$documentation:meta])* $name:ident {
        $($variant:ident = $number:literal, $text:literal, $iso_code:literal, $description:literal;)*
    }) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize)]
        #[borsh(use_discriminant = true)]
        pub enum $name {
            $(#[doc = $description] $variant = $number,)*
        }
        implement_text_serde!($name);

        impl $name {
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// The stable name, as in JSON.
            pub fn as_str(self) -> &'static str {
                match self { $(Self::$variant => $text,)* }
            }

            /// The ISO 20022 external status reason code.
            pub fn iso_code(self) -> &'static str {
                match self { $(Self::$variant => $iso_code,)* }
            }

            pub fn description(self) -> &'static str {
                match self { $(Self::$variant => $description,)* }
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(self.as_str())
            }
        }

        impl FromStr for $name {
            type Err = UnknownResultCode;

            fn from_str(text: &str) -> Result<Self, UnknownResultCode> {
                let code = Self::ALL.iter().find(|code| code.as_str() == text);
                code.copied().ok_or_else(|| UnknownResultCode(text.to_owned()))
            }
        }
    };
}

define_result_codes! {
    /// Why a transfer is rejected. A rejection is final: no money has moved or will move.
    RejectReason {
        InsufficientFunds = 1, "insufficient_funds", "AM04",
            "the payer's balance and credit limit, less its reservations, do not cover the amount";
        IdConflict = 2, "id_conflict", "AM05",
            "the payer has used this id for a transfer with other payment details";
        ZeroAmount = 3, "zero_amount", "AM01", "the amount is zero";
        AmountTooLarge = 4, "amount_too_large", "AM02", "the amount has more than 18 digits";
        UnknownPayee = 5, "unknown_payee", "CNOR", "the payee is not a registered bank";
        SameBank = 6, "same_bank", "AG01", "the payer and the payee are the same bank";
        UnsupportedCurrency = 7, "unsupported_currency", "AM03",
            "the currency is not in use on this ledger";
        PayerSuspended = 8, "payer_suspended", "AG10", "the payer is suspended";
        PayeeSuspended = 9, "payee_suspended", "AG11", "the payee is suspended";
        BalanceOverflow = 10, "balance_overflow", "AM13",
            "the payee's balance would have more than 18 digits";
        Expired = 11, "expired", "AB03", "the transfer expired before it settled";
        ExpiryTooLate = 12, "expiry_too_late", "DT01",
            "a two-phase transfer must expire within 24 hours";
        TooManyPending = 13, "too_many_pending", "AM18",
            "the payer has reached the limit on pending two-phase transfers";
        RejectedByPayee = 14, "rejected_by_payee", "MS03",
            "the payee rejected the two-phase transfer";
        LinkedTransferFailed = 15, "linked_transfer_failed", "ED05",
            "another transfer in the same chain failed";
        TooManyExpired = 16, "too_many_expired", "AM18",
            "too many of the payer's two-phase transfers to this payee have expired in this minute";
        OriginalNotFound = 17, "original_not_found", "NOOR",
            "the id window holds no such settled transfer from the return's payee, in this currency";
        ReturnTooLarge = 18, "return_too_large", "AM09",
            "the returns of the original transfer would exceed its amount";
        PayeeTimeout = 32, "rejected_by_payee", "AB05",
            "the payee rejected it: the creditor's bank timed out";
        PayeeOffline = 33, "rejected_by_payee", "AB08",
            "the payee rejected it: the creditor's bank is offline";
        PayeeAgentError = 34, "rejected_by_payee", "AB09",
            "the payee rejected it: an error occurred at the creditor's bank";
        PayeeIncorrectAccount = 35, "rejected_by_payee", "AC01",
            "the payee rejected it: the account number is incorrect";
        PayeeInvalidCreditorAccount = 36, "rejected_by_payee", "AC03",
            "the payee rejected it: the creditor's account number is invalid or missing";
        PayeeClosedAccount = 37, "rejected_by_payee", "AC04",
            "the payee rejected it: the account is closed";
        PayeeBlockedAccount = 38, "rejected_by_payee", "AC06",
            "the payee rejected it: the account is blocked";
        PayeeForbidden = 39, "rejected_by_payee", "AG01",
            "the payee rejected it: the transaction is forbidden on this account";
        PayeeInvalidOperationCode = 40, "rejected_by_payee", "AG02",
            "the payee rejected it: the bank operation code is invalid";
        PayeeAmountNotAllowed = 41, "rejected_by_payee", "AM02",
            "the payee rejected it: the amount is above the allowed maximum";
        PayeeCurrencyNotAllowed = 42, "rejected_by_payee", "AM03",
            "the payee rejected it: the currency is not allowed";
        PayeeDuplicate = 43, "rejected_by_payee", "AM05",
            "the payee rejected it: it is a duplicate";
        PayeeInconsistentCustomer = 44, "rejected_by_payee", "BE01",
            "the payee rejected it: the creditor's name does not match the account";
        PayeeMissingCreditorAddress = 45, "rejected_by_payee", "BE04",
            "the payee rejected it: the creditor's address is missing or incorrect";
        PayeeInvalidFormat = 46, "rejected_by_payee", "FF01",
            "the payee rejected it: the format of the details is invalid";
        PayeeFraud = 47, "rejected_by_payee", "FRAD",
            "the payee rejected it: its origin is fraudulent";
        PayeeDeceased = 48, "rejected_by_payee", "MD07",
            "the payee rejected it: the customer is deceased";
        PayeeCustomerRequest = 49, "rejected_by_payee", "MS02",
            "the payee rejected it: the customer gave no reason";
        PayeeIncorrectBank = 50, "rejected_by_payee", "RC01",
            "the payee rejected it: a bank identifier is incorrect";
        PayeeMissingDebtorAccount = 51, "rejected_by_payee", "RR01",
            "the payee rejected it: the debtor's account or identification is missing";
        PayeeMissingDebtorName = 52, "rejected_by_payee", "RR02",
            "the payee rejected it: the debtor's name or address is missing";
        PayeeMissingCreditorName = 53, "rejected_by_payee", "RR03",
            "the payee rejected it: the creditor's name or address is missing";
        PayeeRegulation = 54, "rejected_by_payee", "RR04",
            "the payee rejected it: for a regulatory reason";
        PayeeCutOffTime = 55, "rejected_by_payee", "TM01",
            "the payee rejected it: it arrived after the cut-off time";
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a reason that a payee can give; expected one of {codes}", codes = list_payee_codes())]
pub struct UnknownPayeeCode(String);

fn list_payee_codes() -> String {
    let reasons = RejectReason::ALL.iter().filter(|it| it.is_from_payee());
    reasons
        .map(|it| it.iso_code())
        .collect::<Vec<_>>()
        .join(", ")
}

impl RejectReason {
    /// Returns the `rejected_by_payee` reason that has this ISO 20022 code.
    pub fn from_payee_code(code: &str) -> Result<Self, UnknownPayeeCode> {
        let mut reasons = Self::ALL.iter().filter(|it| it.is_from_payee());
        let reason = reasons.find(|it| it.iso_code().eq_ignore_ascii_case(code));
        reason
            .copied()
            .ok_or_else(|| UnknownPayeeCode(code.to_owned()))
    }

    pub fn is_from_payee(self) -> bool {
        self.as_str() == Self::RejectedByPayee.as_str()
    }
}

define_result_codes! {
    /// Why the ledger did not execute a transfer or a resolution and cannot state its outcome. This
    /// is never a rejection, because an earlier submission may have settled.
    UnknownReason {
        CreatedTooLongAgo = 64, "created_too_long_ago", "DT01",
            "the creation time is before the id window, so an earlier outcome may be forgotten";
        CreatedInFuture = 65, "created_in_future", "DT01",
            "the creation time is too far ahead of ledger time";
        NotFound = 66, "not_found", "NOOR",
            "the id window holds no such transfer to the submitting bank";
        StaleResolution = 67, "stale_resolution", "DT01",
            "the resolution was created before the transfer was reserved";
        RecordLimit = 68, "record_limit", "AM18",
            "the payer had used up its records for transfers that are suspended or dated far ahead";
        StaleDetailsKey = 69, "stale_details_key", "NARR",
            "the details of this transfer or of its chain are sealed to a key that is not current";
    }
}

define_result_codes! {
    /// Why the ledger ignored a whole request. It says nothing about an earlier submission of the
    /// same transfers.
    RequestFailure {
        UnknownSubmitter = 96, "unknown_submitter", "DNOR", "the submitter is not registered";
        WrongKey = 97, "wrong_key", "DS0H", "the signing key is not the submitter's current key";
        NotPermitted = 98, "not_permitted", "AG01",
            "the submitter's role does not permit this operation";
        InvalidEvidence = 99, "invalid_evidence", "NARR", "the evidence does not verify";
        TooFewSignatures = 100, "too_few_signatures", "DS0A",
            "too few operators have signed the command, which can still execute once more have";
    }
}
