//! Stored events: their way through the gate, digests, imports and repair.

pub(crate) mod buckets;
pub(crate) mod chains;
pub(crate) mod damage;
pub(crate) mod feed;
pub(crate) mod imports;
pub(crate) mod ingest;
pub(crate) mod notice;
pub(crate) mod records;
pub(crate) mod reevaluation;
pub(crate) mod repair;
pub(crate) mod retention;
pub(crate) mod status;
pub(crate) mod transfer;
pub(crate) mod unverified_imports;
pub(crate) mod verifier;
