//! What registrars do during a run, while operators collect approvals of two proposals.

use futures::future::{join_all, try_join_all};
use zkpot_devnet::KeySource;
use zkpot_ledger::{
    ACTIVATION_DELAY, Body, Commitment, Edit, EditList, Participant, Proposal, ProposalApprovals,
    Registration, Round, SecretKey, SignedProposal, Signer,
};

use super::Session;
use crate::workload::Membership;

/// What the two proposals add and set.
const AUDITOR_NAME: &str = "proposed";
const MAX_BENCHMARK_AGE_SECONDS: u32 = 1_000_000;

/// Sends the transactions of the workload's `membership`. An edit that a client does not find in force
/// two rounds later is a failure of the run.
pub async fn edit_members(session: &Session) -> anyhow::Result<()> {
    let Some(membership) = session.scenario.workload.membership else { return Ok(()) };
    let run = MembershipRun { session, membership };
    let rounds = (1..=session.scenario.workload.last_round).map(|round| run.run_round(round));
    try_join_all(rounds).await.map(drop)
}

struct MembershipRun<'a> {
    session: &'a Session,
    membership: Membership,
}

impl MembershipRun<'_> {
    async fn run_round(&self, round: Round) -> anyhow::Result<()> {
        let session = self.session;
        session.sleep_until(round, self.membership.at).await;
        let transactions = [self.list_edits(round), self.list_votes(round)].concat();
        let sends = transactions.into_iter().map(|(key, name, body)| async move {
            session.send_governance(&key, round, name, body).await
        });
        join_all(sends).await.into_iter().collect::<anyhow::Result<()>>()?;
        // The checker reports a round that does not become final.
        let follow = async {
            session.auditor.wait_for_round(round).await?;
            session.auditor.follow_members(round).await?;
            session.auditor.fetch_configuration(round + ACTIVATION_DELAY).await
        };
        let failure = match follow.await {
            Ok(configuration) => self.find_missing_edit(round, &configuration).map(str::to_owned),
            Err(error) => Some(format!("the client cannot read the members: {error}")),
        };
        session
            .lock_history()
            .failures
            .extend(failure.map(|cause| format!("after round {round}, {cause}")));
        Ok(())
    }

    fn derive_key(&self, role: &str, index: usize) -> SecretKey {
        KeySource::Seed(self.session.scenario.workload.seed).create_key(role, index)
    }

    fn list_added_keys(&self, round: Round) -> impl Iterator<Item = SecretKey> {
        let count = self.membership.added_bank_count;
        (0..count).map(move |index| self.derive_key("added", (round as usize - 1) * count + index))
    }

    /// Iterates over the banks whose keys `round` replaces, with their new keys.
    fn list_new_keys(&self, round: Round) -> impl Iterator<Item = (usize, SecretKey)> {
        let scenario = &self.session.scenario;
        let banks = self
            .membership
            .iterate_stolen_banks()
            .filter(move |_| self.membership.freeze_round == round);
        banks.map(move |bank| {
            (
                bank,
                scenario.get_bank_key(
                    bank,
                    scenario.get_key_generation(bank, round + ACTIVATION_DELAY),
                ),
            )
        })
    }

    /// Returns the registrars' transactions, and the first one of a bank that joins in `round`.
    fn list_edits(&self, round: Round) -> Vec<(SecretKey, &'static str, Body)> {
        let [office_key, processor_key] =
            Membership::derive_registrar_keys(self.session.scenario.workload.seed);
        let additions = self.list_added_keys(round).map(|key| {
            let public_key = key.get_public_key();
            Edit::AddBank { name: format!("added-{public_key:.16}"), public_key, delegate: None }
        });
        let rotations = self.list_new_keys(round).map(|(bank, key)| Edit::RotateBankKey {
            name: self.session.genesis.banks[bank].name.clone(),
            public_key: key.get_public_key(),
        });
        let freeze = Edit::FreezeBanks { registrar: Membership::REGISTRAR_NAMES[1].to_owned() };
        let mut transactions = Vec::new();
        for (key, name, lists) in [
            (&office_key, "addition", EditList::split(additions)),
            (
                &processor_key,
                "freeze",
                EditList::split(self.list_new_keys(round).next().map(|_| freeze)),
            ),
            (&processor_key, "rotation", EditList::split(rotations)),
        ] {
            transactions
                .extend(lists.into_iter().map(|list| (key.clone(), name, Body::MemberEdits(list))));
        }
        if round > ACTIVATION_DELAY
            && let Some(key) = self.list_added_keys(round - ACTIVATION_DELAY).next()
        {
            let registration = Registration { sequence_number: 1, commitment: Commitment([1; 32]) };
            transactions.push((key, "new bank's registration", Body::Registration(registration)));
        }
        transactions
    }

    /// Returns the operators' transactions. The approvals are spread over the run, and the last come in
    /// the last round that lets both proposals apply.
    fn list_votes(&self, round: Round) -> Vec<(SecretKey, &'static str, Body)> {
        let (scenario, genesis) = (&self.session.scenario, &self.session.genesis);
        let public_key = self.derive_key("proposed auditor", 0).get_public_key();
        let proposals = [
            Edit::AddAuditor(Participant { name: AUDITOR_NAME.to_owned(), public_key }),
            Edit::SetMaxBenchmarkAgeSeconds(MAX_BENCHMARK_AGE_SECONDS),
        ]
        .map(|edit| Proposal::new(genesis, scenario.workload.last_round, vec![edit].into()));
        let (quorum_size, quorum_round) = (genesis.get_quorum_size(), self.get_quorum_round());
        let is_due = |index: &usize| {
            ((*index as Round + 1) * quorum_round).div_ceil(quorum_size as Round) == round
        };
        let mut transactions = Vec::new();
        for proposal in proposals {
            for index in (0..quorum_size).filter(is_due) {
                let key = scenario.get_validator_keys(index).operator_key;
                let (proposal_hash, approvals) =
                    (proposal.compute_hash(), vec![proposal.create_approval(&key)]);
                transactions.push((
                    key,
                    "approval",
                    Body::Approvals(ProposalApprovals { proposal_hash, approvals }),
                ));
            }
            if round == 1 {
                let body =
                    Body::Proposal(Box::new(SignedProposal { proposal, approvals: Vec::new() }));
                transactions.push((scenario.get_validator_keys(0).operator_key, "proposal", body));
            }
        }
        transactions
    }

    fn get_quorum_round(&self) -> Round {
        self.session.scenario.workload.last_round - ACTIVATION_DELAY
    }

    /// Says what `configuration`, which the record of `round` has made, lacks.
    fn find_missing_edit(
        &self,
        round: Round,
        configuration: &zkpot_ledger::Configuration,
    ) -> Option<&'static str> {
        let find_id = |key: SecretKey| configuration.find_bank_id(&key.get_public_key());
        let applied_count =
            usize::from(configuration.auditors.iter().any(|entry| entry.name == AUDITOR_NAME))
                + usize::from(
                    configuration.max_benchmark_age_seconds == Some(MAX_BENCHMARK_AGE_SECONDS),
                );
        // The second proposal waits until the first has taken effect.
        let due_rounds = [0, ACTIVATION_DELAY].map(|delay| self.get_quorum_round() + delay);
        let findings = [
            (
                self.list_added_keys(round).any(|key| find_id(key).is_none()),
                "an added bank is no member",
            ),
            (
                self.list_new_keys(round).any(|(bank, key)| find_id(key) != Some(bank as u32)),
                "a key is not replaced",
            ),
            (
                applied_count != due_rounds.iter().filter(|due_round| **due_round <= round).count(),
                "a proposal is applied too early, or not yet",
            ),
        ];
        findings.into_iter().find_map(|(is_found, cause)| is_found.then_some(cause))
    }
}
