//! Seeded generators, and the distributions that a schedule draws from.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::clock::Micros;

/// Returns a generator for one purpose, so that changing one part of a scenario keeps the others.
pub fn derive_rng(seed: u64, purpose: &str, index: u64) -> StdRng {
    let material = [seed.to_be_bytes(), index.to_be_bytes()];
    StdRng::from_seed(blake3::derive_key(purpose, material.as_flattened()))
}

/// Draws from the exponential distribution with `mean`.
pub fn draw_exponential(rng: &mut StdRng, mean: f64) -> f64 {
    -(1.0 - rng.random::<f64>()).ln() * mean
}

/// Draws the times of a Poisson process with `rate` per second.
pub fn draw_arrivals(rng: &mut StdRng, rate: f64, duration_s: f64) -> Vec<Micros> {
    let times =
        std::iter::repeat_with(|| draw_exponential(rng, 1.0 / rate)).scan(0.0, |sum, gap| {
            *sum += gap;
            Some(*sum)
        });
    times.take_while(|&time| time < duration_s).map(crate::clock::to_micros).collect()
}

/// Draws indexes with probabilities proportional to their weights.
pub struct Weights {
    cumulative: Vec<f64>,
}

impl Weights {
    pub fn new(weights: impl IntoIterator<Item = f64>) -> Self {
        let sums = weights.into_iter().scan(0.0, |sum, weight| {
            *sum += weight;
            Some(*sum)
        });
        Self { cumulative: sums.collect() }
    }

    pub fn draw(&self, rng: &mut StdRng) -> usize {
        self.draw_below(rng, self.cumulative.len())
    }

    /// Draws one of the first `count` indexes.
    pub fn draw_below(&self, rng: &mut StdRng, count: usize) -> usize {
        let point = rng.random::<f64>() * self.cumulative[count - 1];
        self.cumulative[..count - 1].partition_point(|&sum| sum <= point)
    }
}

pub fn iter_zipf_weights(count: usize, exponent: f64) -> impl Iterator<Item = f64> + Clone {
    (1..=count).map(move |rank| (rank as f64).powf(-exponent))
}
