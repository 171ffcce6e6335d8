//! A gateway process on a free port, and an HTTP client for it.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use serde_json::Value;
use ureq::http::{Request, Response};
use ureq::{Agent, Body};

use crate::fixture::Fixture;

/// Dropping it kills the process.
pub struct Gateway {
    pub process: Child,
    pub token: String,
    pub url: String,
    agent: Agent,
}

impl Gateway {
    pub fn start(fixture: &Fixture, bank_number: u32) -> Self {
        Self::start_with_options(fixture, &format!("--key banks/bank-{bank_number}.key"))
    }

    pub fn start_with_options(fixture: &Fixture, options: &str) -> Self {
        Self::start_with_variables(fixture, options, &[])
    }

    pub fn start_with_variables(
        fixture: &Fixture,
        options: &str,
        variables: &[(&str, &Path)],
    ) -> Self {
        let arguments =
            format!("gateway --json --listen 127.0.0.1:0 --cluster cluster.toml {options}");
        let mut command = fixture.build_command(&arguments);
        Self::start_command(fixture, command.envs(variables.iter().copied()))
    }

    pub fn start_command(fixture: &Fixture, command: &mut Command) -> Self {
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(process.stdout.take().unwrap())
            .lines()
            .next()
            .unwrap();
        let announcement: Value = serde_json::from_str(&line.unwrap()).unwrap();
        let token = fixture.read_file(announcement["token_file"].as_str().unwrap());
        let config = Agent::config_builder()
            .http_status_as_error(false)
            .proxy(None);
        Self {
            process,
            token: token.trim().to_owned(),
            url: announcement["url"].as_str().unwrap().to_owned(),
            agent: config
                .timeout_global(Some(Duration::from_secs(60)))
                .build()
                .into(),
        }
    }

    pub fn send_request(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &str,
    ) -> Response<Body> {
        let request = Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.url));
        let request = request.header("authorization", format!("Bearer {}", self.token));
        let request = headers.iter().fold(request, |request, &(name, value)| {
            request.header(name, value)
        });
        match method {
            "GET" => self.agent.run(request.body(()).unwrap()),
            _ => self.agent.run(request.body(body).unwrap()),
        }
        .unwrap()
    }

    #[track_caller]
    pub fn get_json(&self, path: &str, expected_status: u16) -> Value {
        let response = self.send_request("GET", path, &[], "");
        serde_json::from_str(&read_body(response, expected_status)).unwrap()
    }

    #[track_caller]
    pub fn post_json(&self, path: &str, body: &Value, expected_status: u16) -> Value {
        let response = self.send_request("POST", path, &[], &body.to_string());
        serde_json::from_str(&read_body(response, expected_status)).unwrap()
    }

    /// Returns the name, id and data of each server-sent event.
    pub fn watch_credits(
        &self,
        query: &str,
        headers: &[(&str, &str)],
    ) -> impl Iterator<Item = (String, String, Value)> + use<> {
        let events = self.watch_events(&format!("/v1/credits{query}"), headers);
        events.map(|(name, id, data)| (name, id, serde_json::from_str(&data).unwrap()))
    }

    /// Like [`Self::watch_credits`], with the data as text.
    pub fn watch_events(
        &self,
        path: &str,
        headers: &[(&str, &str)],
    ) -> impl Iterator<Item = (String, String, String)> + use<> {
        let response = self.send_request("GET", path, headers, "");
        assert_eq!(response.status(), 200);
        let mut lines = BufReader::new(response.into_body().into_reader())
            .lines()
            .map(Result::unwrap);
        std::iter::from_fn(move || {
            let name = lines.find_map(|line| line.strip_prefix("event: ").map(str::to_owned))?;
            let fields: Vec<_> = lines.by_ref().take_while(|line| !line.is_empty()).collect();
            let get_field = |prefix| fields.iter().find_map(|line| line.strip_prefix(prefix));
            let data = get_field("data: ").unwrap().to_owned();
            Some((name, get_field("id: ").unwrap_or_default().to_owned(), data))
        })
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

#[track_caller]
pub fn read_body(response: Response<Body>, expected_status: u16) -> String {
    let status = response.status();
    let body = response.into_body().read_to_string().unwrap();
    assert_eq!(status, expected_status, "{body}");
    body
}
