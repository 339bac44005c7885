//! The blocks of a GIF file.

use super::Reader;

const EXTENSION: u8 = 0x21;
const IMAGE: u8 = 0x2c;
const TRAILER: u8 = 0x3b;
const GRAPHIC_CONTROL: u8 = 0xf9;
const APPLICATION: u8 = 0xff;

/// The application extensions for the loop count and the color profile, after their length.
const KEPT_APPLICATIONS: [&[u8]; 2] = [b"\x0bNETSCAPE2.0", b"\x0bICCRGBG1012"];

/// Keeps the images, their timing and the [`KEPT_APPLICATIONS`].
pub(super) fn strip_gif(bytes: &[u8]) -> Option<Vec<u8>> {
    let mut reader = Reader(bytes);
    let mut output = reader.read_bytes(13)?.to_vec();
    output.extend(reader.read_bytes(measure_color_table(output[10]))?);
    loop {
        let block = reader.0;
        let is_kept = match reader.read_bytes(1)?[0] {
            TRAILER => break,
            IMAGE => {
                let flags = reader.read_bytes(9)?[8];
                // The minimum code size follows the table.
                reader.read_bytes(measure_color_table(flags) + 1)?;
                true
            }
            EXTENSION => match reader.read_bytes(1)?[0] {
                APPLICATION => KEPT_APPLICATIONS.iter().any(|name| reader.0.starts_with(name)),
                label => label == GRAPHIC_CONTROL,
            },
            _ => return None,
        };
        while let length @ 1.. = reader.read_integer(1)? {
            reader.read_bytes(length)?;
        }
        if is_kept {
            output.extend(&block[..block.len() - reader.0.len()]);
        }
    }
    output.push(TRAILER);
    Some(output)
}

fn measure_color_table(flags: u8) -> usize {
    if flags & 0x80 == 0 { 0 } else { 6 << (flags & 7) }
}
