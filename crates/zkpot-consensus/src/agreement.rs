//! Single-decision Simplex: which ballots one validator may sign, given the certificates it holds.
//!
//! This machine knows nothing of signatures, time or records, so that a model checker can explore
//! the very code that validators run. Its caller counts ballots into certificates, checks that a
//! proposal comes from the view's proposer, and makes each ballot durable before sending it.

use std::collections::BTreeMap;

use zkpot_ledger::claims::View;

/// A vote about a value of type `V`. A quorum of equal ballots is a certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Ballot<V> {
    /// The value is this view's justified proposal.
    Notarize(View, V),
    /// The signer never finalizes in this view.
    Nullify(View),
    /// The value is notarized in this view, and the signer never nullifies the view.
    Finalize(View, V),
}

impl<V> Ballot<V> {
    /// Returns the view.
    pub fn get_view(&self) -> View {
        match *self {
            Self::Notarize(view, _) | Self::Nullify(view) | Self::Finalize(view, _) => view,
        }
    }
}

/// What the certificates allow the current view's proposer to propose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Justification<V> {
    /// Any valid value, because every earlier view is nullified.
    Fresh,
    /// This value, which the latest view that is not nullified notarized.
    Notarized(V),
}

/// The ballots of one view: either those that this validator signed, or those that a quorum did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct ViewBallots<V> {
    notarize: Option<V>,
    nullify: bool,
    finalize: Option<V>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct BallotTable<V>(BTreeMap<View, ViewBallots<V>>);

impl<V: Copy> BallotTable<V> {
    const EMPTY_VIEW: ViewBallots<V> =
        ViewBallots { notarize: None, nullify: false, finalize: None };

    fn get(&self, view: View) -> ViewBallots<V> {
        self.0.get(&view).copied().unwrap_or(Self::EMPTY_VIEW)
    }

    fn insert(&mut self, ballot: Ballot<V>) -> Ballot<V> {
        let ballots = self.0.entry(ballot.get_view()).or_insert(Self::EMPTY_VIEW);
        match ballot {
            Ballot::Notarize(_, value) => ballots.notarize = ballots.notarize.or(Some(value)),
            Ballot::Nullify(_) => ballots.nullify = true,
            Ballot::Finalize(_, value) => ballots.finalize = ballots.finalize.or(Some(value)),
        }
        ballot
    }
}

/// One validator's state in one agreement. Each method that returns a ballot has recorded it as
/// signed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Agreement<V> {
    signed: BallotTable<V>,
    certified: BallotTable<V>,
    current_view: View,
    decision: Option<V>,
}

impl<V> Default for Agreement<V> {
    fn default() -> Self {
        Self {
            signed: BallotTable(BTreeMap::new()),
            certified: BallotTable(BTreeMap::new()),
            current_view: 0,
            decision: None,
        }
    }
}

impl<V: Copy + Eq> Agreement<V> {
    /// Returns the lowest view with neither a notarization nor a nullification (rule C2).
    pub fn get_current_view(&self) -> View {
        self.current_view
    }

    /// Returns the value of a finality certificate (rule C7).
    pub fn get_decision(&self) -> Option<V> {
        self.decision
    }

    /// Returns whether a notarization of `value` is held, in any view.
    pub fn is_notarized(&self, value: V) -> bool {
        self.certified.0.values().any(|ballots| ballots.notarize == Some(value))
    }

    /// Returns whether this validator has signed a `Notarize` in the current view.
    pub fn has_voted(&self) -> bool {
        self.signed.get(self.current_view).notarize.is_some()
    }

    /// Returns what this validator should propose if it is the current view's proposer (rule C3).
    pub fn get_justification(&self) -> Justification<V> {
        let earlier_views = self.certified.0.range(..self.current_view);
        let latest_open_view = earlier_views.rev().find(|(_, ballots)| !ballots.nullify);
        latest_open_view
            .and_then(|(_, ballots)| ballots.notarize)
            .map_or(Justification::Fresh, Justification::Notarized)
    }

    /// Records that a quorum signed `ballot`.
    pub fn add_certificate(&mut self, ballot: Ballot<V>) {
        if let Ballot::Finalize(_, value) = self.certified.insert(ballot) {
            self.decision.get_or_insert(value);
        }
        let has_ended = |ballots: ViewBallots<V>| ballots.notarize.is_some() || ballots.nullify;
        while self.current_view < View::MAX && has_ended(self.certified.get(self.current_view)) {
            self.current_view += 1;
        }
    }

    /// Records a ballot that this validator signed before a restart (rule R5).
    pub fn adopt_ballot(&mut self, ballot: Ballot<V>) {
        self.signed.insert(ballot);
    }

    /// Votes for the proposal of `view` if that view is current, the certificates justify `value`,
    /// and this is the view's first vote (rules C3 and C4). The caller has checked that `value` is
    /// valid or notarized.
    pub fn try_notarize(&mut self, view: View, value: V) -> Option<Ballot<V>> {
        let is_allowed = view == self.current_view && !self.has_voted() && self.is_justified(value);
        is_allowed.then(|| self.signed.insert(Ballot::Notarize(view, value)))
    }

    /// Votes to finalize a notarized view that this validator has not nullified (rule C5).
    pub fn try_finalize(&mut self) -> Option<Ballot<V>> {
        let ballot = self.certified.0.iter().find_map(|(&view, certified)| {
            let signed = self.signed.get(view);
            let is_allowed = !signed.nullify && !certified.nullify && signed.finalize.is_none();
            certified.notarize.filter(|_| is_allowed).map(|value| Ballot::Finalize(view, value))
        })?;
        Some(self.signed.insert(ballot))
    }

    /// Votes to skip the current or a later view, unless this validator has voted to finalize it
    /// (rule C6).
    pub fn try_nullify(&mut self, view: View) -> Option<Ballot<V>> {
        let signed = self.signed.get(view);
        let is_allowed = view >= self.current_view && !signed.nullify && signed.finalize.is_none();
        is_allowed.then(|| self.signed.insert(Ballot::Nullify(view)))
    }

    /// Returns whether no view before the current one can have decided a value other than `value`:
    /// going back, every view is nullified until one notarized `value` or none is left.
    fn is_justified(&self, value: V) -> bool {
        let mut earlier_views = (0..self.current_view).rev().map(|view| self.certified.get(view));
        earlier_views
            .find(|ballots| ballots.notarize == Some(value) || !ballots.nullify)
            .is_none_or(|ballots| ballots.notarize == Some(value))
    }
}
