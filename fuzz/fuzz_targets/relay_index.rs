#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| hoska_fuzz::run_target("relay_index", input));
