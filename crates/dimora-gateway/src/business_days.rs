//! The settlement date of a transfer is the business day of its block, whose close holds it.

use std::sync::{Mutex, PoisonError};

use dimora_client::{Client, ClientError, read_wall_clock};
use dimora_types::{Day, DayStart, Height, select_days};

use crate::report::{Status, TransferReport};

/// The business days of some blocks.
#[derive(Default)]
pub(crate) struct BusinessDays(Vec<DayStart>);

impl BusinessDays {
    pub async fn fetch(client: &Client, heights: &[Height]) -> Result<Self, ClientError> {
        match (heights.iter().min(), heights.iter().max()) {
            (Some(first), Some(last)) => client.fetch_business_days(*first, *last).await.map(Self),
            _ => Ok(Self::default()),
        }
    }

    /// Returns `None` for a block from before rule version 4.
    pub fn find_day(&self, height: Height) -> Option<Day> {
        select_days(&self.0, height, height)
            .first()
            .map(|it| it.day)
    }
}

/// Sets the `settlement_day` of each settled transfer. A status is worth more than its date, so a
/// failure leaves the dates out.
pub(crate) async fn add_settlement_days(client: &Client, mut reports: Vec<&mut TransferReport>) {
    reports.retain(|report| report.status == Status::Settled);
    let heights: Vec<_> = reports.iter().filter_map(|report| report.height).collect();
    let days = (BusinessDays::fetch(client, &heights).await).unwrap_or_default();
    for report in reports {
        report.settlement_day = report.height.and_then(|height| days.find_day(height));
    }
}

/// The open business day, as last read.
#[derive(Default)]
pub struct OpenDay(Mutex<Option<Day>>);

impl OpenDay {
    /// No cut-off opens a day earlier than two dates ahead, so a later one was an error of the clocks.
    pub fn get_known_day(&self) -> Option<Day> {
        let last_day = Day::from_time(read_wall_clock()).next().next();
        let day = *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        day.filter(|day| *day <= last_day)
    }

    /// An idle ledger closes a day only in its next block, which the ordered read causes.
    pub async fn read_day(&self, client: &Client) -> Result<Option<Day>, ClientError> {
        let height = client.get_accounts().await?.height();
        let day = BusinessDays::fetch(client, &[height])
            .await?
            .find_day(height);
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = day;
        Ok(day)
    }
}
