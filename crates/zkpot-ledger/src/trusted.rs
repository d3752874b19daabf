//! Decodes a configuration without checking the banks' keys, which takes most of the time.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_files::FileFormat;

use crate::{Configuration, Settings};

/// A [`Configuration`] that its reader trusts, or compares with a certified hash.
#[derive(Clone, Debug, BorshSerialize)]
pub struct TrustedConfiguration(pub Arc<Configuration>);

impl TrustedConfiguration {
    pub(crate) fn decode_option(
        reader: &mut impl io::Read,
    ) -> io::Result<Option<Arc<Configuration>>> {
        Ok(Option::<Self>::deserialize_reader(reader)?.map(|trusted| trusted.0))
    }
}

impl BorshDeserialize for TrustedConfiguration {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let result = Configuration::from_certified(Settings::deserialize_reader(reader)?, None);
        let configuration =
            result.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        Ok(Self(Arc::new(configuration)))
    }
}

impl FileFormat for TrustedConfiguration {
    const NAME: &'static str = Configuration::NAME;
    const MAGIC: [u8; 8] = Configuration::MAGIC;
    const MAX_LENGTH: u64 = Configuration::MAX_LENGTH;
}
