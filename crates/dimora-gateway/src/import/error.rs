//! Why a payment file is refused, and where. Nothing has been sent when one of these is returned.

use std::fmt;

use dimora_types::{
    Currency, InvalidLabel, InvalidReasonCode, Label, MoneyError, ReferenceError, TransferId,
    UnknownCurrency,
};

use super::number::NumberError;

const READING_ADVICE: &str = "Restore any lost line end or quote, and give every row all its cells. \
    If the row is correct, enclose its texts and names in quotes, or state the sum in a title such as Total: 30.00";

#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    #[error("{location}: {problem}")]
    Invalid {
        location: Location,
        problem: Box<Problem>,
    },
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl ImportError {
    /// Returns true if [`super::ImportOptions::open_day`] may make the input valid.
    pub fn is_future_date(&self) -> bool {
        matches!(
            self.find_cause(),
            Some(Problem::FutureSettlement(_) | Problem::FutureDateInTitle(_))
        )
    }

    /// Returns the problem without the names of its fields.
    pub(super) fn find_cause(&self) -> Option<&Problem> {
        let Self::Invalid { problem, .. } = self else {
            return None;
        };
        let mut problem = &**problem;
        while let Problem::Field { cause, .. } = problem {
            problem = cause;
        }
        Some(problem)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    File,
    Row(u64),
    /// The number of a `CdtTrfTxInf` element in the file, from 1.
    Transaction(u64),
    /// The number of a transaction in a message about earlier payments, from 1.
    Exception(u64),
    /// An element, and the number of bytes read when the problem was found.
    Element {
        path: String,
        offset: u64,
    },
    /// The `GrpHdr` of the message with this `MsgId`.
    Message(String),
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::File => write!(formatter, "invalid file"),
            Self::Row(number) => write!(formatter, "row {number}"),
            Self::Transaction(number) => write!(formatter, "CdtTrfTxInf[{number}]"),
            Self::Exception(number) => write!(formatter, "transaction {number}"),
            Self::Element { path, offset } if path.is_empty() => write!(formatter, "byte {offset}"),
            Self::Element { path, offset } => write!(formatter, "element {path}, byte {offset}"),
            Self::Message(message_id) => write!(formatter, "GrpHdr of message {message_id:?}"),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Problem {
    #[error("it holds no transfers")]
    Empty,
    #[error("it is a workbook or a ZIP archive; save the sheet as CSV")]
    Archive,
    #[error(
        "the text is not UTF-8; save the file as UTF-8, or set --encoding, \
         such as windows-1252 for Excel's plain CSV"
    )]
    InvalidUtf8,
    #[error(
        "its first characters include a NUL, as in UTF-16 without a byte order mark; \
         save the file as UTF-8, or set --encoding to utf-16le or utf-16be"
    )]
    NulByte,
    #[error("the XML declaration's {0}")]
    UnknownEncoding(String),
    #[error(
        "the text is UTF-8, but --encoding or the XML declaration names {0}, in which an earlier \
         release read it under other ids. If it may have been imported then, remove the transfers \
         that the statement shows, or they are paid again. Then pass --encoding utf-8"
    )]
    UnexpectedUtf8(&'static str),
    #[error(
        "this XML declaration names another encoding than the start of the file has; \
         import the documents separately"
    )]
    SecondEncoding,
    #[error("a file holds at most {max_count} {items}")]
    TooMany { items: &'static str, max_count: u64 },
    #[error("id {id} was already used by {first_use}; each transfer needs its own id")]
    DuplicateId { id: TransferId, first_use: Location },
    /// `others` are the further unknown payees, each with the location of its first use.
    #[error("{}", format_unknown_payees(payee, others))]
    UnknownPayees {
        payee: Label,
        others: Vec<(Location, Label)>,
    },
    #[error(
        "payee: {:?} may be {:?}, another bank, after a spreadsheet dropped its zeros; write the \
         payee's name or BIC", payee.as_str(), other.as_str()
    )]
    AmbiguousPayee { payee: Label, other: Label },
    #[error("{field}: {alias:?} does not identify the {role}, which is {expected}")]
    OtherAgent {
        field: String,
        alias: String,
        role: &'static str,
        expected: String,
    },
    #[error("{alias:?} is an identifier of {issuer}, not of this ledger; add the bank's BIC")]
    OtherIssuer { alias: String, issuer: String },

    #[error("{field}: {cause}")]
    Field { field: String, cause: Box<Problem> },
    #[error("the value is missing")]
    Missing,
    #[error("the value is empty")]
    EmptyText,
    #[error("{text:?} {cause}")]
    Number { text: String, cause: NumberError },
    #[error("{unit:?} is not a symbol of the currency, which is {currency}")]
    OtherCurrency { unit: String, currency: Currency },
    #[error("{text:?} {cause}")]
    AlteredText { text: String, cause: &'static str },
    #[error("{0:?} is not a date with one meaning; write it as 2027-01-31 or 2027-01-31T17:00:00Z")]
    InvalidDate(String),
    #[error(
        "{0:?} is in the future, and a file settles now (DT04); send it once that business day \
         has opened, or that date has begun in UTC"
    )]
    FutureSettlement(String),
    #[error("the creation time {0:?} is in the future (DT01); check the clock and the UTC offset")]
    FutureCreation(String),
    #[error(
        "the creation date has not begun in UTC, and the id window is too short for a date alone; \
         add its time and UTC offset, or set --created-at to when the file was first sent"
    )]
    CoarseDate,
    #[error(
        "{0:?} is new, and a spreadsheet would convert it or may have written it, so one payment could \
         get two ids. If a spreadsheet has saved this file, restore its ids, since the row may be paid \
         under the original one. Otherwise give the unpaid rows ids that start with a word such as PAYMENT, or keep \
         them and pass --allow-ambiguous-ids. Never change a paid id"
    )]
    ConvertibleId(String),
    #[error(
        "a transfer with a similar id has this payee and amount, so this file may be a repeat whose ids \
         a spreadsheet has rewritten; restore its ids, and do not pay its rows again under new ones"
    )]
    RewrittenIds,
    #[error("{0:?} is not a UUID")]
    InvalidUuid(String),
    #[error(transparent)]
    Money(#[from] MoneyError),
    #[error(transparent)]
    Currency(#[from] UnknownCurrency),
    #[error(transparent)]
    Label(#[from] InvalidLabel),
    #[error(transparent)]
    Reference(#[from] ReferenceError),

    #[error("the row exceeds {max_bytes} bytes or {max_columns} columns; is a quote left open?")]
    RowTooLong {
        max_bytes: usize,
        max_columns: usize,
    },
    #[error("no header row; expected the columns {}", .0.join(", "))]
    MissingHeader(&'static [&'static str]),
    #[error("column {name:?} is not one of {}; if it changes nothing, pass --ignore-column {name:?}", expected.join(", "))]
    UnexpectedColumn {
        name: String,
        expected: &'static [&'static str],
    },
    #[error("the row looks like one below the header, but is above it")]
    RowAboveHeader,
    #[error("the next cell {0:?} may continue this list; enclose each list in quotes")]
    SplitList(String),
    #[error("the header has no `{0}` column")]
    MissingColumn(&'static str),
    #[error("the header has no `currency` column; add one, or set --currency")]
    MissingCurrencyColumn,
    #[error("the header has two `{0}` columns; rename or remove one")]
    DuplicateColumn(&'static str),
    #[error(
        "the row starts like a comment; delete it, or put its first cell in quotes to have it read"
    )]
    CommentRow,
    #[error("the row looks like a transfer, but is above the header")]
    TransferAboveHeader,
    #[error("{text:?} in column {number} has no header; quote a cell that contains the delimiter")]
    ExtraCell { number: usize, text: String },
    #[error("column {number} extends over what looks like another row; is a quote left open?")]
    OpenQuote { number: usize },
    #[error("the quote that opens column {number} does not close at the end of the cell")]
    UnclosedQuote { number: usize },
    #[error(
        "column {number} has a quote without its pair; restore the missing one, or enclose the \
         cell in quotes and double the quote inside it"
    )]
    StrayQuote { number: usize },
    #[error(
        "the row has {actual} cells and the first below the header has {expected}, one of which \
         exceeds the header; quote a cell that contains the delimiter"
    )]
    CellCount { actual: usize, expected: usize },
    #[error(
        "amount {amount:?} is followed by {next:?}, so a delimiter may have split or shifted it; \
         write the amount with its decimals, or put it and the next cell in quotes"
    )]
    ShiftedAmount { amount: String, next: String },
    #[error(
        "the file ends after {0:?} without a line end, so it may be truncated; \
         if it is complete, add a line end"
    )]
    CutRow(String),
    #[error(
        "the row has {actual} cells and the header has {expected}, so a missing cell or delimiter \
         may have shifted its values; give every row all its cells, the empty ones too"
    )]
    ShortRow { actual: usize, expected: usize },
    #[error(
        "the row can also be read {repaired}, but as written it pays {written}. {READING_ADVICE}"
    )]
    TwoReadings { written: String, repaired: String },
    #[error(
        "the row can also be read {repair}, and then pays the member {:?}. {READING_ADVICE}",
        payee.as_str()
    )]
    OtherPayeeReading { repair: String, payee: Label },
    #[error("it is a totals row, and no transfer; delete it, or move it above the header")]
    TotalsRow,
    #[error(
        "it is a second header, as in two concatenated files; delete it, or import each file alone"
    )]
    SecondHeader,
    #[error(
        "the row with {0:?} is no transfer, since it lacks two of an id, a payee and an amount; \
         delete units, totals and other text below the header"
    )]
    TextRow(String),
    #[error(
        "the header continues with numbers and has no line end, so the file may have lost its line \
         ends; `curl -d` removes them, and `curl --data-binary` does not"
    )]
    MissingLineEnds,
    #[error(
        "the row has no cell for the unknown column {0:?}, so the header may contain a transfer; \
         end the header after its last column"
    )]
    AbsentUnknownColumn(String),
    #[error(
        "the title {0:?} may state another currency or that the rows are not to be paid, and a \
         title is not obeyed; delete it if the rows are to be paid now as written"
    )]
    InstructionInTitle(String),
    #[error(
        "the title {0:?} may state a scale or a unit of the amounts, and a title is not obeyed; \
         if they are in major units, write only the ISO code of the currency, or delete the title"
    )]
    ScaleInTitle(String),
    #[error(
        "the title {0:?} has a future date, and a title is not obeyed; if the rows are to be paid \
         now, delete the title or name its label in --ignore-column"
    )]
    FutureDateInTitle(String),
    #[error(
        "the title states a total of {stated}, but the total of the rows is {actual}; look for \
         missing rows. If that number is no total, delete the title or name its label in \
         --ignore-column"
    )]
    TitleTotal { stated: String, actual: String },
    #[error(
        "the title {label:?} is followed by {text:?}, which is not a number, so the rows cannot be \
         compared with it; put the number in the same row, or delete the title"
    )]
    UnreadableTotal { label: String, text: String },
    #[error(
        "the id {0:?} has paid the same amount to the same payee, so this file may be a repeat \
         whose ids have other zeros, a date format or another encoding; restore all its ids, or give \
         this row a new id if it is another payment"
    )]
    PaidVariant(String),
    #[error(
        "the id {0:?} was rejected with this row's payee or amount, so this file may be a repeat \
         whose ids have other zeros, a date format or another encoding, and its other rows may have \
         been paid; restore all its ids. Send only unpaid rows under new ids, such as with a prefix"
    )]
    RejectedVariant(String),
    #[error(
        "column {name:?} is not known, and its value {text:?} could change the payment; \
         if it cannot, pass --ignore-column {name:?}"
    )]
    UnknownColumn { name: String, text: String },
    #[error(
        "column {name:?} has the value {text:?}, so the row may not be meant to be paid; \
         delete the row, or pass --ignore-column {name:?} to have it paid"
    )]
    StopPhrase { name: String, text: String },
    #[error("{0:?} is not the row's currency, and --ignore-column never changes a currency")]
    IgnoredCurrency(String),
    #[error(
        "{0:?} is refused, because a file holds only independent transfers that settle at once; \
         use `transfer send` or /v1/transfers"
    )]
    UnsupportedFlag(String),

    #[error("the XML is malformed: {0}")]
    Xml(#[source] quick_xml::Error),
    #[error("the file ends before this element is closed")]
    Truncated,
    #[error("a DOCTYPE is not allowed, because entities are never expanded")]
    DocumentType,
    #[error("entity &{name}; is not allowed, because entities are never expanded")]
    Entity { name: String },
    #[error("elements are nested more than {max_depth} deep")]
    TooDeep { max_depth: usize },
    #[error("the path or the namespace of an element exceeds {max_bytes} bytes")]
    NameTooLong { max_bytes: usize },
    #[error("an element has more than {max_count} attributes")]
    TooManyAttributes { max_count: usize },
    #[error("the text {0:?} is not the value of an element, and could be another message")]
    StrayText(String),
    #[error(
        "the envelope's {0:?} is not known with this value, and could change the payment or be \
         another message; if it cannot, pass --ignore-column {0:?}"
    )]
    UnknownEnvelopeValue(String),
    #[error("a tag, comment or text exceeds {max_bytes} bytes")]
    TokenTooLong { max_bytes: u64 },
    #[error("expected a pacs.008 or pacs.009 message, found {0}")]
    UnsupportedMessage(String),
    #[error("the element is repeated or out of order")]
    UnexpectedElement,
    #[error("expected text, found child elements")]
    ChildElements,
    #[error("expected child elements, found text")]
    UnexpectedText,
    #[error("refused: {0}")]
    RefusedElement(&'static str),
    #[error("{code:?} is refused: {reason}")]
    RefusedCode { code: String, reason: &'static str },
    #[error(
        "the header marks a possible duplicate, and without a UETR the ledger may not recognise \
         it; send the original message without that mark, which pays at most once"
    )]
    UnidentifiedDuplicate,
    #[error(
        "its customer details exceed {} bytes as JSON; shorten the remittance information or the addresses",
        dimora_types::MAX_DETAILS_BYTES
    )]
    DetailsTooLarge,
    #[error(
        "an instant payment needs a time with its UTC offset, such as 2027-01-31T17:00:00.250Z"
    )]
    ImpreciseAcceptance,
    #[error(
        "it does not identify the original payment; add OrgnlUETR, or OrgnlMsgId and OrgnlMsgNmId \
         with the original's identifiers"
    )]
    UnidentifiedOriginal,
    #[error(
        "it does not identify the {0}; add the ClrSysRef of its pacs.002, or the payment's \
         OrgnlUETR with the RtrId, CxlId or CxlStsId as OrgnlInstrId"
    )]
    UnidentifiedException(&'static str),
    #[error("{stated:?} is not that of the payment that the transaction names, which has {actual}")]
    OtherOriginal { stated: String, actual: String },
    #[error("the id window holds no such payment")]
    UnknownOriginal,
    #[error("the payment has left the id window, so a later one may have its id")]
    ExpiredOriginal,
    #[error(
        "its identifiers cannot be compared with the payment's, because this gateway cannot use the \
         details secret; copy the current secret file to it, and send the message again"
    )]
    UnusableDetailsSecret,
    #[error(
        "its identifiers cannot be compared, because the payment or its recall is pruned or too far \
         back in the account; state the payment's amount in OrgnlIntrBkSttlmAmt or OrgnlTxRef, or omit \
         them, and send the message again"
    )]
    UnverifiedIdentifiers,
    #[error(
        "OrgnlMsgId names an incoming payment, and a forwarded one that was rejected for that MsgId; \
         to ask for the incoming one, name its payer in InstdAgt"
    )]
    ForwardedOriginal,
    #[error("{0} contradicts {1}")]
    Contradiction(String, String),
    #[error(
        "expected pacs.008, pacs.009, pacs.002, pacs.004, pacs.028, camt.056 or camt.029, found {0}"
    )]
    UnsupportedMessageType(String),
    #[error(transparent)]
    ReasonCode(#[from] InvalidReasonCode),
    #[error("the text exceeds {max_bytes} bytes")]
    TextTooLong { max_bytes: usize },
    #[error("control total {declared} does not match the transactions, which give {actual}")]
    ControlTotal { declared: String, actual: String },
    #[error(
        "the header declares {declared:?} messages, and {actual} follow it. If it does not count \
         messages, name it in --ignore-column"
    )]
    MessageCount { declared: String, actual: u64 },
}

fn format_unknown_payees(first: &Label, others: &[(Location, Label)]) -> String {
    let first = first.as_str();
    let mut text =
        format!("payee {first:?} is not the name, BIC or member id of a registered bank");
    for (location, payee) in others {
        text += &format!("\n{location}: payee {:?} is not either", payee.as_str());
    }
    text
}

impl From<quick_xml::Error> for Problem {
    fn from(error: quick_xml::Error) -> Self {
        match error {
            quick_xml::Error::Encoding(_) => Self::InvalidUtf8,
            error => Self::Xml(error),
        }
    }
}

impl Problem {
    pub(crate) fn at(self, location: Location) -> ImportError {
        ImportError::Invalid {
            location,
            problem: Box::new(self),
        }
    }
}

/// Prefixes the error of `result` with the name of a column or an element.
pub(super) fn name_field<T>(
    field: &str,
    result: Result<T, impl Into<Problem>>,
) -> Result<T, Problem> {
    result.map_err(|cause| Problem::Field {
        field: field.to_owned(),
        cause: Box::new(cause.into()),
    })
}
