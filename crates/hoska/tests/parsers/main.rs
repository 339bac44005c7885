//! Runs every fuzz target on seeded mutations of valid input. `fuzz/` runs the same targets under
//! libFuzzer.
#![allow(clippy::unwrap_used)]

mod targets;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

fn mutate(input: &mut Vec<u8>, rng: &mut StdRng) {
    let position = rng.random_range(0..=input.len());
    let end = input.len().min(position + rng.random_range(1..40));
    match (rng.random_range(0..6), input.get_mut(position)) {
        (0, Some(byte)) => *byte ^= 1 << rng.random_range(0..8),
        (1, Some(byte)) => *byte = [0, 1, 2, 0x7f, 0x80, 0xff][rng.random_range(0..6)],
        (2, _) => input.truncate(position),
        (3, _) => drop(input.drain(position..end)),
        // The largest 32-bit varint, as a length or an index.
        (4, _) => drop(input.splice(position..position, [0xff, 0xff, 0xff, 0xff, 0x0f])),
        _ => drop(input.splice(position..position, input[position..end].to_vec())),
    }
}

fn run_mutations(targets: &[targets::Target], mutation_count: usize) {
    let mut rng = StdRng::seed_from_u64(1);
    for target in targets {
        let seeds = (target.list_seeds)();
        assert!(seeds.iter().all(|seed| (target.run)(seed).is_some()), "{}", target.name);
        for _ in 0..mutation_count {
            let mut input = seeds.choose(&mut rng).unwrap().clone();
            (0..rng.random_range(1..4)).for_each(|_| mutate(&mut input, &mut rng));
            (target.run)(&input);
        }
    }
}

#[test]
fn parsers_accept_valid_input_and_survive_mutations() {
    run_mutations(&targets::TARGETS, 4000);
}

#[test]
fn relays_and_devices_survive_a_mutated_frame_in_a_session() {
    run_mutations(&targets::SESSION_TARGETS, 100);
}
