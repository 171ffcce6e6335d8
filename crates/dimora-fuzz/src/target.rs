//! The interface of one fuzz target.

pub struct Target {
    pub name: &'static str,
    /// Panics on a bug. Returns true if the input was accepted.
    pub check_input: fn(&[u8]) -> bool,
    /// Returns inputs that are accepted.
    pub build_seeds: fn() -> Vec<Vec<u8>>,
}
