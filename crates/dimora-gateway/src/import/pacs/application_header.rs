//! The business application header, which can say that its message is no order to pay.

use super::envelope::is_test_service;
use super::fields::Fields;
use super::schema::InputKind;
use crate::import::dates::{DateKind, Present, TimeRange};
use crate::import::error::{Problem, name_field};

/// Words in `BizSvc`, as in `swift.cbprplus.adv.02`, for a message that must not settle at once.
const REFUSED_SERVICE_WORDS: [&str; 6] = ["adv", "advice", "test", "pilot", "uat", "training"];
const INSTANT_SERVICE_WORDS: [&str; 3] = ["inst", "instant", "sctinst"];
/// Words that may follow the type in `MsgDefIdr`, as in `pacs.009.001.08COV`.
const SETTLING_VARIANTS: [&str; 5] = ["core", "cov", "stp", "ch", "xsd"];

/// The default stands for a message without a header.
#[derive(Default)]
pub struct ApplicationHeader {
    pub fields: Fields,
    pub dates: Option<TimeRange>,
    /// The message may have been sent before, under another `MsgId`.
    pub is_possible_duplicate: bool,
    pub is_instant: bool,
}

impl ApplicationHeader {
    pub fn new(fields: Fields, input_kind: InputKind, now: Present) -> Result<Self, Problem> {
        let refuse = |path, reason| {
            let code = fields.get_text(path).to_owned();
            name_field(path, Err(Problem::RefusedCode { code, reason }))
        };
        let service = fields.get_text("BizSvc").to_ascii_lowercase();
        let mut words = service.split(|it: char| !it.is_ascii_alphabetic());
        let is_instant = words
            .clone()
            .any(|word| INSTANT_SERVICE_WORDS.contains(&word));
        if is_test_service(&service)
            || words.any(|word| REFUSED_SERVICE_WORDS.contains(&word))
            || (is_instant && input_kind == InputKind::File)
        {
            return refuse("BizSvc", "it is an advice, a test or an instant payment");
        }
        let is_duplicate = match fields.get_text("CpyDplct") {
            "" => false,
            "DUPL" => true,
            _ => return refuse("CpyDplct", "a copy informs, and is no order to pay"),
        };
        let dates = TimeRange::find_earliest([
            fields.parse_date("CreDt", DateKind::Creation, now)?,
            fields.parse_date("BizPrcgDt", DateKind::Settlement, now)?,
        ]);
        Ok(Self {
            is_possible_duplicate: is_duplicate || is_set(fields.get_text("PssblDplct")),
            is_instant,
            dates,
            fields,
        })
    }

    /// `message_type` is such as `pacs.008`.
    pub fn check_message_type(&self, message_type: &str) -> Result<(), Problem> {
        let declared = self.fields.get_text("MsgDefIdr");
        let is_same_type = declared
            .split_once(message_type)
            .is_some_and(|(_, suffix)| {
                let mut words = suffix.split(|it: char| !it.is_alphabetic());
                words.all(|it| {
                    it.is_empty() || SETTLING_VARIANTS.contains(&it.to_lowercase().as_str())
                })
            });
        if declared.is_empty() || is_same_type {
            return Ok(());
        }
        let problem = Problem::RefusedCode {
            code: declared.to_owned(),
            reason: "the message below the header is of another type, or the variant does not settle",
        };
        name_field("AppHdr/MsgDefIdr", Err(problem))
    }
}

/// Reads an indicator. Any text that is not clearly false sets it.
pub fn is_set(text: &str) -> bool {
    !matches!(text.trim(), "" | "false" | "0")
}
