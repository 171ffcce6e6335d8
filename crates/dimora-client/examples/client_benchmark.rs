//! Measures one bank's client: its rate and its processor time per request, with live signing and
//! receipt checks. Each request has one transfer. It runs on Linux.
//!
//! `cargo run --release -p dimora-client --example client_benchmark -- THREAD_COUNT`
//!
//! The 13 nodes are imitations on threads of their own. They check and execute nothing, so that the
//! client is the limit, and answer every 10 ms with real proofs from a tree of 4,096 leaves or more.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use dimora_client::{Client, ClientConfig, ClusterContext, read_wall_clock};
use dimora_ledger::testing::{TestCluster, build_test_status, derive_test_key};
use dimora_transport::{Acceptor, TransportError};
use dimora_types::*;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};

const NODE_COUNT: u8 = 13;
const BLOCK_INTERVAL: Duration = Duration::from_millis(10);
const MIN_LEAF_COUNT: usize = 4096;
const TASKS_PER_THREAD: usize = 2048;
const WARM_UP_DURATION: Duration = Duration::from_secs(2);
const MEASURED_DURATION: Duration = Duration::from_secs(3);

struct ImitatedCluster {
    file: ClusterFile,
    keys: Vec<SecretKey>,
    last_height: AtomicU64,
}

impl ImitatedCluster {
    async fn start() -> std::io::Result<ClusterFile> {
        let mut spec = TestCluster::build_spec(NODE_COUNT, 2);
        let mut listeners = Vec::new();
        for node in &mut spec.nodes {
            let listener = TcpListener::bind("127.0.0.1:0").await?;
            node.address = listener.local_addr()?.to_string();
            listeners.push(listener);
        }
        let nodes = (0..NODE_COUNT).map(NodeId);
        let cluster = Arc::new(Self {
            file: TestCluster::from_spec(spec).file,
            keys: (nodes.clone().map(Submitter::Node).map(derive_test_key)).collect(),
            last_height: AtomicU64::new(0),
        });
        for (listener, node) in listeners.into_iter().zip(nodes) {
            let cluster = cluster.clone();
            tokio::spawn(async move {
                while let Ok((socket, _)) = listener.accept().await {
                    tokio::spawn(cluster.clone().serve_connection(node, socket));
                }
            });
        }
        Ok(cluster.file.clone())
    }

    async fn serve_connection(
        self: Arc<Self>,
        node: NodeId,
        socket: TcpStream,
    ) -> Result<(), TransportError> {
        socket.set_nodelay(true)?;
        let key = Arc::new(self.keys[node.index()].clone());
        let acceptor = Acceptor::new(*self.file.cluster_id(), key);
        let incoming = acceptor.accept(socket, async {}).await?;
        let mut connection = incoming.admit(MAX_CLIENT_MESSAGE_BYTES).await?;
        let mut blocks = tokio::time::interval(BLOCK_INTERVAL);
        let mut digests = Vec::new();
        loop {
            let response = tokio::select! {
                message = connection.reader.read_message() => match message? {
                    ClientMessage::Submit { request, .. } => {
                        digests.push(request.digest());
                        continue;
                    }
                    ClientMessage::FollowUpdates { .. } => continue,
                    ClientMessage::Query { id, .. } => {
                        let status = build_test_status(node, read_wall_clock());
                        NodeMessage::Answer { id, result: Ok(Answer::Status(status.into())) }
                    }
                    ClientMessage::Barrier { offset } => NodeMessage::Barrier { offset },
                    ClientMessage::Ping => NodeMessage::Pong { refusal: None },
                },
                _ = blocks.tick() => {
                    for chunk in std::mem::take(&mut digests).chunks(MAX_PROOF_COUNT) {
                        connection.writer.queue_message(&self.certify_requests(node, chunk));
                    }
                    connection.writer.flush().await?;
                    continue;
                }
            };
            connection.writer.write_message(&response).await?;
        }
    }

    fn certify_requests(&self, lane: NodeId, digests: &[Digest]) -> NodeMessage {
        let height = self.last_height.fetch_add(1, Ordering::Relaxed) + 1;
        let outcome =
            Outcome::Transfers(vec![TransferResult::new(TransferStatus::Settled, height)]);
        let hash_leaf = |digest| hash_outcome(digest, lane, &outcome);
        let mut leaves: Vec<_> = digests.iter().map(hash_leaf).collect();
        leaves.resize(leaves.len().max(MIN_LEAF_COUNT), Digest::default());
        let tree = MerkleTree::build(leaves);
        let header = BlockHeader {
            height,
            time: read_wall_clock(),
            chain_hash: Digest::default(),
            state_hash: Digest::default(),
            outcome_root: tree.root(),
        };
        let committee = self.file.committee();
        let message = header.compute_signing_digest(committee.cluster_id());
        let sign_reply = |node: NodeId| ReplySignature {
            node,
            signature: self.keys[node.index()].sign(&message),
        };
        let signers = committee.nodes().take(committee.weak_quorum());
        let replies = signers.map(sign_reply).collect();
        let build_proof = |(index, digest): (usize, &Digest)| OutcomeProof {
            request_digest: *digest,
            lane,
            outcome: outcome.clone(),
            path: tree
                .get_path_after(index, index.checked_sub(1))
                .expect("each digest has a leaf"),
        };
        NodeMessage::Receipts {
            certificate: Arc::new(BlockCertificate { header, replies }),
            proofs: digests.iter().enumerate().map(build_proof).collect(),
        }
    }
}

async fn send_transfers(client: Client, receipt_count: Arc<AtomicU64>) {
    let (payee, amount) = (BankId(2), Amount(1));
    loop {
        let id = TransferId::generate();
        let transfer = Transfer::new(id, payee, amount, Currency::EUR, read_wall_clock());
        if client.send_transfer(transfer).await.is_ok() {
            receipt_count.fetch_add(1, Ordering::Relaxed);
        }
    }
}

/// Returns the time per signature while `thread_count` threads do nothing else, which bounds the client's.
fn measure_signing_time(thread_count: usize) -> Duration {
    const SIGNATURE_COUNT: u32 = 20_000;
    let sign_all = || {
        let key = SecretKey::generate();
        let started_at = Instant::now();
        for index in 0..SIGNATURE_COUNT {
            std::hint::black_box(key.sign(&Digest([index as u8; 32])));
        }
        started_at.elapsed() / SIGNATURE_COUNT
    };
    let threads = Vec::from_iter((0..thread_count).map(|_| std::thread::spawn(sign_all)));
    let times = threads.into_iter().filter_map(|it| it.join().ok());
    times.sum::<Duration>() / thread_count as u32
}

/// Returns the processor time of the threads that are named `client`.
fn read_client_cpu_time() -> std::io::Result<Duration> {
    let mut total = Duration::ZERO;
    for entry in std::fs::read_dir("/proc/self/task")? {
        let directory = entry?.path();
        if std::fs::read_to_string(directory.join("comm"))?.trim() == "client" {
            let fields = std::fs::read_to_string(directory.join("schedstat"))?;
            let time_ns = fields.split(' ').next().unwrap_or_default().parse();
            total += Duration::from_nanos(time_ns.map_err(std::io::Error::other)?);
        }
    }
    Ok(total)
}

fn start_runtime(name: &str, thread_count: usize) -> std::io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(thread_count).thread_name(name);
    builder.enable_all().build()
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = std::env::args().nth(1);
    let thread_count: usize = argument.ok_or("expected THREAD_COUNT")?.parse()?;
    let signing_time = measure_signing_time(thread_count);
    let node_runtime = start_runtime("node", 5)?;
    let context = ClusterContext::new(node_runtime.block_on(ImitatedCluster::start())?);
    let client_runtime = start_runtime("client", thread_count)?;
    let _runtime_guard = client_runtime.enter();
    let key = derive_test_key(Submitter::Bank(BankId(1)));
    let client = Client::new(context, key, ClientConfig::default())?;
    // Until this has succeeded, the client checks each receipt twice.
    client_runtime.block_on(client.update_cluster())?;
    let receipt_count = Arc::new(AtomicU64::new(0));
    for _ in 0..thread_count * TASKS_PER_THREAD {
        tokio::spawn(send_transfers(client.clone(), receipt_count.clone()));
    }

    std::thread::sleep(WARM_UP_DURATION);
    receipt_count.store(0, Ordering::Relaxed);
    let (started_at, initial_cpu_time) = (Instant::now(), read_client_cpu_time()?);
    std::thread::sleep(MEASURED_DURATION);
    let request_count = receipt_count.load(Ordering::Relaxed) as f64;
    let cpu_time = read_client_cpu_time()? - initial_cpu_time;
    println!(
        "{thread_count} threads: {:.0} requests/s, {:.1} µs each, and {signing_time:.1?} for a signature alone",
        request_count / started_at.elapsed().as_secs_f64(),
        cpu_time.as_secs_f64() * 1e6 / request_count
    );
    Ok(())
}
