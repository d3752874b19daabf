//! Random secrets.

/// Returns a blinding seed or a holdout salt.
///
/// # Panics
///
/// Panics if the operating system's random number generator fails.
pub fn generate_secret() -> [u8; 32] {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).expect("the operating system provides random bytes");
    secret
}
