//! Measures a running gateway with callers that each send one payment per HTTP request.
//!
//! For instant payments it also plays the payee, which accepts each one that its own gateway delivers.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use axum::body::Body;
use clap::{Parser, ValueEnum};
use dimora_client::read_wall_clock;
use dimora_gateway::time::format_time;
use dimora_types::TransferId;
use futures::StreamExt as _;
use hdrhistogram::Histogram;
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tokio::sync::Mutex;

/// The requests that start in this period are not recorded.
const WARM_UP: Duration = Duration::from_secs(2);
/// With these parties a payment has about 800 bytes of details.
const PARTIES: &str = "<ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Rossi Bakery and Confectionery Srl</Nm><PstlAdr>\
    <StrtNm>Via Giuseppe Garibaldi</StrtNm><BldgNb>112</BldgNb><PstCd>20121</PstCd><TwnNm>Milano</TwnNm>\
    <Ctry>IT</Ctry></PstlAdr></Dbtr><DbtrAcct><Id><IBAN>IT60X0542811101000000123456</IBAN></Id></DbtrAcct>\
    <DbtrAgt><FinInstnId><Nm>bank-1</Nm></FinInstnId></DbtrAgt>\
    <CdtrAgt><FinInstnId><Nm>bank-2</Nm></FinInstnId></CdtrAgt>\
    <Cdtr><Nm>Harbour Estates Property Management GmbH</Nm><PstlAdr><StrtNm>Am Sandtorkai</StrtNm>\
    <BldgNb>41</BldgNb><PstCd>20457</PstCd><TwnNm>Hamburg</TwnNm><Ctry>DE</Ctry></PstlAdr></Cdtr>\
    <CdtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></CdtrAcct><Purp><Cd>RENT</Cd></Purp>\
    <RmtInf><Ustrd>Rent and service charges for the shop and the cellar at Am Sandtorkai 41, \
    January 2027, contract 2019-00457</Ustrd></RmtInf>";

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Format {
    Json,
    Pacs008,
    Instant,
}

#[derive(Parser)]
struct Arguments {
    /// The gateway of bank-1
    #[arg(long)]
    address: SocketAddr,
    /// The gateway of bank-2
    #[arg(long, required_if_eq("format", "instant"))]
    payee_address: Option<SocketAddr>,
    /// The directory with bank-1.token and bank-2.token
    #[arg(long)]
    token_directory: PathBuf,
    #[arg(long)]
    format: Format,
    #[arg(long, default_value_t = 256)]
    caller_count: usize,
    #[arg(long, default_value_t = 10)]
    duration_s: u64,
}

/// A gateway, and its idle connections.
struct Endpoint {
    address: SocketAddr,
    authorization: String,
    idle_connections: Mutex<Vec<SendRequest<Body>>>,
}

impl Endpoint {
    fn new(address: SocketAddr, token_path: &Path) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            address,
            authorization: format!("Bearer {}", std::fs::read_to_string(token_path)?.trim()),
            idle_connections: Mutex::default(),
        }))
    }

    async fn send_request(
        &self,
        method: &str,
        path: &str,
        body: String,
    ) -> Result<(SendRequest<Body>, Body)> {
        let idle_connection = self.idle_connections.lock().await.pop();
        let mut connection = match idle_connection {
            Some(connection) => connection,
            None => {
                let stream = TcpStream::connect(self.address).await?;
                stream.set_nodelay(true)?;
                let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
                tokio::spawn(connection);
                sender
            }
        };
        let request = hyper::Request::builder().method(method).uri(path);
        let request =
            (request.header("host", "localhost")).header("authorization", &self.authorization);
        connection.ready().await?;
        let response = connection
            .send_request(request.body(Body::from(body))?)
            .await?;
        Ok((connection, Body::new(response.into_body())))
    }

    /// Fails unless the answer says that the payment has settled.
    async fn post_payment(&self, path: &str, body: String) -> Result<()> {
        let (connection, body) = self.send_request("POST", path, body).await?;
        let body = axum::body::to_bytes(body, usize::MAX).await?;
        self.idle_connections.lock().await.push(connection);
        let body = str::from_utf8(&body)?;
        ensure!(
            body.contains("<TxSts>ACSC") || body.contains(r#""status":"settled""#),
            "{body}"
        );
        Ok(())
    }
}

fn build_document(name: &str, root: &str, content: &str) -> String {
    let (id, now) = (rand::random::<u64>(), format_time(read_wall_clock()));
    format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:{name}'><{root}><GrpHdr><MsgId>M{id}</MsgId>\
         <CreDtTm>{now}</CreDtTm></GrpHdr>{content}</{root}></Document>"
    )
}

/// Returns the path and the body of a payment of 0.01 EUR.
fn build_payment(format: Format) -> (&'static str, String) {
    let id = TransferId::generate();
    let (path, payment_type) = match format {
        Format::Json => {
            let now = format_time(read_wall_clock());
            let fields = r#""payee":"bank-2","amount":"0.01","currency":"EUR","reference":"Rent""#;
            return (
                "/v1/transfers",
                format!(r#"{{"id":"{id}","created_at":"{now}",{fields}}}"#),
            );
        }
        Format::Pacs008 => ("/v1/messages", ""),
        Format::Instant => (
            "/v1/messages?wait_s=15",
            "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>",
        ),
    };
    let transaction = format!(
        "<CdtTrfTxInf><PmtId><EndToEndId>E{}</EndToEndId><UETR>{id}</UETR></PmtId>{payment_type}\
         <IntrBkSttlmAmt Ccy='EUR'>0.01</IntrBkSttlmAmt>{PARTIES}</CdtTrfTxInf>",
        rand::random::<u64>()
    );
    (
        path,
        build_document("pacs.008.001.08", "FIToFICstmrCdtTrf", &transaction),
    )
}

/// `events` is the payee's feed.
async fn accept_payments(payee: Arc<Endpoint>, events: Body) -> Result<()> {
    let mut chunks = events.into_data_stream();
    let mut unread = Vec::new();
    while let Some(chunk) = chunks.next().await {
        unread.extend_from_slice(&chunk?);
        let length = unread.iter().rposition(|byte| *byte == b'\n').unwrap_or(0);
        let lines = String::from_utf8(unread.drain(..length).collect())?;
        for line in lines.lines().filter(|line| line.contains("<Cd>INST</Cd>")) {
            let message_id = line
                .split("<MsgId>")
                .nth(1)
                .and_then(|rest| rest.split('<').next());
            let group = format!(
                "<OrgnlGrpInfAndSts><OrgnlMsgId>{}</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId>\
                 <GrpSts>ACCP</GrpSts></OrgnlGrpInfAndSts>",
                message_id.context("a message has no MsgId")?
            );
            let decision = build_document("pacs.002.001.10", "FIToFIPmtStsRpt", &group);
            let payee = payee.clone();
            // The payer reports a payment that has not settled.
            tokio::spawn(async move { payee.post_payment("/v1/messages", decision).await });
        }
    }
    Ok(())
}

/// Returns the latency of each payment, in microseconds.
async fn run_caller(
    payer: Arc<Endpoint>,
    format: Format,
    start: Instant,
    end: Instant,
) -> Result<Vec<u64>> {
    // Callers that started together would stay in step with the blocks.
    tokio::time::sleep(WARM_UP.mul_f64(rand::random::<f64>() / 2.0)).await;
    let mut latencies_us = Vec::new();
    while Instant::now() < end {
        let sent_at = Instant::now();
        let (path, body) = build_payment(format);
        payer.post_payment(path, body).await?;
        latencies_us.extend((sent_at >= start).then(|| sent_at.elapsed().as_micros() as u64));
    }
    Ok(latencies_us)
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let payer = Endpoint::new(
        arguments.address,
        &arguments.token_directory.join("bank-1.token"),
    )?;
    if let Some(address) = arguments
        .payee_address
        .filter(|_| arguments.format == Format::Instant)
    {
        let payee = Endpoint::new(address, &arguments.token_directory.join("bank-2.token"))?;
        let (_, events) = payee
            .send_request("GET", "/v1/messages?cursor=now", String::new())
            .await?;
        tokio::spawn(accept_payments(payee, events));
    }
    let start = Instant::now() + WARM_UP;
    let end = start + Duration::from_secs(arguments.duration_s);
    let callers = (0..arguments.caller_count)
        .map(|_| tokio::spawn(run_caller(payer.clone(), arguments.format, start, end)));
    let mut histogram = Histogram::<u64>::new(3)?;
    for latencies_us in futures::future::try_join_all(callers).await? {
        (latencies_us?.into_iter()).try_for_each(|latency_us| histogram.record(latency_us))?;
    }
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|it| histogram.value_at_quantile(it) / 1000);
    let payments_per_s = histogram.len() / arguments.duration_s;
    println!("{payments_per_s} payments/s, p50 {p50} ms, p99 {p99} ms, max {max} ms");
    Ok(())
}
