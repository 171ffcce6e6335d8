/// The limits on a watchdog's memory. The defaults take about 13 MiB when every table is full.
#[derive(Clone, Debug)]
pub struct WatchdogConfig {
    /// The batches remembered, divided equally among the lanes. At the limit the oldest is
    /// forgotten and its transfer count is estimated.
    pub max_batch_count: usize,
    /// The bank ids remembered for those batches, divided equally among the lanes. At the limit
    /// the oldest batch's ids are forgotten.
    pub max_bank_reference_count: usize,
    /// The timestamps kept per lane. At the limit the oldest stay exact and newer batches get a
    /// later time, which favours the primary.
    pub max_timestamp_count: usize,
    /// Banks with a greater id have no statistics, though findings still name them.
    pub max_bank_id: u32,
}

impl Default for WatchdogConfig {
    fn default() -> Self {
        Self {
            max_batch_count: 32_768,
            max_bank_reference_count: 1 << 20,
            max_timestamp_count: 1024,
            max_bank_id: 65_535,
        }
    }
}
