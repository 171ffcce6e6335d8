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
