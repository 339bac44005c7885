//! The stored values of `unchecked_grants.is_blocking`. A complete lookup has no row.

use hoska_sync::store::LookupOutcome;
use rusqlite::types::{Assign, FromSql, FromSqlError, FromSqlResult, ToSql, ValueRef};

/// What a group's outbox does about a lookup that is not complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LookupState {
    /// It does not wait.
    Background = 0,
    /// It waits, because no attempt has ended.
    Awaited = 1,
    /// The relays that the device reaches could not complete it.
    TimedOut = 2,
    /// The user has chosen not to wait, also for its repetitions.
    Waived = 3,
}

impl LookupState {
    /// Returns `None` for a complete lookup.
    pub fn from_outcome(outcome: Option<LookupOutcome>) -> Option<Self> {
        match outcome {
            None => Some(Self::Awaited),
            Some(LookupOutcome::Partial) => Some(Self::TimedOut),
            Some(LookupOutcome::Waived) => Some(Self::Waived),
            Some(LookupOutcome::Complete) => None,
        }
    }

    /// Returns `None` while no attempt has ended.
    pub fn to_outcome(self) -> Option<LookupOutcome> {
        match self {
            Self::Awaited => None,
            Self::Background | Self::TimedOut => Some(LookupOutcome::Partial),
            Self::Waived => Some(LookupOutcome::Waived),
        }
    }
}

impl ToSql for LookupState {
    fn to_sql(&self, target: Assign<'_>) -> rusqlite::Result<()> {
        (*self as u8).to_sql(target)
    }
}

impl FromSql for LookupState {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
        let number = value.as_i64()?;
        let states = [Self::Background, Self::Awaited, Self::TimedOut, Self::Waived];
        states.into_iter().find(|it| *it as i64 == number).ok_or(FromSqlError::OutOfRange(number))
    }
}
