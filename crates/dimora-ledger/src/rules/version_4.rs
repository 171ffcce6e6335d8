//! Rule version 4.

use super::{CURRENT, Rules};

pub(super) const RULES: Rules = CURRENT;
