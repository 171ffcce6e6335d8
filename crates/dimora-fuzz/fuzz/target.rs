//! Runs the target that `DIMORA_FUZZ_TARGET` names.

#![no_main]

use std::sync::LazyLock;

use dimora_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("DIMORA_FUZZ_TARGET").expect("DIMORA_FUZZ_TARGET must be set");
    let target = TARGETS.iter().find(|target| target.name == name);
    target.expect("DIMORA_FUZZ_TARGET must name a target")
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (TARGET.check_input)(input);
});
