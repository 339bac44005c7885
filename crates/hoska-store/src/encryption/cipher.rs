//! AES-256-XTS over the bytes of a file, as in disk encryption.

use aes::Aes256;
use aes::cipher::KeyInit;
use xts_mode::{Xts128, get_tweak_default};
use zeroize::Zeroizing;

/// XTS encrypts each block by itself, so a write changes no other, and a block never spans two sectors.
pub(super) const BLOCK_LENGTH: usize = 16;
/// The bytes under one tweak. A short write encrypts up to this many in vain, and each costs one more block.
pub(super) const UNIT_LENGTH: usize = 256;

/// Separates the tweaks of a database from those of its journals.
#[derive(Clone, Copy)]
pub(super) enum FileKind {
    Database,
    Wal,
    Other,
}

pub(super) struct Cipher(Xts128<Aes256>);

impl Cipher {
    pub fn new(key: &[u8; 32]) -> Self {
        let derive_cipher =
            |context| Aes256::new((&*Zeroizing::new(blake3::derive_key(context, key))).into());
        Self(Xts128::new(
            derive_cipher("hoska v1 store data key"),
            derive_cipher("hoska v1 store tweak key"),
        ))
    }

    /// `offset` must be at the start of a unit, and `bytes` must be whole blocks.
    pub fn encrypt(&self, kind: FileKind, offset: u64, bytes: &mut [u8]) {
        for (unit, index) in bytes.chunks_mut(UNIT_LENGTH).zip(get_first_index(kind, offset)..) {
            self.0.encrypt_sector(unit, get_tweak_default(index));
        }
    }

    /// The inverse of [`Self::encrypt`]. A block of zeros was never written, and stays one.
    pub fn decrypt(&self, kind: FileKind, offset: u64, bytes: &mut [u8]) {
        for (unit, index) in bytes.chunks_mut(UNIT_LENGTH).zip(get_first_index(kind, offset)..) {
            let mut holes = [false; UNIT_LENGTH / BLOCK_LENGTH];
            for (is_hole, block) in holes.iter_mut().zip(unit.as_chunks::<BLOCK_LENGTH>().0) {
                *is_hole = *block == [0; BLOCK_LENGTH];
            }
            self.0.decrypt_sector(unit, get_tweak_default(index));
            for (block, _) in
                unit.chunks_mut(BLOCK_LENGTH).zip(holes).filter(|(_, is_hole)| *is_hole)
            {
                block.fill(0);
            }
        }
    }
}

fn get_first_index(kind: FileKind, offset: u64) -> u128 {
    (kind as u128) << 64 | u128::from(offset / UNIT_LENGTH as u64)
}
