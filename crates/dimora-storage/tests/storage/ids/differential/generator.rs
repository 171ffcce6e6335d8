//! Generates operations whose ids, guards, dates and expiries meet at their boundaries.

use dimora_types::*;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

pub const BANK_COUNT: u32 = 2;
pub const DAY_MS: u64 = 86_400_000;

pub struct Generator {
    pub random: StdRng,
    pub window_ms: u64,
    /// Unless it is set, each guard key has one mode, as the bank's programs ensure.
    pub mixes_guard_modes: bool,
    id_count: u64,
    guard_count: u8,
    /// The share of the times that are about a day ahead or more.
    far_per_mille: u32,
    sent: Vec<(BankId, Transfer)>,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        Self {
            window_ms: [1000, 16_000, 60_000][random.random_range(0..3)],
            mixes_guard_modes: random.random_ratio(1, 4),
            id_count: [40, 5000, 100_000][random.random_range(0..3)],
            guard_count: [3, 10, 30][random.random_range(0..3)],
            far_per_mille: [15, 40, 100][random.random_range(0..3)],
            sent: Vec::new(),
            random,
        }
    }

    pub fn draw_chance(&mut self, percent: u32) -> bool {
        self.random.random_ratio(percent, 100)
    }

    pub fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.random.random_range(0..items.len())].clone()
    }

    pub fn generate_bank(&mut self) -> BankId {
        BankId(self.random.random_range(1..=BANK_COUNT))
    }

    /// Counters, random ids and time-ordered ids take different paths through the index.
    fn generate_id(&mut self) -> TransferId {
        let number = self.random.random_range(0..self.id_count);
        let bits = u128::from_be_bytes(hash_value("id", &number).truncate());
        let time_ms = u128::from(1_800_000_000_000 + number * 977);
        let ordered = (time_ms << 80) | (7 << 76) | (2 << 62) | (bits & 0xffff_ffff);
        [number.into(), bits, ordered][number as usize % 3].into()
    }

    fn generate_time(&mut self, now: Timestamp) -> Timestamp {
        let window_ms = self.window_ms;
        if self.random.random_ratio(self.far_per_mille, 1000) {
            let lead_ms = self.choose_item(&[DAY_MS - 5000, 3 * DAY_MS]);
            return Timestamp(now.0 + lead_ms + self.random.random_range(0..4 * window_ms + 9000));
        }
        Timestamp(match self.random.random_range(0..20) {
            0 => now.0 - self.random.random_range(0..3 * window_ms),
            1 => now.0 - window_ms - self.random.random_range(0..20_000) + 2000,
            2 => now.0 - self.random.random_range(0..window_ms),
            3 if self.draw_chance(20) => now.0 + self.random.random_range(0..400_000),
            _ => now.0,
        })
    }

    fn generate_guard(&mut self) -> Guard {
        use GuardMode::{AnyOutcome, CheckOnly, OnSuccess};
        let number = self.random.random_range(0..self.guard_count);
        let modes = [OnSuccess, OnSuccess, AnyOutcome];
        let mode = match self.mixes_guard_modes {
            true => self.choose_item(&modes),
            false => modes[usize::from(number) % modes.len()],
        };
        Guard {
            key: [number; 16],
            value: [self.random.random_range(0..3); 8],
            mode: if self.draw_chance(15) {
                CheckOnly
            } else {
                mode
            },
        }
    }

    fn choose_sent(&mut self, max_age: usize) -> Option<(BankId, Transfer)> {
        let age = self
            .random
            .random_range(0..max_age.min(self.sent.len()).max(1));
        self.sent.iter().rev().nth(age).cloned()
    }

    fn generate_transfer(
        &mut self,
        payer: BankId,
        now: Timestamp,
        has_version_4_rules: bool,
    ) -> Transfer {
        let earlier = self.choose_sent(300);
        if let Some((bank, transfer)) = earlier.clone()
            && bank == payer
            && self.draw_chance(25)
        {
            let later_time = self.generate_time(now);
            return Transfer {
                created_at: self.choose_item(&[transfer.created_at, later_time]),
                ..transfer
            };
        }
        let (id, created_at) = (self.generate_id(), self.generate_time(now));
        let payee = BankId(payer.0 % BANK_COUNT + 1);
        let amount = Amount(self.random.random_range(0..50));
        let mut transfer = Transfer::new(id, payee, amount, Currency::EUR, created_at);
        transfer.is_two_phase = self.draw_chance(45);
        if self.draw_chance(50) {
            let lifetime_ms =
                self.choose_item(&[1, 3000, self.window_ms, 3 * self.window_ms, DAY_MS]);
            transfer.expires_at =
                Some(Timestamp(now.0 + self.random.random_range(0..=lifetime_ms)));
        }
        if !has_version_4_rules {
            return transfer;
        }
        transfer.repeat_checks = RepeatChecks {
            is_undated: self.draw_chance(10),
            guards: [60, 10]
                .map(|percent| self.draw_chance(percent).then(|| self.generate_guard())),
            extra_guards: [None; 2],
            customer_digest: self.draw_chance(10).then(|| self.random.random_range(0..2)),
        };
        if let Some((bank, original)) = earlier
            && bank == payee
            && self.draw_chance(15)
        {
            transfer.is_two_phase = false;
            transfer.amount = Amount(self.choose_item(&[1, original.amount.0.max(1)]));
            transfer.return_of = Some(Return {
                original_id: original.id,
                reason: ReasonCode::UNSPECIFIED,
            });
        }
        transfer
    }

    fn generate_key(&mut self, max_age: usize) -> TransferKey {
        match self.choose_sent(max_age) {
            Some((payer, Transfer { id, .. })) => TransferKey { payer, id },
            None => TransferKey {
                payer: self.generate_bank(),
                id: self.generate_id(),
            },
        }
    }

    pub fn generate_operation(
        &mut self,
        bank: BankId,
        now: Timestamp,
        has_version_4_rules: bool,
    ) -> Operation {
        match self.random.random_range(0..10) {
            0..=3 => {
                let generate_resolution = |_| Resolution {
                    key: self.generate_key(20),
                    decision: self.choose_item(&[
                        Decision::Accept,
                        Decision::Reject,
                        Decision::Reject,
                        Decision::Reject,
                    ]),
                    created_at: now,
                };
                Operation::Resolve((0..12).map(generate_resolution).collect())
            }
            4 => Operation::Query {
                nonce: self.random.random(),
                query: Query::Transfer(self.generate_key(1000)),
            },
            _ => {
                let mut transfers = Vec::<Transfer>::new();
                for _ in 0..self.random.random_range(1..=3) {
                    let transfer = self.generate_transfer(bank, now, has_version_4_rules);
                    if let Some(previous) = transfers.last_mut() {
                        let has_return = previous.return_of.or(transfer.return_of).is_some();
                        previous.is_linked = !has_return && self.draw_chance(10);
                    }
                    self.sent.push((bank, transfer.clone()));
                    transfers.push(transfer);
                }
                Operation::Transfers(transfers)
            }
        }
    }
}
