//! Turns a file into UTF-8 text with LF line terminators.

use std::io::{self, BufRead, Read};

use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::bufread::MultiGzDecoder;

const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
/// The longest line that is read, in bytes.
pub(super) const MAX_LINE_LENGTH: usize = 1 << 20;

/// Decodes `file`, which may be gzipped and may start with a byte-order mark.
pub(super) fn decode_text(mut file: impl BufRead + Send + 'static) -> io::Result<impl Read + Send> {
    let bytes: Box<dyn Read + Send> = if file.fill_buf()?.starts_with(&GZIP_MAGIC) {
        Box::new(MultiGzDecoder::new(file))
    } else {
        Box::new(file)
    };
    let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(bytes);
    // The final terminator gives the last record a line number like any other.
    Ok(LineNormalizer { text, follows_carriage_return: false, line_length: 0 }.chain(&b"\n"[..]))
}

/// Replaces CRLF and CR with LF, the only terminator that the CSV parser counts in line numbers, and
/// enforces [`MAX_LINE_LENGTH`].
struct LineNormalizer<R> {
    text: R,
    follows_carriage_return: bool,
    line_length: usize,
}

impl<R> LineNormalizer<R> {
    /// Rewrites `chunk` in place and returns its new length.
    fn replace_terminators(&mut self, chunk: &mut [u8]) -> usize {
        if !self.follows_carriage_return && !chunk.contains(&b'\r') {
            return chunk.len();
        }
        let mut length = 0;
        for index in 0..chunk.len() {
            let byte = chunk[index];
            if !(byte == b'\n' && self.follows_carriage_return) {
                chunk[length] = if byte == b'\r' { b'\n' } else { byte };
                length += 1;
            }
            self.follows_carriage_return = byte == b'\r';
        }
        length
    }
}

impl<R: Read> Read for LineNormalizer<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let read_length = self.text.read(buffer)?;
            let length = self.replace_terminators(&mut buffer[..read_length]);
            self.line_length = match buffer[..length].iter().rposition(|&byte| byte == b'\n') {
                Some(index) => length - index,
                None => self.line_length + length,
            };
            if self.line_length > MAX_LINE_LENGTH {
                let message = format!("a line exceeds the limit of {MAX_LINE_LENGTH} bytes");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            // A chunk that held only the LF of a CRLF is not the end of the file.
            if length > 0 || read_length == 0 {
                return Ok(length);
            }
        }
    }
}
