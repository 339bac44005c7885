//! Fixed-size identifiers. Each is lowercase hexadecimal in text and raw bytes on the wire.

use std::fmt;

use serde::de::{self, Deserialize, Deserializer, SeqAccess, Visitor};
use serde::ser::{SerializeTuple, Serializer};

#[doc(hidden)]
pub use serde as __serde;
#[cfg(feature = "openapi")]
#[doc(hidden)]
pub use utoipa as __utoipa;

/// Text that is not an identifier of the expected length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid ID: expected {digit_count} hexadecimal digits")]
pub struct ParseIdError {
    digit_count: usize,
}

// A `cfg` inside `define_id!` would test the features of the calling crate, so there are two macros.
#[cfg(feature = "openapi")]
#[doc(hidden)]
#[macro_export]
macro_rules! implement_id_schema {
    ($name:ident, $length:expr) => {
        const _: () = {
            use $crate::id::__utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};

            impl $crate::id::__utoipa::PartialSchema for $name {
                fn schema() -> RefOr<Schema> {
                    let pattern = format!("^[0-9a-f]{{{}}}$", 2 * $length);
                    ObjectBuilder::new().schema_type(Type::String).pattern(Some(pattern)).into()
                }
            }

            impl $crate::id::__utoipa::ToSchema for $name {}
        };
    };
}

#[cfg(not(feature = "openapi"))]
#[doc(hidden)]
#[macro_export]
macro_rules! implement_id_schema {
    ($name:ident, $length:expr) => {};
}

/// Defines a newtype over a byte array, with hexadecimal text and serde implementations.
#[macro_export]
macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident, $length:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $length]);

        $crate::implement_id_schema!($name, $length);

        impl ::std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut ::std::fmt::Formatter<'_>) -> ::std::fmt::Result {
                $crate::id::format_hex(&self.0, formatter)
            }
        }

        impl ::std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut ::std::fmt::Formatter<'_>) -> ::std::fmt::Result {
                write!(formatter, "{}({self})", stringify!($name))
            }
        }

        impl ::std::str::FromStr for $name {
            type Err = $crate::id::ParseIdError;

            fn from_str(text: &str) -> ::std::result::Result<Self, Self::Err> {
                $crate::id::parse_hex(text).map(Self)
            }
        }

        impl $crate::id::__serde::Serialize for $name {
            fn serialize<S: $crate::id::__serde::Serializer>(
                &self,
                serializer: S,
            ) -> ::std::result::Result<S::Ok, S::Error> {
                $crate::id::serialize(&self.0, serializer)
            }
        }

        impl<'de> $crate::id::__serde::Deserialize<'de> for $name {
            fn deserialize<D: $crate::id::__serde::Deserializer<'de>>(
                deserializer: D,
            ) -> ::std::result::Result<Self, D::Error> {
                $crate::id::deserialize(deserializer).map(Self)
            }
        }
    };
}

define_id!(
    /// The [`KeyPrefix`] of an event's key, then 28 bytes of the BLAKE3 hash of its envelope.
    EventId,
    32
);
define_id!(
    /// The first bytes of every ID under one key. They keep those IDs adjacent in every index.
    KeyPrefix,
    4
);
define_id!(
    /// The first bytes of an [`EventId`]: enough to announce or request an event within a topic.
    ShortId,
    12
);
define_id!(
    /// A unit of storage and subscription: a group (the ID of its create event) or an inbox.
    Topic,
    32
);
define_id!(
    /// Selects the wraps of a key event that may be for one device. Distinct devices can share one.
    WrapHint,
    4
);

impl EventId {
    /// Returns the prefix that this ID shares with its key event.
    pub fn key_prefix(&self) -> KeyPrefix {
        KeyPrefix(std::array::from_fn(|index| self.0[index]))
    }

    /// Abbreviates the ID.
    pub fn to_short(&self) -> ShortId {
        ShortId(std::array::from_fn(|index| self.0[index]))
    }

    /// Returns the ID that a replica lists in place of this one while its copy is damaged.
    pub fn to_placeholder(&self) -> Self {
        Self(self.0.map(|byte| !byte))
    }

    /// Returns the lowest and highest IDs that start with `prefix`.
    pub fn bound_prefix(prefix: &[u8]) -> (Self, Self) {
        let pad = |filler| Self(std::array::from_fn(|index| *prefix.get(index).unwrap_or(&filler)));
        (pad(0x00), pad(0xff))
    }
}

impl From<EventId> for Topic {
    fn from(create_id: EventId) -> Self {
        Self(create_id.0)
    }
}

#[doc(hidden)]
pub fn format_hex(bytes: &[u8], formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
    let mut digits = [0; 64];
    for chunk in bytes.chunks(digits.len() / 2) {
        let digits = &mut digits[..2 * chunk.len()];
        hex::encode_to_slice(chunk, digits).map_err(|_| fmt::Error)?;
        formatter.write_str(str::from_utf8(digits).map_err(|_| fmt::Error)?)?;
    }
    Ok(())
}

#[doc(hidden)]
pub fn parse_hex<const N: usize>(text: &str) -> Result<[u8; N], ParseIdError> {
    let mut bytes = [0; N];
    hex::decode_to_slice(text, &mut bytes).map_err(|_| ParseIdError { digit_count: 2 * N })?;
    Ok(bytes)
}

/// Serializes a byte array like an identifier, for `#[serde(with = "crate::id")]`.
pub fn serialize<S: Serializer, const N: usize>(
    bytes: &[u8; N],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    if serializer.is_human_readable() {
        return serializer.collect_str(&fmt::from_fn(|formatter| format_hex(bytes, formatter)));
    }
    let mut tuple = serializer.serialize_tuple(N)?;
    bytes.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
    tuple.end()
}

/// The inverse of [`serialize`].
pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(
    deserializer: D,
) -> Result<[u8; N], D::Error> {
    struct ArrayVisitor<const N: usize>;

    impl<'de, const N: usize> Visitor<'de> for ArrayVisitor<N> {
        type Value = [u8; N];

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(formatter, "{N} bytes")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<[u8; N], A::Error> {
            let mut bytes = [0; N];
            for (index, byte) in bytes.iter_mut().enumerate() {
                *byte = sequence
                    .next_element()?
                    .ok_or_else(|| de::Error::invalid_length(index, &self))?;
            }
            Ok(bytes)
        }
    }

    if deserializer.is_human_readable() {
        parse_hex(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    } else {
        deserializer.deserialize_tuple(N, ArrayVisitor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn ids_are_hexadecimal_in_text_and_raw_on_the_wire() {
        let hint = WrapHint([0x01, 0xab, 0x00, 0xff]);
        assert_eq!(serde_json::to_string(&hint).unwrap(), r#""01ab00ff""#);
        assert_eq!("01AB00ff".parse(), Ok(hint));
        assert_eq!(codec::encode(&hint), hint.0);
        assert_eq!(codec::decode(&hint.0), Ok(hint));
    }

    #[test]
    fn parse_error_names_the_expected_length() {
        let error = "01ab".parse::<EventId>().unwrap_err();
        assert_eq!(error.to_string(), "invalid ID: expected 64 hexadecimal digits");
    }
}
