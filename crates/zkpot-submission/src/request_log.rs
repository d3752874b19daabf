//! The vote requests of a batch, and what each member learned from them.

use std::collections::BTreeMap;

use zkpot_ledger::{MemberSet, PublicKey};

use crate::RequestRecord;

/// The members of a request share one record until an answer distinguishes them.
#[derive(Debug, Default)]
pub(crate) struct RequestLog {
    entries: Vec<(MemberSet, RequestRecord)>,
    /// The indices in `entries` for each validator. A member's later request has a later entry.
    entry_indices: BTreeMap<PublicKey, Vec<usize>>,
}

impl RequestLog {
    pub fn add_request(&mut self, members: MemberSet, record: RequestRecord) {
        self.entry_indices.entry(record.validator).or_default().push(self.entries.len());
        self.entries.push((members, record));
    }

    /// Applies `update` to the latest request to `validator` for each of `members`.
    pub fn update_records(
        &mut self,
        validator: &PublicKey,
        mut members: MemberSet,
        update: impl Fn(&mut RequestRecord),
    ) {
        let indices = self.entry_indices.get_mut(validator).filter(|_| !members.is_empty());
        let Some(indices) = indices else { return };
        for position in (0..indices.len()).rev() {
            let (entry_members, record) = &mut self.entries[indices[position]];
            let selected = *entry_members & members;
            members -= selected;
            if selected == *entry_members {
                update(record);
            } else if !selected.is_empty() {
                *entry_members -= selected;
                let mut record = record.clone();
                update(&mut record);
                indices.push(self.entries.len());
                self.entries.push((selected, record));
            }
        }
    }

    /// Returns the requests for the member at `member_index`, in the order of sending.
    pub fn list_requests(&self, member_index: usize) -> Vec<RequestRecord> {
        let entries = self.entries.iter().filter(|(members, _)| members.contains(member_index));
        let mut records = Vec::from_iter(entries.map(|(_, record)| record.clone()));
        records.sort_by_key(|record| record.start_time);
        records
    }
}
