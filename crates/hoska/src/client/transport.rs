//! Authenticated HTTP requests to one device.

use std::io::Read;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use ureq::http::{Method, Request, Response, header, request};
use ureq::{Agent, AsSendBody, Body};

use crate::endpoint::Endpoint;
use crate::{Error, ErrorBody, ErrorCode};

/// The longest silence of a device, except in a request that reads or writes the whole store.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone)]
pub(super) struct Transport {
    agent: Agent,
    pub endpoint: Endpoint,
}

impl Transport {
    pub fn new(endpoint: Endpoint) -> Self {
        Self::with_read_timeout(endpoint, Some(IDLE_TIMEOUT))
    }

    /// Returns a transport for a request whose duration grows with the store. The device is a local
    /// process, so its end closes the connection.
    pub fn without_read_timeout(&self) -> Self {
        Self::with_read_timeout(self.endpoint.clone(), None)
    }

    fn with_read_timeout(endpoint: Endpoint, read_timeout: Option<Duration>) -> Self {
        let config = Agent::config_builder()
            // A proxy from the environment would receive the token and plaintext.
            .proxy(None)
            .http_status_as_error(false)
            .timeout_per_read(read_timeout)
            .timeout_per_write(Some(IDLE_TIMEOUT));
        Self { agent: config.build().new_agent(), endpoint }
    }

    pub fn build_request(&self, method: Method, path: &str) -> request::Builder {
        Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.endpoint.url))
            .header(header::AUTHORIZATION, format!("Bearer {}", self.endpoint.token))
    }

    /// Returns the response if its status is 2xx, and otherwise the error in its body.
    pub fn send_request(
        &self,
        request: request::Builder,
        body: impl AsSendBody,
    ) -> Result<Response<Body>, Error> {
        let request = request.body(body).map_err(Error::invalid_argument)?;
        let response = self.agent.run(request).map_err(|error| {
            let message = format!("request to the device at {} failed: {error}", self.endpoint.url);
            Error::new(ErrorCode::Unavailable, message)
        })?;
        if response.status().is_success() {
            Ok(response)
        } else {
            Err(parse_response::<ErrorBody>(response)?.error)
        }
    }

    pub fn send_json(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<Response<Body>, Error> {
        let body = serde_json::to_vec(body).map_err(Error::invalid_argument)?;
        let request = self.build_request(method, path);
        self.send_request(request.header(header::CONTENT_TYPE, "application/json"), body)
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        parse_response(self.send_request(self.build_request(Method::GET, path), ())?)
    }

    pub fn get_bytes(&self, path: &str) -> Result<Vec<u8>, Error> {
        read_body(self.send_request(self.build_request(Method::GET, path), ())?)
    }

    pub fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, Error> {
        parse_response(self.send_json(Method::POST, path, body)?)
    }

    pub fn delete(&self, path: &str) -> Result<Response<Body>, Error> {
        self.send_request(self.build_request(Method::DELETE, path), ())
    }
}

pub(super) fn parse_response<T: DeserializeOwned>(response: Response<Body>) -> Result<T, Error> {
    // serde_json parses a reader one byte at a time.
    parse_json(&read_body(response)?)
}

pub(super) fn parse_json<T: DeserializeOwned>(json: &[u8]) -> Result<T, Error> {
    // One check of the whole text is faster than one for each string.
    let json = str::from_utf8(json).map_err(describe_invalid_response)?;
    serde_json::from_str(json).map_err(describe_invalid_response)
}

pub(super) fn read_body(response: Response<Body>) -> Result<Vec<u8>, Error> {
    let mut body = Vec::new();
    response.into_body().into_reader().read_to_end(&mut body).map_err(describe_invalid_response)?;
    Ok(body)
}

pub(super) fn describe_invalid_response(error: impl std::fmt::Display) -> Error {
    Error::new(ErrorCode::Unavailable, format_args!("cannot read the device's response: {error}"))
}
