//! The routing table and the OpenAPI document, which are generated from the same handlers.
//!
//! Invariant: every route of `list_routes` requires a token, and it is checked before a body is read.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::middleware;
use axum::routing::get;
use axum::{Json, Router};
use tower_http::timeout::RequestBodyTimeoutLayer;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, OneOfBuilder, Ref, RefOr, Response, Responses};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::access::check_token;
use super::access_log::record_request;
use super::error::ApiError;
use super::response::JSON_CONTENT_TYPE;
use super::state::Gateway;
use super::{accounts, credits, files, lookup, metrics, readiness, resolutions, transfers};

const MAX_JSON_BYTES: usize = 8 << 20;
const MAX_FILE_BYTES: usize = 64 << 20;

/// A body that pauses for this long is refused, which frees the permits of its request.
const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

const ERROR_RESPONSES: [(&str, &str); 7] = [
    ("400", "The request is invalid, and nothing was sent"),
    ("401", "The bearer token is missing or wrong"),
    (
        "403",
        "The token is read-only, or the nodes refuse a read under this key",
    ),
    (
        "500",
        "A temporary file or the signer failed; send the same request again",
    ),
    ("413", "The body is too large, and nothing was sent"),
    (
        "429",
        "The gateway or the cluster is overloaded, so send the same request after `Retry-After`",
    ),
    (
        "503",
        "A read from the cluster or of the details secret failed, and nothing was sent",
    ),
];

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Dimora gateway",
        description = "A member bank's API to the ledger. Amounts are decimal strings in major units."
    ),
    components(schemas(ApiError)),
    security(("token" = []))
)]
struct Document;

fn list_routes() -> OpenApiRouter<Arc<Gateway>> {
    let file_routes = OpenApiRouter::new().routes(routes!(files::import_file));
    OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(transfers::send_transfer))
        .routes(routes!(transfers::send_bulk_transfers))
        .routes(routes!(resolutions::resolve_transfer))
        .routes(routes!(lookup::get_transfer))
        .routes(routes!(accounts::get_accounts))
        .routes(routes!(accounts::get_statement))
        .routes(routes!(credits::watch_credits))
        .routes(routes!(metrics::get_metrics))
        .layer(DefaultBodyLimit::max(MAX_JSON_BYTES))
        .merge(file_routes.layer(DefaultBodyLimit::max(MAX_FILE_BYTES)))
}

fn list_public_routes() -> OpenApiRouter<Arc<Gateway>> {
    OpenApiRouter::new()
        .routes(routes!(readiness::check_health))
        .routes(routes!(readiness::check_readiness))
}

pub fn build_openapi() -> utoipa::openapi::OpenApi {
    let mut document = list_routes().into_openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document
        .components
        .get_or_insert_default()
        .add_security_scheme("token", scheme);
    let paths = document.paths.paths.values_mut();
    for operation in paths.flat_map(|path| path.get.iter_mut().chain(&mut path.post)) {
        for (status, description) in ERROR_RESPONSES {
            add_error_response(&mut operation.responses, status, description);
        }
    }
    document
        .paths
        .merge(list_public_routes().into_openapi().paths);
    document
}

/// If the operation has its own body for `status`, either may be returned.
fn add_error_response(responses: &mut Responses, status: &str, description: &str) {
    let entry = responses.responses.entry(status.to_owned());
    let RefOr::T(response) = entry.or_insert_with(|| Response::new(description).into()) else {
        return;
    };
    let mut schema = RefOr::from(Ref::from_schema_name("ApiError"));
    if let Some(RefOr::T(Content {
        schema: Some(own_schema),
        ..
    })) = response.content.get(JSON_CONTENT_TYPE)
    {
        schema = OneOfBuilder::new()
            .item(own_schema.clone())
            .item(schema)
            .into();
    }
    response.content.insert(
        JSON_CONTENT_TYPE.to_owned(),
        Content::new(Some(schema)).into(),
    );
}

pub fn build_router(gateway: Arc<Gateway>) -> Router {
    let unknown_path = "no such path; /openapi.json describes the API";
    Router::from(list_routes())
        .layer(RequestBodyTimeoutLayer::new(BODY_IDLE_TIMEOUT))
        .route_layer(middleware::from_fn_with_state(gateway.clone(), check_token))
        .route("/openapi.json", get(async || Json(build_openapi())))
        .merge(list_public_routes())
        .fallback(async move || ApiError::new(StatusCode::NOT_FOUND, "unknown_path", unknown_path))
        .layer(middleware::from_fn_with_state(
            gateway.clone(),
            record_request,
        ))
        .with_state(gateway)
}
