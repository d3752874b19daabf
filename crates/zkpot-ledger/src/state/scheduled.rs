//! The encoding of a state's scheduled configuration, whose members are a difference from the current ones.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::rules::{decode_value, reject_encoding};
use crate::{Configuration, ConfigurationError, MembersDelta, Settings};

pub(super) struct ScheduledSettings {
    settings: Settings,
    /// It is absent if the configuration's hash covers the members, which are then in `settings`.
    members: Option<MembersDelta>,
}

impl ScheduledSettings {
    pub fn new(scheduled: &Settings, current: &Settings) -> Self {
        let has_own_members = !scheduled.is_hashed_with_members();
        let members = has_own_members.then(|| scheduled.compute_members_delta(current));
        Self { settings: scheduled.select_hashed(), members }
    }

    pub fn build_configuration(
        self,
        current: &Configuration,
    ) -> Result<Arc<Configuration>, ConfigurationError> {
        let Self { mut settings, members } = self;
        if let Some(members) = &members {
            (settings.banks, settings.registrars) =
                (current.banks.clone(), current.registrars.clone());
            members.edit_settings(&mut settings)?;
            // Each value has one encoding.
            if settings.compute_members_delta(current) != *members {
                return Err(ConfigurationError::IncompleteDelta);
            }
        }
        settings.share_memory_with(current);
        Configuration::from_certified(settings, Some(current)).map(Arc::new)
    }
}

impl BorshSerialize for ScheduledSettings {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.settings.serialize(writer)?;
        self.members.as_ref().map_or(Ok(()), |members| members.serialize(writer))
    }
}

impl BorshDeserialize for ScheduledSettings {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let settings: Settings = decode_value(reader)?;
        if settings.is_hashed_with_members() {
            return Ok(Self { settings, members: None });
        } else if !(settings.banks.is_empty() && settings.registrars.is_empty()) {
            return reject_encoding(
                "scheduled settings with a committee_round must have no members",
            );
        }
        Ok(Self { settings, members: Some(decode_value(reader)?) })
    }
}
