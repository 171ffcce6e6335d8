//! Runs the production server and fetcher of snapshots over the simulated network.

use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Envelope, Input, Recipient};
use dimora_storage::SnapshotFetcher;
use dimora_types::{NodeId, PeerMessage, StateRequest, StateResponse};

use super::Simulation;
use super::host::Task;
use crate::fault::CrashKind;
use crate::violation::CheckResult;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Simulation {
    pub(super) fn start_fetcher(&mut self, host: usize) {
        let Some(threshold_bytes) = self.config.snapshot_lag_bytes else {
            return;
        };
        let node = self.hosts[host].node;
        let process = self.get_process(host);
        let fetcher = SnapshotFetcher::new(process.reader.clone(), node, threshold_bytes);
        let is_paused = fetcher.should_pause_catch_up(Duration::ZERO);
        process.fetcher = Some(fetcher);
        self.deliver_input(host, Input::PauseCatchUp(is_paused));
        self.schedule_task(host, self.now, Task::PollFetcher);
    }

    pub(super) fn serve_state(
        &mut self,
        host: usize,
        peer: NodeId,
        request: StateRequest,
    ) -> CheckResult {
        let uptime = self.hosts[host].read_clocks(self.now).uptime;
        let process = self.get_process(host);
        process.state_server.expire_offers(uptime);
        let response = process.state_server.serve_request(peer, request, uptime);
        // An idle executor of a real node looks for a requested checkpoint too.
        let result = response.and_then(|it| process.executor.finish_block().map(|()| it));
        match result {
            Ok(Some(response)) => {
                let response = self.hosts[host].adversary.filter_state(response);
                let envelope = Envelope {
                    recipient: Recipient::Node(peer),
                    message: PeerMessage::StateResponse(Arc::new(response)),
                };
                self.send_envelope(host, envelope)
            }
            Ok(None) => Ok(()),
            Err(error) => self.handle_storage_error(host, &error),
        }
    }

    /// Passes the response to the fetcher, if there is one, and carries out the fetcher's next step.
    pub(super) fn advance_fetcher(
        &mut self,
        host: usize,
        response: Option<(NodeId, &StateResponse)>,
    ) -> CheckResult {
        if response.is_none() {
            self.schedule_task(host, self.now + POLL_INTERVAL, Task::PollFetcher);
        }
        let uptime = self.hosts[host].read_clocks(self.now).uptime;
        let Some(fetcher) = &mut self.get_process(host).fetcher else {
            return Ok(());
        };
        let result = response
            .map_or(Ok(()), |(peer, it)| {
                fetcher.handle_response(peer, it, uptime)
            })
            .and_then(|()| fetcher.poll_requests(uptime));
        let is_paused = fetcher.should_pause_catch_up(uptime);
        let is_complete = fetcher.is_complete();
        // A failed write of the checkpoint may still leave it for the next start.
        self.hosts[host].may_have_snapshot |= is_complete || result.is_err();
        let requests = match result {
            Ok(requests) => requests,
            Err(error) => return self.handle_storage_error(host, &error),
        };
        if is_complete {
            self.record.fetched_snapshot_count += 1;
            self.restart_host(host, (CrashKind::Kill, POLL_INTERVAL));
            return Ok(());
        }
        self.deliver_input(host, Input::PauseCatchUp(is_paused));
        for (peer, request) in requests {
            let envelope = Envelope {
                recipient: Recipient::Node(peer),
                message: PeerMessage::StateRequest(request),
            };
            self.send_envelope(host, envelope)?;
        }
        Ok(())
    }
}
