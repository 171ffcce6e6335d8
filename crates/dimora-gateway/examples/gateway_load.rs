//! Measures a running gateway with open-loop Poisson load, one transfer per HTTP request.
//!
//! The added latency of a request is the time from its scheduled start to its response, less the
//! ledger's share in `Server-Timing`. So it includes HTTP, batching and this program's own delay.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use axum::body::Body;
use clap::Parser;
use dimora_client::read_wall_clock;
use dimora_gateway::import::generate_dated_id;
use hdrhistogram::Histogram;
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc};

/// The latency of requests in this period is not recorded.
const WARM_UP: Duration = Duration::from_secs(2);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value = "127.0.0.1:8420")]
    address: SocketAddr,
    #[arg(long)]
    token_file: PathBuf,
    #[arg(long, default_value = "bank-2")]
    payee: String,
    #[arg(long, default_value_t = 20_000.0)]
    transfers_per_s: f64,
    #[arg(long, default_value_t = 20)]
    duration_s: u64,
    /// A request that finds them all busy waits, and that counts as added latency
    #[arg(long, default_value_t = 6000)]
    connection_count: usize,
    #[arg(long, default_value_t = 8)]
    thread_count: usize,
}

struct Generator {
    arguments: Arguments,
    authorization: String,
    idle_connections: Mutex<Vec<SendRequest<Body>>>,
    /// One permit per idle connection.
    permits: Semaphore,
}

impl Generator {
    /// Pays 0.01 EUR and returns the ledger's share of the latency.
    async fn send_transfer(&self) -> Result<Duration> {
        let _permit = self.permits.acquire().await?;
        let connection = self.idle_connections.lock().unwrap().pop();
        let mut connection = connection.context("a connection has failed")?;
        let id = generate_dated_id(read_wall_clock());
        let payee = &self.arguments.payee;
        let body = format!(
            r#"{{"id":"{id}","payee":"{payee}","amount":"0.01","currency":"EUR","reference":"{}"}}"#,
            "r".repeat(32)
        );
        let request = hyper::Request::post("/v1/transfers")
            .header("host", "localhost")
            .header("authorization", &self.authorization)
            .body(Body::from(body))?;
        connection.ready().await?;
        let (head, body) = connection.send_request(request).await?.into_parts();
        let body = axum::body::to_bytes(Body::new(body), usize::MAX).await?;
        self.idle_connections.lock().unwrap().push(connection);
        let body = str::from_utf8(&body)?;
        let expected = format!(r#"{{"id":"{id}","status":"settled""#);
        ensure!(body.starts_with(&expected), "HTTP {}: {body}", head.status);
        let timing = head
            .headers
            .get("server-timing")
            .context("no Server-Timing header")?;
        let ledger_ms: f64 = timing.to_str()?.trim_start_matches("ledger;dur=").parse()?;
        Ok(Duration::from_secs_f64(ledger_ms / 1000.0))
    }

    async fn open_connection(&self) -> Result<()> {
        let stream = TcpStream::connect(self.arguments.address).await?;
        stream.set_nodelay(true)?;
        let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        self.idle_connections.lock().unwrap().push(sender);
        self.permits.add_permits(1);
        Ok(())
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let (rate, duration) = (
        arguments.transfers_per_s,
        Duration::from_secs(arguments.duration_s),
    );
    let token = std::fs::read_to_string(&arguments.token_file)?;
    let authorization = format!("Bearer {}", token.trim());
    let generator = Arc::new(Generator {
        arguments,
        authorization,
        idle_connections: Mutex::default(),
        permits: Semaphore::new(0),
    });
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(generator.arguments.thread_count)
        .enable_all()
        .build()?;
    for _ in 0..generator.arguments.connection_count {
        runtime.block_on(generator.open_connection())?;
    }

    let (sender, mut receiver) = mpsc::unbounded_channel();
    let start = Instant::now();
    let mut scheduled = start;
    while scheduled < start + WARM_UP + duration {
        std::thread::sleep(scheduled.saturating_duration_since(Instant::now()));
        let (generator, sender) = (generator.clone(), sender.clone());
        runtime.spawn(async move {
            let result = generator.send_transfer().await;
            sender.send((
                scheduled,
                result.map(|ledger| (scheduled.elapsed(), ledger)),
            ))
        });
        scheduled += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate);
    }
    drop(sender);

    let (mut total_us, mut added_us) = (Histogram::<u64>::new(3)?, Histogram::<u64>::new(3)?);
    let mut errors = Vec::new();
    while let Some((scheduled, result)) = receiver.blocking_recv() {
        match result {
            Ok(_) if scheduled < start + WARM_UP => {}
            Ok((total, ledger)) => {
                total_us.record(total.as_micros() as u64)?;
                added_us.record(total.saturating_sub(ledger).as_micros() as u64)?;
            }
            Err(error) => errors.push(error),
        }
    }
    println!(
        "settled: {:.0} transfers/s",
        total_us.len() as f64 / duration.as_secs_f64()
    );
    for (name, histogram) in [("total", total_us), ("added", added_us)] {
        let [p50, p99, max] =
            [0.5, 0.99, 1.0].map(|q| histogram.value_at_quantile(q) as f64 / 1000.0);
        println!("{name}: p50 {p50:.2} ms, p99 {p99:.2} ms, max {max:.2} ms");
    }
    ensure!(
        errors.is_empty(),
        "{} failed; the first: {}",
        errors.len(),
        errors[0]
    );
    Ok(())
}
