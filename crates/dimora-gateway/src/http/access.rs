//! Decides what a request's token allows, before its body is read.

use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use serde::Serialize;

use super::error::ApiError;
use super::state::SharedGateway;
use super::token::Token;

pub struct Tokens {
    pub full: Token,
    pub read_only: Option<Token>,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    Full,
    ReadOnly,
}

impl Tokens {
    pub(super) fn find_access(&self, headers: &HeaderMap) -> Option<Access> {
        let value = headers.get(header::AUTHORIZATION)?.as_bytes();
        if (self.read_only.as_ref()).is_some_and(|token| token.is_presented_in(value)) {
            return Some(Access::ReadOnly);
        }
        self.full.is_presented_in(value).then_some(Access::Full)
    }
}

pub async fn check_token(
    State(gateway): SharedGateway,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    match gateway.tokens.find_access(request.headers()) {
        None => {
            let message = "send the content of the token file as `Authorization: Bearer <token>`";
            Err(ApiError::new(
                StatusCode::UNAUTHORIZED,
                "unauthorized",
                message,
            ))
        }
        Some(Access::ReadOnly) if !request.method().is_safe() => {
            let message = "the read-only token allows only GET requests";
            Err(ApiError::new(
                StatusCode::FORBIDDEN,
                "read_only_token",
                message,
            ))
        }
        Some(access) => {
            request.extensions_mut().insert(access);
            Ok(next.run(request).await)
        }
    }
}
