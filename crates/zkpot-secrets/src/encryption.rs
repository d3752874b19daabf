//! The age layer around a file's bytes.

use std::io::Read;
use std::iter;
use std::path::Path;

use age::armor::ArmoredReader;
use age::{DecryptError, Decryptor, Identity, Recipient};
use zeroize::Zeroizing;
use zkpot_files::{
    Access, FileError, FileErrorKind, FileFormat, IfExists, attach_path, read_bounded,
    write_atomically,
};

pub(crate) type Plaintext = Zeroizing<Vec<u8>>;

/// A header with one recipient takes under 300 bytes. The parser's time is quadratic in its length.
const MAX_HEADER_LENGTH: u64 = 4096;

pub(crate) fn is_encrypted(bytes: &[u8]) -> bool {
    bytes.starts_with(b"age-encryption.org/")
        || bytes.starts_with(b"-----BEGIN AGE ENCRYPTED FILE-----")
}

/// Reads a file whose plaintext has at most `max_length` bytes, without decrypting it.
pub(crate) fn read_bytes(path: &Path, max_length: u64) -> Result<Plaintext, FileErrorKind> {
    // ASCII armor adds 36%.
    read_bounded(path, max_length + max_length / 2 + MAX_HEADER_LENGTH).map(Zeroizing::new).map_err(
        |error| match error {
            FileErrorKind::TooLarge { .. } => FileErrorKind::TooLarge { max_length },
            error => error,
        },
    )
}

/// Reads a plain or encrypted file, and calls `decrypt_bytes` for the latter.
pub(crate) fn read_file<T: FileFormat>(
    path: &Path,
    decrypt_bytes: impl FnOnce(&[u8]) -> Result<Plaintext, FileErrorKind>,
) -> Result<T, FileError> {
    attach_path(path, || {
        let mut bytes = read_bytes(path, T::MAX_LENGTH)?;
        let is_plain = !is_encrypted(&bytes);
        if !is_plain {
            bytes = decrypt_bytes(&bytes)?;
        }
        check_length::<T>(&bytes)?;
        let value = T::decode_file(&bytes)?;
        // `age` itself writes mode 0644.
        if is_plain && T::REFUSES_WORLD_ACCESS {
            zkpot_files::check_no_world_access(path)?;
        }
        Ok(value)
    })
}

pub(crate) fn write_file<T: FileFormat>(
    recipient: &impl Recipient,
    value: &T,
    path: &Path,
    if_exists: IfExists,
) -> Result<(), FileError> {
    let plaintext = Zeroizing::new(value.encode_file());
    attach_path(path, || check_length::<T>(&plaintext))?;
    write_bytes(recipient, &plaintext, path, if_exists)
}

pub(crate) fn write_bytes(
    recipient: &impl Recipient,
    plaintext: &[u8],
    path: &Path,
    if_exists: IfExists,
) -> Result<(), FileError> {
    let ciphertext = age::encrypt(recipient, plaintext).expect("one valid recipient is given");
    write_atomically(path, &ciphertext, Access::OwnerOnly, if_exists)
}

/// Returns `None` if `identity` does not match.
pub(crate) fn decrypt_bytes(
    identity: &dyn Identity,
    ciphertext: &[u8],
) -> Result<Option<Plaintext>, FileErrorKind> {
    let decrypt = || -> Result<_, DecryptError> {
        Decryptor::new_buffered(ArmoredReader::new(ciphertext).take(MAX_HEADER_LENGTH))?;
        let decryptor = Decryptor::new_buffered(ArmoredReader::new(ciphertext))?;
        // A reallocation would leave a copy that is not zeroized.
        let mut plaintext = Zeroizing::new(Vec::with_capacity(ciphertext.len()));
        decryptor.decrypt(iter::once(identity))?.read_to_end(&mut plaintext)?;
        Ok(plaintext)
    };
    match decrypt() {
        Ok(plaintext) => Ok(Some(plaintext)),
        Err(DecryptError::DecryptionFailed | DecryptError::NoMatchingKeys) => Ok(None),
        Err(DecryptError::ExcessiveWork { required, .. }) => {
            Err(FileErrorKind::Encryption(format!(
                "the scrypt work factor 2^{required} exceeds the limit of 2^{}",
                crate::passphrase::MAX_WORK_FACTOR
            )))
        }
        Err(error) => {
            Err(FileErrorKind::Encryption(format!("the encrypted file is corrupted: {error}")))
        }
    }
}

pub(crate) fn has_passphrase_recipient(ciphertext: &[u8]) -> bool {
    let header = ArmoredReader::new(ciphertext).take(MAX_HEADER_LENGTH);
    // A damaged header is reported by the decryption.
    Decryptor::new_buffered(header).map_or(true, |decryptor| decryptor.is_scrypt())
}

fn check_length<T: FileFormat>(plaintext: &[u8]) -> Result<(), FileErrorKind> {
    if plaintext.len() as u64 > T::MAX_LENGTH {
        return Err(FileErrorKind::TooLarge { max_length: T::MAX_LENGTH });
    }
    Ok(())
}
