//! What one node sends to an operator or an auditor: an extract of the state, and the content of a block.

use std::sync::LazyLock;

use dimora_ledger::{CertifiedExtract, Ledger, MemoryStore, read_extract_height};
use dimora_storage::SenderCache;
use dimora_types::*;

use crate::Target;
use crate::request_samples::build_requests;
use crate::samples::*;
use crate::stored_ledger::{BLOCK_COUNT, STORE};

pub const EXTRACT: Target = Target {
    name: "extract",
    check_input: check_extract,
    build_seeds: || EXTRACTS.iter().map(|it| it.as_bytes().to_vec()).collect(),
};

pub const BLOCK_CONTENT: Target = Target {
    name: "block_content",
    check_input: check_block_content,
    build_seeds: || CONTENTS.iter().map(|it| it.bytes.clone()).collect(),
};

/// One extract of each kind.
static EXTRACTS: LazyLock<Vec<CertifiedExtract>> = LazyLock::new(|| {
    let (closed_ledger, store) = build_closed_day();
    let (mut cluster, mut old_ledger) = (CLUSTER.clone(), Ledger::new(&CLUSTER.file));
    cluster.rule_version = RuleVersion::V3;
    let block = cluster.build_block(None, TIME, build_requests());
    (old_ledger.execute_block(&mut MemoryStore::default(), &block))
        .expect("the block is the first");
    let sources = [
        (&old_ledger, None),
        (&closed_ledger, None),
        (&closed_ledger, Some(Day::from_time(TIME))),
    ];
    let verify_extract = |(ledger, day)| {
        let bytes = build_extract(ledger, &store, day);
        let extract = CertifiedExtract::verify(bytes, certify_ledger(ledger), &CLUSTER.file);
        extract
            .ok()
            .filter(|it| it.closed_day() == day)
            .expect("the extract is for `day`")
    };
    sources.map(verify_extract).into()
});

struct BlockContent {
    summary: BlockSummary,
    bytes: Vec<u8>,
    outcomes: Vec<DecidedOutcome>,
}

static CONTENTS: LazyLock<Vec<BlockContent>> = LazyLock::new(|| {
    let records = STORE
        .reader
        .read_outcomes(1..BLOCK_COUNT / 2 + 1)
        .expect("the store works");
    let contents = records.into_iter().flatten().map(|record| {
        let (summary, mut bytes) = (record.summary, Vec::new());
        (STORE
            .reader
            .append_block_content(&record, &mut SenderCache::default(), &mut bytes))
        .expect("the store works");
        let outcomes = decode_block_content(&summary, &mut &bytes[..]).expect("it is genuine");
        BlockContent {
            summary,
            bytes,
            outcomes,
        }
    });
    contents.collect()
});

pub fn build_extract(ledger: &Ledger, store: &MemoryStore, day: Option<Day>) -> Vec<u8> {
    let mut builder = ledger.start_extract(day);
    while let Some(key) = builder.find_missing_key() {
        builder.add_record(&store.permanent_records[&key]);
    }
    builder.into_bytes()
}

pub fn certify_ledger(ledger: &Ledger) -> BlockCertificate {
    let header = BlockHeader {
        height: ledger.height(),
        time: ledger.time(),
        chain_hash: Digest::default(),
        state_hash: ledger.state_hash(),
        outcome_root: Digest::default(),
    };
    BlockCertificate::clone(&certify_header(header))
}

fn check_extract(input: &[u8]) -> bool {
    let height = read_extract_height(input).ok();
    let source = EXTRACTS
        .iter()
        .find(|it| Some(it.certificate().header.height) == height);
    let certificate = source.unwrap_or(&EXTRACTS[0]).certificate().clone();
    let Ok(extract) = CertifiedExtract::verify(input.to_vec(), certificate, &CLUSTER.file) else {
        return false;
    };
    let is_genuine = |genuine: &CertifiedExtract| {
        encode(genuine.positions()) == encode(extract.positions())
            && encode(&genuine.calendar()) == encode(&extract.calendar())
            && encode(genuine.directory()) == encode(extract.directory())
            && genuine.closed_day() == extract.closed_day()
            && genuine.list_commands().eq(extract.list_commands())
    };
    assert!(
        EXTRACTS.iter().any(is_genuine),
        "an altered extract verifies"
    );
    true
}

fn check_block_content(input: &[u8]) -> bool {
    CONTENTS.iter().any(|genuine| {
        let outcomes = decode_block_content(&genuine.summary, &mut &*input);
        outcomes
            .map(|outcomes| assert_eq!(outcomes, genuine.outcomes, "altered content verifies"))
            .is_ok()
    })
}
