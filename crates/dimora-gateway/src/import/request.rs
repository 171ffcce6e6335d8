//! Seals and sends the instructions of one request, and waits for its instant payments.

use std::time::Duration;

use dimora_client::{DetailsError, Payment};
use dimora_types::Transfer;
use tokio::time::{Instant, sleep};

use crate::outcome_wait::OutcomeWait;
use crate::report::{TransferReport, send_and_report};
use crate::session::BankSession;

const OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(250);
/// An import stops once one request has been refused for this long.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(600);

/// A transfer, and the canonical JSON of its details.
pub type Order = (Transfer, Option<Vec<u8>>);

/// Returns one report per order, and whether they come from a receipt.
pub async fn send_orders(
    session: BankSession,
    orders: Vec<Order>,
    wait_timeout: Option<Duration>,
) -> (Vec<TransferReport>, bool) {
    let ids: Vec<_> = orders.iter().map(|(transfer, _)| transfer.id).collect();
    match seal_orders(&session, orders).await {
        Ok(payments) => send_payments(&session, payments, wait_timeout).await,
        Err(error) => {
            let message: std::sync::Arc<str> = format!("not sent: {error}").into();
            let report = |id| TransferReport::from_failure(id, "not_sent", message.clone());
            (ids.into_iter().map(report).collect(), false)
        }
    }
}

async fn seal_orders(
    session: &BankSession,
    orders: Vec<Order>,
) -> Result<Vec<Payment>, DetailsError> {
    let mut payments = Vec::with_capacity(orders.len());
    for (transfer, details) in orders {
        payments.push(match details {
            Some(details) => session.keyring.seal_payment(transfer, details).await?,
            None => transfer.into(),
        });
    }
    Ok(payments)
}

async fn send_payments(
    session: &BankSession,
    payments: Vec<Payment>,
    wait_timeout: Option<Duration>,
) -> (Vec<TransferReport>, bool) {
    let waits: Vec<_> = (payments.iter())
        .map(|payment| OutcomeWait::for_transfer(session, payment.transfer(), wait_timeout))
        .collect();
    let (mut reports, answer) =
        repeat_while_overloaded(|| send_and_report(session, payments.clone())).await;
    let waits = waits.into_iter().zip(&mut reports);
    let updates: Vec<_> = waits
        .filter_map(|(wait, report)| Some(wait?.update_report(report)))
        .collect();
    futures::future::join_all(updates).await;
    (reports, answer.is_some())
}

/// The import's window waits for this request, so the whole file slows down.
async fn repeat_while_overloaded<T, F: Future<Output = (Vec<TransferReport>, T)>>(
    mut send: impl FnMut() -> F,
) -> (Vec<TransferReport>, T) {
    let deadline = Instant::now() + OVERLOAD_TIMEOUT;
    loop {
        let (reports, answer) = send().await;
        if !reports.iter().any(TransferReport::is_overloaded) || Instant::now() >= deadline {
            return (reports, answer);
        }
        sleep(OVERLOAD_RETRY_DELAY).await;
    }
}

#[cfg(test)]
mod tests {
    use dimora_client::ClientError;

    use super::*;

    #[tokio::test]
    async fn only_an_overload_is_repeated() {
        let mut errors = [
            ClientError::Overloaded,
            ClientError::Closed,
            ClientError::Closed,
        ]
        .iter();
        let (_, remaining_count) = repeat_while_overloaded(|| {
            let report = TransferReport::from_error(Default::default(), errors.next().unwrap());
            std::future::ready((vec![report], errors.len()))
        })
        .await;
        assert_eq!(remaining_count, 1);
    }
}
