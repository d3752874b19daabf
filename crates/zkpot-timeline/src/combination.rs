//! Builds the report of one round.

use strum::VariantArray;
use zkpot_api::{RoundTimeline, Wait};

use crate::report::{Phase, PhaseSummary, RoundReport};
use crate::round::RoundTimelines;
use crate::statistics::{Distribution, select_value};
use crate::{causes, lateness};

impl RoundTimelines {
    /// Combines the timelines.
    pub fn build_report(&self) -> RoundReport {
        let validators = lateness::assess_validators(self);
        let held_validators = validators.iter().filter(|row| row.is_held);
        let late_validators = validators.iter().filter(|row| row.lateness.is_some());
        let (round, timeline_count) =
            (self.committee.get_round(), self.iterate_timelines().count());
        let report_times = self.iterate_timelines().map(|(_, each)| each.phases.reported_ms);
        let report_times = report_times.map(|time_ms| (time_ms.is_none(), time_ms));
        let waits_ms = Wait::VARIANTS.iter().map(|wait| (*wait, self.confirm_wait(*wait)));
        RoundReport {
            round,
            deadline_ms: self.committee.get_configuration().timing.get_deadline_ms(round),
            timeline_count,
            is_confirmed: timeline_count > 2 * self.committee.get_fault_limit(),
            report_delay_ms: select_value(report_times, timeline_count.saturating_sub(1) / 2)
                .and_then(|(_, time_ms)| time_ms),
            late_validators: late_validators.map(|row| row.name.clone()).collect(),
            held_validators: held_validators.map(|row| row.name.clone()).collect(),
            invalid_piece_senders: self.list_invalid_piece_senders(),
            causes: causes::find_causes(self, &validators),
            phases: Phase::VARIANTS
                .iter()
                .filter_map(|phase| self.summarize_phase(*phase))
                .collect(),
            waits_ms: waits_ms.filter(|(_, duration_ms)| *duration_ms > 0).collect(),
            validators,
            conflicts: self.list_conflicts(),
        }
    }

    fn list_invalid_piece_senders(&self) -> Vec<String> {
        let count_pieces = |timeline: &RoundTimeline, index: usize| {
            timeline.relays.as_ref()?.invalid_piece_counts.get(&index.try_into().ok()?).copied()
        };
        let is_confirmed =
            |index: &usize| self.confirm_value(|each| count_pieces(each, *index).unwrap_or(0)) > 0;
        let indexes = (0..self.committee.get_validator_count()).filter(is_confirmed);
        indexes.map(|index| self.get_validator_name(index)).collect()
    }

    fn summarize_phase(&self, phase: Phase) -> Option<PhaseSummary> {
        let times =
            self.iterate_timelines().filter_map(|(_, each)| phase.get_time_ms(&each.phases));
        Some(PhaseSummary { phase, times: Distribution::from_values(times)? })
    }
}
