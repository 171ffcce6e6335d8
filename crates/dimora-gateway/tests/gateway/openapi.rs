//! The OpenAPI document describes every response of the guide.

use dimora_gateway::http::build_openapi;

#[test]
fn statuses_403_and_500_are_described_with_and_without_an_outcome() {
    let document = serde_json::to_value(build_openapi()).unwrap();
    for (path, method, outcome_schema) in [
        ("/v1/transfers", "post", Some("TransferResponse")),
        ("/v1/bulk-transfers", "post", Some("BulkResponse")),
        ("/v1/resolutions", "post", Some("TransferResponse")),
        ("/v1/files", "post", None),
        ("/v1/accounts", "get", None),
    ] {
        for status in ["403", "500"] {
            let response = document["paths"][path][method]["responses"][status].to_string();
            for schema in outcome_schema.into_iter().chain(["ApiError"]) {
                assert!(response.contains(schema), "{path} {status}: {response}");
            }
        }
    }
}

#[test]
fn committed_document_is_the_one_that_the_gateway_serves() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");
    let expected = build_openapi().to_pretty_json().unwrap() + "\n";
    if std::env::var_os("UPDATE_OPENAPI").is_some() {
        std::fs::write(path, &expected).unwrap();
    }
    let is_current = std::fs::read_to_string(path).unwrap() == expected;
    assert!(
        is_current,
        "docs/openapi.json is outdated; run this test with UPDATE_OPENAPI=1"
    );
}
