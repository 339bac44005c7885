//! Batch verification of Ed25519 signatures with public keys that are decompressed only once.
//!
//! This is the cofactored batch equation of ZIP-215, which accepts exactly the signatures that
//! single verification accepts. `ed25519_zebra::batch` has the same equation, but decompresses
//! every public key again in every batch; `journal/message-verification.md` compares the two.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use aws_lc_rs::digest::{Context, SHA512};
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::Scalar;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use hoska_wire::signature::{InvalidSignature, PublicKey, Signature};

const COEFFICIENT_CONTEXT: &str = "hoska v1 batch coefficients";

/// The curve point of one public key, once it has been needed. All values compare as equal.
#[derive(Clone, Debug, Default)]
pub(crate) struct CachedPoint(OnceLock<Option<Box<EdwardsPoint>>>);

impl PartialEq for CachedPoint {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for CachedPoint {}

/// A parsed signature. It is valid if `8 (R + k A - s B)` is the identity.
pub(crate) struct Equation {
    signer: PublicKey,
    a: EdwardsPoint,
    r: EdwardsPoint,
    s: Scalar,
    k: Scalar,
}

impl Equation {
    /// Fails if a point is not on the curve or `s` is not canonical. `cache` belongs to `signer`.
    pub(crate) fn parse(
        signer: PublicKey,
        cache: &CachedPoint,
        message: &[u8],
        signature: &Signature,
    ) -> Result<Self, InvalidSignature> {
        let a = cache.0.get_or_init(|| CompressedEdwardsY(signer.0).decompress().map(Box::new));
        let [r_bytes, s_bytes] = [0, 1].map(|half| signature.0.as_chunks::<32>().0[half]);
        let mut hasher = Context::new(&SHA512);
        [&r_bytes, &signer.0, message].iter().for_each(|part| hasher.update(part));
        let hash = hasher.finish().as_ref().try_into().expect("SHA-512 has 64 bytes");
        Ok(Self {
            signer,
            a: *a.as_deref().ok_or(InvalidSignature)?,
            r: CompressedEdwardsY(r_bytes).decompress().ok_or(InvalidSignature)?,
            s: Scalar::from_canonical_bytes(s_bytes).into_option().ok_or(InvalidSignature)?,
            k: Scalar::from_bytes_mod_order_wide(&hash),
        })
    }

    fn is_valid(&self) -> bool {
        let sum = EdwardsPoint::vartime_double_scalar_mul_basepoint(&self.k, &self.a, &-self.s);
        (sum + self.r).mul_by_cofactor().is_identity()
    }
}

/// Returns the indices of the invalid `equations`.
pub(crate) fn find_invalid(equations: &[Equation]) -> Vec<usize> {
    if equations.len() > 1 && are_all_valid(equations) {
        return Vec::new();
    }
    (0..equations.len()).filter(|&index| !equations[index].is_valid()).collect()
}

/// Checks a linear combination with 128-bit coefficients, in which each signer is one term.
///
/// The coefficients are a hash of the whole batch (`k` covers `R`, `A` and the message). So no
/// signer can choose errors that cancel out, and verification needs no source of randomness.
fn are_all_valid(equations: &[Equation]) -> bool {
    let mut transcript = blake3::Hasher::new_derive_key(COEFFICIENT_CONTEXT);
    for equation in equations {
        transcript.update(equation.k.as_bytes()).update(equation.s.as_bytes());
    }
    let mut stream = vec![0; size_of::<u128>() * equations.len()];
    transcript.finalize_xof().fill(&mut stream);

    let mut terms = Vec::with_capacity(2 * equations.len() + 1);
    let mut signer_terms = BTreeMap::new();
    let mut base_coefficient = Scalar::ZERO;
    for (equation, bytes) in equations.iter().zip(stream.as_chunks().0) {
        let z = Scalar::from(u128::from_le_bytes(*bytes));
        terms.push((z, &equation.r));
        signer_terms.entry(equation.signer).or_insert((Scalar::ZERO, &equation.a)).0 +=
            z * equation.k;
        base_coefficient -= z * equation.s;
    }
    terms.extend(signer_terms.into_values());
    terms.push((base_coefficient, &ED25519_BASEPOINT_POINT));
    let (scalars, points) = (terms.iter().map(|term| term.0), terms.iter().map(|term| term.1));
    EdwardsPoint::vartime_multiscalar_mul(scalars, points).mul_by_cofactor().is_identity()
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use hoska_wire::signature::{SigningKey, hash_for_signing};

    use super::*;

    /// Checks each case against `ed25519-zebra`, alone and among valid signatures.
    fn count_valid(cases: impl Iterator<Item = (PublicKey, Signature)>) -> usize {
        let parse = |signer, signature: &Signature| {
            Equation::parse(
                signer,
                &CachedPoint::default(),
                &hash_for_signing("test", &[]),
                signature,
            )
        };
        let key = SigningKey::from_seed(&[1; 32]);
        let check = |(signer, signature): &(PublicKey, Signature)| {
            let expected = signer.verify("test", &[], signature).is_ok();
            let Ok(equation) = parse(*signer, signature) else {
                assert!(!expected);
                return false;
            };
            assert_eq!(equation.is_valid(), expected);
            let valid = parse(key.public_key(), &key.sign("test", &[])).unwrap();
            assert_eq!(are_all_valid(&[valid, equation]), expected);
            expected
        };
        cases.filter(check).count()
    }

    #[test]
    fn verdicts_agree_with_zip_215_for_every_flipped_bit() {
        let key = SigningKey::from_seed(&[2; 32]);
        let flip = |bit: usize| {
            let (mut signer, mut signature) = (key.public_key(), key.sign("test", &[]));
            if let Some(byte) = signer.0.iter_mut().chain(&mut signature.0).nth(bit / 8) {
                *byte ^= 1 << (bit % 8);
            }
            (signer, signature)
        };
        assert_eq!(count_valid((0..=96 * 8).map(flip)), 1, "only the last case is unchanged");
    }

    #[test]
    fn verdicts_agree_with_zip_215_for_small_order_and_non_canonical_points() {
        let mut encodings = EIGHT_TORSION.map(|point| point.compress().0).to_vec();
        // y = p and y = p + 1, which are not canonical.
        for low_byte in [0xed, 0xee] {
            let mut bytes = [0xff; 32];
            (bytes[0], bytes[31]) = (low_byte, 0x7f);
            encodings.push(bytes);
        }
        let cases = encodings.iter().flat_map(|a| {
            encodings.iter().map(|r| {
                let signature = std::array::from_fn(|index| *r.get(index).unwrap_or(&0));
                (PublicKey(*a), Signature(signature))
            })
        });
        assert_eq!(count_valid(cases), 100);
    }

    #[test]
    fn errors_that_cancel_in_a_plain_sum_are_detected() {
        let key = SigningKey::from_seed(&[3; 32]);
        let equations = [Scalar::ONE, -Scalar::ONE].map(|error| {
            let (message, signature) = (hash_for_signing("test", &[]), key.sign("test", &[]));
            let valid =
                Equation::parse(key.public_key(), &CachedPoint::default(), &message, &signature)
                    .unwrap();
            Equation { s: valid.s + error, ..valid }
        });
        assert_eq!(find_invalid(&equations), [0, 1]);
    }
}
