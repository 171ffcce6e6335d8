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
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{
    Content, OneOfBuilder, Ref, RefOr, Response as ResponseObject, ResponseBuilder, Schema,
};
use utoipa::{OpenApi, PartialSchema as _};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::access::check_token;
use super::access_log::record_request;
use super::error::ApiError;
use super::response::{JSON_CONTENT_TYPE, XML_CONTENT_TYPE};
use super::state::Gateway;
use super::{
    accounts, credits, files, lookup, messages, metrics, readiness, resolutions, transfers,
};

const MAX_JSON_BYTES: usize = 8 << 20;
const MAX_FILE_BYTES: usize = 64 << 20;

/// A body that pauses for this long is refused, which frees the permits of its request.
const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

const ERROR_RESPONSES: [(&str, &str); 7] = [
    ("400", "The request is invalid, and nothing was sent"),
    ("401", "The bearer token is missing or wrong"),
    (
        "403",
        "Without `status`: the token is read-only, or the nodes refused a read under this key or cluster file, and nothing was sent",
    ),
    ("413", "The body is too large, and nothing was sent"),
    ("429", "The gateway is at a limit, and nothing was sent"),
    (
        "500",
        "Without `status`: a temporary file failed; transfers may have been sent, so send the same request again",
    ),
    (
        "503",
        "A read from the cluster failed, and nothing was sent",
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
        .routes(routes!(messages::send_message, messages::watch_messages))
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
            let responses = &mut operation.responses.responses;
            let response = build_error_response(description, responses.get(status));
            responses.insert(status.to_owned(), response);
        }
    }
    let path = document.paths.paths.get_mut(messages::MESSAGES_PATH);
    if let Some(operation) = path.and_then(|path| path.post.as_mut()) {
        for (status, description) in ERROR_RESPONSES {
            let content = Content::new(Some(String::schema()));
            let response = ResponseBuilder::new().description(description);
            let response = response.content(XML_CONTENT_TYPE, content);
            (operation.responses.responses).insert(status.to_owned(), response.into());
        }
    }
    (document.paths).merge(list_public_routes().into_openapi().paths);
    document
}

/// `handler_response` is a response with the same HTTP status that has a transfer's `status`.
fn build_error_response(
    description: &str,
    handler_response: Option<&RefOr<ResponseObject>>,
) -> RefOr<ResponseObject> {
    let mut description = description.to_owned();
    let mut schema: RefOr<Schema> = Ref::from_schema_name("ApiError").into();
    if let Some(RefOr::T(response)) = handler_response
        && let Some(RefOr::T(content)) = response.content.get(JSON_CONTENT_TYPE)
        && let Some(other_schema) = content.schema.clone()
    {
        description = format!("{}. {description}", response.description);
        schema = OneOfBuilder::new().item(other_schema).item(schema).into();
    }
    let response = ResponseBuilder::new().description(description);
    (response.content(JSON_CONTENT_TYPE, Content::new(Some(schema)))).into()
}

pub fn build_router(gateway: Arc<Gateway>) -> Router {
    let unknown_path = "no such path; /openapi.json describes the API";
    Router::from(list_routes())
        .layer(RequestBodyTimeoutLayer::new(BODY_IDLE_TIMEOUT))
        .route_layer(middleware::from_fn_with_state(gateway.clone(), check_token))
        .route_layer(middleware::from_fn(messages::convert_errors))
        .route("/openapi.json", get(async || Json(build_openapi())))
        .merge(list_public_routes())
        .fallback(async move || ApiError::new(StatusCode::NOT_FOUND, "unknown_path", unknown_path))
        .layer(middleware::from_fn_with_state(
            gateway.clone(),
            record_request,
        ))
        .with_state(gateway)
}
