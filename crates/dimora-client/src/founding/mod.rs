//! The operators' side of a founding: collect the nodes' nonces, and deliver the signed list.
//!
//! Invariant: nothing is drafted or delivered while a node that answers knows of a ledger. One node's
//! word suffices, because it may hold the last copy. The caller can ignore up to f nodes that lie.

mod error;
mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dimora_dispatch::NodeFailure;
use dimora_types::{
    Answer, ClusterFile, Founder, Founding, FoundingState, NodeId, NodeQuery, SecretKey,
};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

pub use self::error::FoundingError;
use self::survey::{Stage, Survey};
use crate::client::Client;
use crate::config::ClientConfig;
use crate::context::ClusterContext;
use crate::node_queries::build_answer_failure;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The steps of one founding. Each is safe to repeat.
pub struct FoundingRound {
    cluster: Arc<ClusterFile>,
    /// Its `timeout` limits each query to one node.
    pub client_config: ClientConfig,
    /// The limit on each wait for the nodes.
    pub timeout: Duration,
    /// How long the remaining nodes may take to answer once 2f+1 have.
    pub straggler_timeout: Duration,
    /// These nodes are neither asked nor listed.
    pub ignored_nodes: BTreeSet<NodeId>,
}

impl FoundingRound {
    /// Fails if `cluster` itself shows that the ledger exists.
    pub fn check_cluster_file(cluster: &ClusterFile) -> Result<(), FoundingError> {
        match cluster.spec().updates.last() {
            Some(update) => Err(FoundingError::FileHasUpdate {
                sequence: update.command.sequence,
            }),
            None => Ok(()),
        }
    }

    /// # Errors
    /// Those of [`Self::check_cluster_file`].
    pub fn new(cluster: ClusterFile) -> Result<Self, FoundingError> {
        Self::check_cluster_file(&cluster)?;
        Ok(Self {
            cluster: Arc::new(cluster),
            client_config: ClientConfig {
                timeout: Duration::from_secs(5),
                ..ClientConfig::default()
            },
            timeout: Duration::from_secs(60),
            straggler_timeout: Duration::from_secs(5),
            ignored_nodes: BTreeSet::new(),
        })
    }

    /// Drafts, signs and submits a founding, and returns it once the ledger runs. Returns `None` if the
    /// ledger needed no founding.
    pub async fn found_ledger(
        &self,
        operator_keys: &[SecretKey],
    ) -> Result<Option<Founding>, FoundingError> {
        let deadline = Instant::now() + self.timeout;
        loop {
            let Some(survey) = self.wait_for_founders().await? else {
                return Ok(None);
            };
            let mut founding = Founding::new(survey.list_founders());
            for key in operator_keys {
                founding.add_signature(self.cluster.cluster_id(), key);
            }
            founding.verify(&self.cluster)?;
            match self.deliver_until_running(&founding, survey).await {
                Err(FoundingError::Outdated { .. }) if Instant::now() < deadline => {}
                result => return result.map(|()| Some(founding)),
            }
        }
    }

    /// Waits for the nodes, and returns an unsigned founding, or `None` if the ledger runs.
    pub async fn draft_founding(&self) -> Result<Option<Founding>, FoundingError> {
        let founders = self.wait_for_founders().await?;
        Ok(founders.map(|survey| Founding::new(survey.list_founders())))
    }

    /// Delivers `founding` and waits until the ledger runs. Returns false if it ran already.
    pub async fn submit_founding(&self, founding: &Founding) -> Result<bool, FoundingError> {
        founding.verify(&self.cluster)?;
        let Some(survey) = self.wait_for_founders().await? else {
            return Ok(false);
        };
        self.deliver_until_running(founding, survey).await?;
        Ok(true)
    }

    async fn deliver_until_running(
        &self,
        founding: &Founding,
        mut survey: Survey,
    ) -> Result<(), FoundingError> {
        let deadline = Instant::now() + self.timeout;
        loop {
            match survey.assess_stage() {
                Stage::Running => return Ok(()),
                Stage::Ready => self.deliver_founding(founding, &survey).await?,
                Stage::LedgerKnown | Stage::Incomplete => {}
            }
            if Instant::now() >= deadline {
                return Err(survey.build_timeout_error(self.timeout));
            }
            sleep(POLL_INTERVAL).await;
            survey = self.survey_nodes().await;
        }
    }

    /// Returns a survey in [`Stage::Ready`], or `None` if the ledger runs.
    async fn wait_for_founders(&self) -> Result<Option<Survey>, FoundingError> {
        let deadline = Instant::now() + self.timeout;
        let mut stage_start: Option<(Stage, Instant)> = None;
        loop {
            let asked_at = Instant::now();
            let survey = self.survey_nodes().await;
            let stage = survey.assess_stage();
            stage_start.take_if(|(previous_stage, _)| *previous_stage != stage);
            let (_, started_at) = stage_start.get_or_insert((stage, asked_at));
            let is_expired = Instant::now() >= deadline;
            let is_stable = is_expired || started_at.elapsed() >= self.straggler_timeout;
            match stage {
                Stage::Running => return Ok(None),
                Stage::Ready if is_stable || survey.is_complete() => return Ok(Some(survey)),
                // A founding that has just succeeded passes through this stage.
                Stage::LedgerKnown if is_stable => return Err(survey.build_ledger_error()),
                _ if is_expired => return Err(survey.build_timeout_error(self.timeout)),
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// The nodes that `founding` does not list join once f+1 nodes vote. With fewer it must not be
    /// delivered, since they would keep a permission that starts no ledger now.
    async fn deliver_founding(
        &self,
        founding: &Founding,
        survey: &Survey,
    ) -> Result<(), FoundingError> {
        let is_listed = |founder: &Founder| founding.founders.contains(founder);
        let (recipients, unlisted): (Vec<_>, Vec<_>) =
            survey.list_waiting_nodes().partition(is_listed);
        if recipients.len() + survey.count_founded_nodes() < self.cluster.committee().weak_quorum()
        {
            let nodes = unlisted.iter().map(|founder| founder.node).collect();
            return Err(FoundingError::Outdated { nodes });
        }
        let observer = self.create_observer();
        // The next survey shows a failure, and the delivery is then repeated.
        let deliver = |founder: &Founder| {
            observer.query_node(founder.node, NodeQuery::Found(founding.clone()))
        };
        join_all(recipients.iter().map(deliver)).await;
        Ok(())
    }

    async fn survey_nodes(&self) -> Survey {
        let observer = self.create_observer();
        let committee = self.cluster.committee();
        let nodes = (committee.nodes()).filter(|node| !self.ignored_nodes.contains(node));
        let ask_node = async |node| (node, observer.get_founding_state(node).await);
        Survey {
            states: BTreeMap::from_iter(join_all(nodes.map(ask_node)).await),
            quorum: committee.quorum(),
        }
    }

    /// A new client has no back-off, which would delay the answer of a node that has just started.
    fn create_observer(&self) -> Client {
        let context = ClusterContext::new(ClusterFile::clone(&self.cluster));
        Client::new_observer(context, self.client_config.clone())
    }
}

impl Client {
    async fn get_founding_state(&self, node: NodeId) -> Result<FoundingState, NodeFailure> {
        match self.query_node(node, NodeQuery::FoundingState).await? {
            Answer::FoundingState(state) => Ok(state),
            _ => Err(build_answer_failure()),
        }
    }
}
