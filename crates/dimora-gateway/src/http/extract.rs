//! Extractors whose rejections are [`ApiError`]s that name the invalid field.

use std::fmt::Display;
use std::str::FromStr;

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use dimora_types::Timestamp;
use serde::de::DeserializeOwned;

use super::error::ApiError;
use crate::time::parse_time;

/// A JSON body, whatever its declared content type.
pub struct JsonBody<T>(pub T);
pub struct Query<T>(pub T);
pub struct Path<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self, ApiError> {
        let body = Bytes::from_request(request, state).await?;
        if !body.trim_ascii_start().starts_with(b"{") {
            return Err(ApiError::from_invalid("the body must be a JSON object"));
        }
        let mut deserializer = serde_json::Deserializer::from_slice(&body);
        let value = serde_path_to_error::deserialize(&mut deserializer);
        let value = value.map_err(ApiError::from_invalid)?;
        deserializer.end().map_err(ApiError::from_invalid)?;
        Ok(Self(value))
    }
}

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        Ok(Self(
            query
                .map_err(|rejection| ApiError::from_invalid(rejection.body_text()))?
                .0,
        ))
    }
}

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        Ok(Self(
            path.map_err(|rejection| ApiError::from_invalid(rejection.body_text()))?
                .0,
        ))
    }
}

pub fn parse_optional<T: FromStr<Err: Display>>(
    field: &str,
    text: Option<&str>,
) -> Result<Option<T>, ApiError> {
    text.map(str::parse)
        .transpose()
        .map_err(|cause| ApiError::from_field(field, cause))
}

pub fn parse_optional_time(field: &str, text: Option<&str>) -> Result<Option<Timestamp>, ApiError> {
    text.map(parse_time)
        .transpose()
        .map_err(|cause| ApiError::from_field(field, cause))
}
