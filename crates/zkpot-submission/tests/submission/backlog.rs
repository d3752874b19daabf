//! Submissions that arrive in time at validators whose backlog outlasts the round.

use std::time::Duration;

use zkpot_api::ErrorCode;

use crate::faults::*;
use crate::network::*;

const FINAL_TIME: Duration = Duration::from_secs(15);
/// Longer than any submission.
const VERIFICATION_TIME: Duration = Duration::from_secs(600);

/// One is below `ON_TIME_MARGIN`, and one above.
const REMAINING_TIMES_MS: [i64; 2] = [389, 1_000];

/// Answers as a validator that has the first request on time, and seals the round without its verdict.
fn seal_before_verdict(call: &Call) -> Events {
    if call.time >= FINAL_TIME {
        return call.return_error(ErrorCode::Late);
    }
    let mut events = call.vote_before_verdict(VERIFICATION_TIME);
    if call.request.is_some_and(is_vote_request) {
        let refusal = call.return_error(ErrorCode::Overloaded);
        events.extend(delay_events(FINAL_TIME - call.time, refusal));
    }
    events
}

#[test]
fn a_retry_after_the_record_does_not_make_an_accepted_submission_late() {
    let faulty_behaviours: [Behaviour; 3] =
        [seal_before_verdict, |_| Vec::new(), |call| call.return_error(ErrorCode::Late)];
    for remaining_ms in REMAINING_TIMES_MS {
        for faulty in faulty_behaviours {
            let absence_time = Some(FINAL_TIME + Duration::from_secs(2));
            let network = Network { remaining_ms, absence_time, ..Network::new(3) };
            let run = network.run_submission(combine_behaviours(10, faulty, seal_before_verdict));
            assert_eq!(run.get_outcome_name(), "overloaded", "{remaining_ms}: {:?}", run.outcome);
        }
    }
}

#[test]
fn a_quorum_of_votes_without_verdicts_is_reported_as_overloaded() {
    for remaining_ms in REMAINING_TIMES_MS {
        let network = Network { remaining_ms, ..Network::new(3) };
        let run = network.run_submission(|call| call.vote_before_verdict(VERIFICATION_TIME));
        assert_eq!(run.get_outcome_name(), "overloaded", "{remaining_ms}: {:?}", run.outcome);
    }
}
