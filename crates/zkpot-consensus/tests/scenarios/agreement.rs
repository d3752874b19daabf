//! The signing rules of the single-decision machine (rules C2 to C7).

use zkpot_consensus::Ballot::{self, Finalize, Notarize, Nullify};
use zkpot_consensus::{Agreement, Justification};

fn build_agreement(certificates: &[Ballot<char>]) -> Agreement<char> {
    let mut agreement = Agreement::default();
    certificates.iter().for_each(|ballot| agreement.add_certificate(*ballot));
    agreement
}

#[test]
fn the_current_view_does_not_skip_a_view_without_a_certificate() {
    let mut agreement = build_agreement(&[Nullify(1), Notarize(2, 'a')]);
    assert_eq!(agreement.get_current_view(), 0);
    assert_eq!(agreement.try_notarize(3, 'a'), None);
    agreement.add_certificate(Nullify(0));
    assert_eq!(agreement.get_current_view(), 3);
}

#[test]
fn votes_only_for_justified_values() {
    let cases: [(&[_], _, _); 6] = [
        (&[], Justification::Fresh, "abc"),
        (&[Nullify(0), Nullify(1)], Justification::Fresh, "abc"),
        (&[Notarize(0, 'a'), Nullify(1)], Justification::Notarized('a'), "a"),
        (&[Notarize(0, 'a'), Nullify(0)], Justification::Fresh, "abc"),
        (&[Notarize(0, 'a'), Nullify(0), Notarize(1, 'b')], Justification::Notarized('b'), "b"),
        (&[Notarize(0, 'a'), Notarize(1, 'b'), Nullify(1)], Justification::Notarized('a'), "ab"),
    ];
    for (certificates, justification, expected_values) in cases {
        let agreement = build_agreement(certificates);
        let view = agreement.get_current_view();
        let is_accepted = |value: &char| agreement.clone().try_notarize(view, *value).is_some();
        let values: String = "abc".chars().filter(is_accepted).collect();
        assert_eq!((agreement.get_justification(), &*values), (justification, expected_values));
    }
}

#[test]
fn notarizes_one_value_per_view() {
    let mut agreement = build_agreement(&[]);
    assert_eq!(agreement.try_notarize(0, 'a'), Some(Notarize(0, 'a')));
    assert_eq!(agreement.try_notarize(0, 'b'), None);
}

#[test]
fn does_not_finalize_a_view_that_it_nullified() {
    let mut agreement = build_agreement(&[]);
    assert_eq!(agreement.try_nullify(0), Some(Nullify(0)));
    agreement.add_certificate(Notarize(0, 'a'));
    assert_eq!(agreement.try_finalize(), None);
}

#[test]
fn does_not_nullify_a_later_view_that_it_finalized() {
    let mut agreement = build_agreement(&[Notarize(1, 'a')]);
    assert_eq!(agreement.try_finalize(), Some(Finalize(1, 'a')));
    assert_eq!((agreement.try_nullify(1), agreement.try_finalize()), (None, None));
}

#[test]
fn an_adopted_ballot_binds_like_a_new_one() {
    let mut agreement = build_agreement(&[]);
    agreement.adopt_ballot(Notarize(0, 'a'));
    agreement.adopt_ballot(Finalize(0, 'a'));
    assert_eq!((agreement.try_notarize(0, 'b'), agreement.try_nullify(0)), (None, None));
}

#[test]
fn only_a_finality_certificate_decides() {
    let mut agreement = build_agreement(&[Notarize(0, 'a'), Notarize(1, 'a')]);
    assert_eq!(agreement.get_decision(), None);
    agreement.add_certificate(Finalize(1, 'a'));
    assert_eq!(agreement.get_decision(), Some('a'));
}
