//! Responses that carry no outcome.

use std::fmt::Display;
use std::io;

use axum::Json;
use axum::extract::rejection::BytesRejection;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use dimora_client::{ClientError, ClientErrorKind};
use serde::Serialize;
use utoipa::ToSchema;

use crate::export::StatementError;
use crate::import::{ImportError, SubmissionError};

/// The request was not carried out. This says nothing about an earlier request with the same ids.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct ApiError {
    #[serde(skip)]
    status: StatusCode,
    /// A stable code, such as `invalid_request`, `unknown_bank` or `no_quorum`.
    pub error: &'static str,
    pub message: String,
}

impl ApiError {
    pub fn new(status: StatusCode, error: &'static str, message: impl Display) -> Self {
        Self {
            status,
            error,
            message: message.to_string(),
        }
    }

    pub fn from_invalid(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_request", message)
    }

    pub fn from_field(field: &str, cause: impl Display) -> Self {
        Self::from_invalid(format_args!("{field}: {cause}"))
    }

    pub fn from_unknown_bank(field: &str, alias: &str) -> Self {
        let message = format!("{field}: {alias:?} is not the name, BIC or member id of a bank");
        Self::new(StatusCode::BAD_REQUEST, "unknown_bank", message)
    }

    pub fn from_limit(name: &str, max_count: usize) -> Self {
        let message = format!("the gateway is at its limit of {max_count} {name}");
        Self::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", message)
    }

    /// Prefixes the message with the path of the object that holds the invalid field.
    pub fn prefix_path(mut self, path: impl Display) -> Self {
        if self.status == StatusCode::BAD_REQUEST {
            self.message = format!("{path}.{}", self.message);
        }
        self
    }
}

impl From<ClientError> for ApiError {
    fn from(error: ClientError) -> Self {
        let status = match error {
            ClientError::CursorBeyondEnd { .. }
            | ClientError::InvalidSelection(_)
            | ClientError::NilTransferId { .. } => StatusCode::BAD_REQUEST,
            ClientError::RolledBack { .. } | ClientError::AmbiguousPosition { .. } => {
                StatusCode::CONFLICT
            }
            _ if error.is_pruned() => StatusCode::SERVICE_UNAVAILABLE,
            _ if error.kind() == ClientErrorKind::Refused => StatusCode::FORBIDDEN,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self::new(status, error.reason(), error)
    }
}

impl From<ImportError> for ApiError {
    fn from(error: ImportError) -> Self {
        match error {
            ImportError::Invalid { .. } => {
                Self::new(StatusCode::BAD_REQUEST, "invalid_file", error)
            }
            ImportError::Io(error) => error.into(),
        }
    }
}

impl From<io::Error> for ApiError {
    fn from(error: io::Error) -> Self {
        let message = format!(
            "the gateway's temporary file failed: {error}; transfers may have been sent, so send \
             the same request again"
        );
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "io_error", message)
    }
}

impl From<StatementError> for ApiError {
    fn from(error: StatementError) -> Self {
        match error {
            StatementError::Client(error) => error.into(),
            StatementError::OpenPeriod { .. } => {
                Self::new(StatusCode::SERVICE_UNAVAILABLE, "period_open", error)
            }
        }
    }
}

impl From<SubmissionError> for ApiError {
    fn from(error: SubmissionError) -> Self {
        match error {
            SubmissionError::File(error) => error.into(),
            SubmissionError::Lookup { source, .. }
            | SubmissionError::DetailsSecret(source)
            | SubmissionError::Read(source) => source.into(),
        }
    }
}

impl From<BytesRejection> for ApiError {
    fn from(rejection: BytesRejection) -> Self {
        Self::new(rejection.status(), "invalid_body", rejection.body_text())
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(&self)).into_response();
        let status = self.status;
        // `/v1/messages` replaces the body with the same error in ISO 20022.
        response.extensions_mut().insert(self);
        let (name, value) = match status {
            StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, "Bearer"),
            StatusCode::TOO_MANY_REQUESTS => (header::RETRY_AFTER, "1"),
            _ => return response,
        };
        response
            .headers_mut()
            .insert(name, HeaderValue::from_static(value));
        response
    }
}
