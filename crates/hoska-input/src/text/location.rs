//! Coordinates as people type them, and as maps and GPS receivers show them.
//!
//! A wrong position sends people to the wrong place, so text with two readings is an error.

use hoska_group::normalize_characters;

use super::{is_enclosing, is_trailing};
use hoska_base::Error;
use hoska_base::model::Location;

const MAX_LENGTH: usize = 256;
const MAX_INTEGER_LENGTH: usize = 3;
const UNIT_MARKS: [char; 3] = ['°', '\'', '"'];
const EXPECTATION: &str = "expected two decimal numbers, such as -19.8333, 34.85, or two angles \
                           with hemispheres, such as 19°50' S 34°51' E";
const SINGLE_NUMBER: &str = "this may be one coordinate, with minutes or a decimal comma; write a \
                             latitude and a longitude, such as 23.81, 90.41 or 23 N 81 E";
const SOFT_HYPHEN: &str = "it has a soft hyphen (U+00AD), which may be a minus sign; type it again";
const AMBIGUOUS_COMMA: &str = "a comma may be a decimal comma or separate the two coordinates; use \
                               decimal points, such as -1.0, 36.82";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Axis {
    Latitude,
    Longitude,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Token {
    Number {
        value: f64,
        has_fraction: bool,
    },
    Sign(f64),
    /// An index into [`UNIT_MARKS`].
    Unit(usize),
    Hemisphere(Axis, f64),
    Label(Axis),
    Separator,
}

/// One of the two coordinates.
struct Angle {
    degrees: f64,
    axis: Option<Axis>,
    /// Whether it is only digits, which may be one half of a number with a decimal comma.
    is_bare_integer: bool,
}

/// Parses decimal degrees, or degrees with minutes and seconds, or a `geo:` URI. The latitude is
/// first unless both coordinates have a hemisphere or a label.
pub fn parse_location(text: &str) -> Result<Location, Error> {
    let reject = |reason| Error::from_argument("location", reason);
    if text.len() > MAX_LENGTH {
        return Err(reject(EXPECTATION));
    }
    if text.contains('\u{ad}') {
        return Err(reject(SOFT_HYPHEN));
    }
    let text = normalize_text(text);
    let tokens = split_tokens(&text).ok_or_else(|| reject(EXPECTATION))?;
    // Otherwise the minutes of 23°48' would be a longitude.
    if parse_angle(&tokens).is_some() {
        return Err(reject(SINGLE_NUMBER));
    }
    let mut readings = iter_readings(&tokens);
    let (Some((latitude, longitude)), None) = (readings.next(), readings.next()) else {
        return Err(reject(EXPECTATION));
    };
    // Each comma that was read as a decimal comma could be the separator instead.
    let has_other_reading = |(index, _)| {
        let other = split_tokens(&[&text[..index], ";", &text[index + 1..]].concat());
        other.is_some_and(|other| other != tokens && iter_readings(&other).next().is_some())
    };
    if text.match_indices(',').any(has_other_reading) {
        return Err(reject(AMBIGUOUS_COMMA));
    }
    if latitude.is_bare_integer && longitude.is_bare_integer {
        return Err(reject(SINGLE_NUMBER));
    }
    let (latitude, longitude) = (latitude.degrees, longitude.degrees);
    if latitude.abs() > 90.0 || longitude.abs() > 180.0 {
        return Err(reject(
            "expected a latitude from -90 to 90, then a longitude from -180 to 180",
        ));
    }
    Ok(Location { latitude, longitude, accuracy_meters: None })
}

/// Yields the latitude and the longitude for each index at which `tokens` splits into two angles.
fn iter_readings(tokens: &[Token]) -> impl Iterator<Item = (Angle, Angle)> {
    (1..tokens.len()).filter_map(|index| {
        let rest = &tokens[index..];
        let rest = rest.strip_prefix(&[Token::Separator]).unwrap_or(rest);
        order_angles(parse_angle(&tokens[..index])?, parse_angle(rest)?)
    })
}

fn normalize_text(text: &str) -> String {
    // NFKC would turn these substitutes for the marks into a letter and accents, or keep them.
    let text = text.replace(['º', '˚', '⁰'], "°").replace('´', "'");
    let replace_mark = |character| match character {
        '′' | '’' | '‘' => '\'',
        '”' | '“' | '„' => '"',
        '٫' => '.',
        '،' | '、' | '؛' => ';',
        other => other.to_ascii_lowercase(),
    };
    let text = String::from_iter(normalize_characters(&text).map(replace_mark));
    let text = text.replace("''", "\"");
    let text = trim_punctuation(&text);
    // Other parameters, such as `?q=`, can name another position.
    let Some(uri) = text.strip_prefix("geo:").filter(|uri| !uri.contains("q=")) else {
        return text.to_owned();
    };
    let end = [";u=", "?z="].into_iter().filter_map(|parameter| uri.find(parameter)).min();
    // A URI has no decimal commas.
    uri[..end.unwrap_or(uri.len())].replace(',', ";")
}

/// Removes the punctuation around `text`. A final `'` or `"` stays as a unit mark, unless it closes
/// a quotation.
fn trim_punctuation(text: &str) -> &str {
    let rest = text.trim_start_matches(is_enclosing);
    let mut opening = text[..text.len() - rest.len()].to_owned();
    rest.trim_end_matches(|character| match UNIT_MARKS.contains(&character) {
        true => opening.find(character).map(|index| opening.remove(index)).is_some(),
        false => is_trailing(character),
    })
}

fn split_tokens(text: &str) -> Option<Vec<Token>> {
    let is_digit = |character: char| character.is_ascii_digit();
    let decimal_separator = if text.contains('.') { '.' } else { ',' };
    let (mut rest, mut tokens) = (text, Vec::new());
    while let Some(first) = rest.chars().next() {
        let measure_run = |text: &str, predicate: fn(char) -> bool| {
            text.len() - text.trim_start_matches(predicate).len()
        };
        let mut length = first.len_utf8();
        match first {
            '0'..='9' => {
                length = measure_run(rest, is_digit);
                // NMEA's 0023.5 is 0 degrees and 23.5 minutes.
                if length > MAX_INTEGER_LENGTH {
                    return None;
                }
                let fraction = rest[length..].strip_prefix(decimal_separator).unwrap_or_default();
                let has_fraction = fraction.starts_with(is_digit);
                if has_fraction {
                    length += 1 + measure_run(fraction, is_digit);
                }
                let value = rest[..length].replace(',', ".").parse().ok()?;
                tokens.push(Token::Number { value, has_fraction });
            }
            'a'..='z' => {
                length = measure_run(rest, char::is_alphabetic);
                tokens.push(parse_word(&rest[..length])?);
            }
            // A dash that does not start a number may as well separate two.
            '+' | '-' => {
                let previous = text[..text.len() - rest.len()].chars().next_back();
                if !rest[1..].starts_with(is_digit)
                    || !" \t\n,;:=".contains(previous.unwrap_or(' '))
                {
                    return None;
                }
                tokens.push(Token::Sign(if first == '-' { -1.0 } else { 1.0 }));
            }
            ',' | ';' | '/' => tokens.push(Token::Separator),
            ':' | '=' if matches!(tokens.last(), Some(Token::Label(_) | Token::Hemisphere(..))) => {
            }
            _ if first.is_whitespace() => {}
            _ => tokens.push(Token::Unit(UNIT_MARKS.iter().position(|&mark| mark == first)?)),
        }
        rest = &rest[length..];
    }
    Some(tokens)
}

/// `O` is no hemisphere here, because it is west in French and east in German.
fn parse_word(word: &str) -> Option<Token> {
    Some(match word {
        "n" | "north" => Token::Hemisphere(Axis::Latitude, 1.0),
        "s" | "south" => Token::Hemisphere(Axis::Latitude, -1.0),
        "e" | "east" => Token::Hemisphere(Axis::Longitude, 1.0),
        "w" | "west" => Token::Hemisphere(Axis::Longitude, -1.0),
        "lat" | "latitude" => Token::Label(Axis::Latitude),
        "lon" | "lng" | "long" | "longitude" => Token::Label(Axis::Longitude),
        _ => return None,
    })
}

fn parse_angle(all_tokens: &[Token]) -> Option<Angle> {
    let (label, tokens) = match all_tokens {
        [Token::Label(axis), rest @ ..] => (Some(*axis), rest),
        tokens => (None, tokens),
    };
    let (hemisphere, tokens) = match tokens {
        [Token::Hemisphere(axis, sign), rest @ ..] | [rest @ .., Token::Hemisphere(axis, sign)] => {
            (Some((*axis, *sign)), rest)
        }
        tokens => (None, tokens),
    };
    let (sign, tokens) = match tokens {
        [Token::Sign(sign), rest @ ..] => (Some(*sign), rest),
        tokens => (None, tokens),
    };
    let (hemisphere_axis, hemisphere_sign) = hemisphere.unzip();
    let (axis, sign) = (merge_equal(label, hemisphere_axis)?, merge_equal(sign, hemisphere_sign)?);
    // Only marks or a hemisphere show that a second number is minutes and not the longitude.
    if tokens.len() > 1 && hemisphere.is_none() && !matches!(tokens[1], Token::Unit(_)) {
        return None;
    }
    Some(Angle {
        degrees: sign.unwrap_or(1.0) * parse_degrees(tokens)?,
        axis,
        is_bare_integer: matches!(all_tokens, [Token::Number { has_fraction: false, .. }]),
    })
}

/// Parses degrees, minutes and seconds, of which only the last may have a fraction.
fn parse_degrees(mut tokens: &[Token]) -> Option<f64> {
    let mut degrees = 0.0;
    for (unit, divisor) in [1.0, 60.0, 3600.0].into_iter().enumerate() {
        let [Token::Number { value, has_fraction }, rest @ ..] = tokens else { return None };
        tokens = rest.strip_prefix(&[Token::Unit(unit)]).unwrap_or(rest);
        if (unit > 0 && *value >= 60.0) || (*has_fraction && !tokens.is_empty()) {
            return None;
        }
        degrees += value / divisor;
        if tokens.is_empty() {
            return Some(degrees);
        }
    }
    None
}

/// Returns whichever value is present, or `None` if the two contradict each other.
fn merge_equal<T: PartialEq + Copy>(first: Option<T>, second: Option<T>) -> Option<Option<T>> {
    first.zip(second).is_none_or(|(first, second)| first == second).then_some(first.or(second))
}

/// Returns the latitude and the longitude.
fn order_angles(first: Angle, second: Angle) -> Option<(Angle, Angle)> {
    match (first.axis, second.axis) {
        (None, None) | (Some(Axis::Latitude), Some(Axis::Longitude)) => Some((first, second)),
        (Some(Axis::Longitude), Some(Axis::Latitude)) => Some((second, first)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[track_caller]
    fn assert_position(text: &str, latitude: f64, longitude: f64) {
        let location = parse_location(text).expect(text);
        let error = (location.latitude - latitude).abs() + (location.longitude - longitude).abs();
        assert!(error < 1e-9, "{text} gives {location:?}");
    }

    #[test]
    fn notations_of_one_position_agree() {
        for text in [
            "23.81,90.41",
            "(23.81, 90.41).",
            "\u{200f}“23.81 90.41”",
            "23,81 90,41",
            "23,81, 90,41",
            "23,81;90,41",
            "২৩.৮১, ৯০.৪১",
            "٢٣٫٨١، ٩٠٫٤١",
            "２３．８１，９０．４１",
            "N 23.81 E 90.41",
            "23.81° N, 90.41° E",
            "90.41e 23.81n",
            "23°48'36\"N 90°24'36\"E",
            "23º 48′ 36″ N 90º 24’ 36” E",
            "23°48'36\" 90°24'36\"",
            "N 23 48.6 E 90 24.6",
            "Lat: 23.81\nLong: +90.41",
            "lon=90.41, lat=23.81",
            "geo:23.81,90.41;u=35",
            "23,81,90,41",
            "23⁰ 48' 36\" N 90⁰ 24' 36\" E",
            "„23°48'36\" 90°24'36\"“.",
        ] {
            assert_position(text, 23.81, 90.41);
        }
        for text in
            ["-0.5,-34.85", "−0,5 –34,85", "0°30'S 34°51'W", "-0°30' -34°51'", "-0.5 S 34.85 W"]
        {
            assert_position(text, -0.5, -34.85);
        }
        assert_position("23 N 81 E", 23.0, 81.0);
        assert_position("9⁰N, 7⁰E", 9.0, 7.0);
        assert_position("23,-81", 23.0, -81.0);
    }

    #[test]
    fn ambiguous_or_impossible_position_is_an_error() {
        for text in [
            "",
            "23,81",
            "23, 81",
            "২৩,৮১",
            "23.81",
            "23,81 90.41",
            "23.81 - 90.41",
            "23.81-90.41",
            "23.81 S 45.2",
            "23.81 N 45.2 S",
            "23.81 N 45.2 O",
            "-23.81 N 90.41 E",
            "23°48'",
            "23° 48.6",
            "23°61' N 90° E",
            "23 48 90 24",
            "90.41, 23.81",
            "23.81, 190.41",
            "nan, inf",
            "0023.5N 00032.4E",
            "-1,36,82",
            "9,38,75",
            "N10,20 30E",
            "geo:24,90,12",
            "\u{ad}19.83, 34.85",
            "18.54, \u{ad}72.34",
            "23°, 48'",
            "N 23°48'36\" E 90°36\"",
            "6.4², 3.3",
            "6₀ N 3₀ E",
            "1½, 3.5",
            "geo:0.0,0.0?z=3&q=23.81,90.41",
        ] {
            assert!(parse_location(text).is_err(), "{text}");
        }
    }
}
