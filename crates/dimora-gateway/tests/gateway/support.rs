use dimora_gateway::import::{ImportError, ImportOptions, Instruction, PaymentFile};

pub const UETR: &str = "3f2b8c1e-5d4a-4e6f-9a7b-0c1d2e3f4a5b";

pub fn import_with_options(
    input: impl AsRef<[u8]>,
    options: &ImportOptions,
) -> Result<Vec<Instruction>, ImportError> {
    let file = PaymentFile::read(input.as_ref(), options)?;
    Ok(file.into_instructions()?.collect::<Result<_, _>>()?)
}

pub fn import_file(input: impl AsRef<[u8]>) -> Vec<Instruction> {
    import_with_options(input, &ImportOptions::default()).unwrap()
}

/// Returns the id and the payment details of each transfer.
pub fn list_payments(instructions: &[Instruction]) -> Vec<String> {
    let format_payment = |Instruction {
                              id,
                              payee,
                              amount,
                              currency,
                              reference,
                              ..
                          }: &_| {
        format!(
            "{id}|{payee}|{} {currency}|{reference}",
            amount.format(*currency)
        )
    };
    instructions.iter().map(format_payment).collect()
}

#[track_caller]
pub fn assert_refused(input: impl AsRef<[u8]>, expected: &str) {
    let error = import_with_options(input, &ImportOptions::default())
        .unwrap_err()
        .to_string();
    assert!(
        error.contains(expected),
        "expected {expected:?} in {error:?}"
    );
}

pub fn import_in_euros(input: &str) -> Result<Vec<String>, String> {
    let instructions = import_with_options(input, &build_euro_options());
    (instructions.map(|it| list_payments(&it))).map_err(|error| error.to_string())
}

pub fn build_agent(name: &str, bic: &str) -> String {
    format!("<{name}><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></{name}>")
}

/// Returns a transaction of `amount` EUR whose creditor agent is BBBBDEFF.
pub fn build_transaction(payment_ids: &str, amount: &str, other_elements: &str) -> String {
    format!(
        "<CdtTrfTxInf><PmtId>{payment_ids}</PmtId>\
         <IntrBkSttlmAmt Ccy='EUR'>{amount}</IntrBkSttlmAmt>{}{other_elements}</CdtTrfTxInf>",
        build_agent("CdtrAgt", "BBBBDEFF")
    )
}

pub fn build_pacs008(header_elements: &str, transactions: &str) -> String {
    format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf>\
         <GrpHdr><MsgId>M1</MsgId>{header_elements}</GrpHdr>{transactions}\
         </FIToFICstmrCdtTrf></Document>"
    )
}

pub fn build_euro_options() -> ImportOptions {
    ImportOptions {
        currency: Some(dimora_types::Currency::EUR),
        ..ImportOptions::default()
    }
}
