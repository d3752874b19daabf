//! The signatures at the adversary's disposal.

use std::collections::BTreeMap;

use zkpot_ledger::{
    Batch, BatchAck, BatchVote, Certificate, Claim, MemberSet, Round, Signature, Signed,
    ValidatorIndex, ValidatorSignature,
};

use crate::crypto::PlainSigner;
use crate::monitor::RoundLog;
use crate::{HostIndex, HostSet, get_validator_signer};

/// The Byzantine members of one round's committee.
#[derive(Clone, Copy)]
pub(super) struct Coalition<'a> {
    pub log: &'a RoundLog,
    pub members: HostSet,
}

impl<'a> Coalition<'a> {
    pub fn new(log: &'a RoundLog, byzantine: HostSet) -> Self {
        Self { log, members: log.members & byzantine }
    }

    pub fn get_round(self) -> Round {
        self.log.context.get_round()
    }

    pub fn get_quorum_size(self) -> usize {
        self.log.context.get_committee().get_quorum_size()
    }

    /// Returns each member's signature on `claim`.
    pub fn sign_claim<C: Claim>(self, claim: C) -> Vec<(HostIndex, Signed<C>)> {
        let committee = self.log.context.get_committee();
        let sign = |host| committee.sign_claim(&get_validator_signer(host), claim.clone());
        self.members.iter().filter_map(|host| Some((host, sign(host)?.into_inner()))).collect()
    }

    /// Returns `host` if that is a member, and otherwise another member.
    fn select_signer(self, host: HostIndex) -> PlainSigner {
        let signer = self.members.iter().max_by_key(|member| *member == host);
        get_validator_signer(signer.expect("the coalition has a member"))
    }

    pub fn sign_vote(
        self,
        host: HostIndex,
        batch: &Batch,
        stored: MemberSet,
        verified: MemberSet,
    ) -> BatchVote {
        let (signer, committee) = (self.select_signer(host), self.log.context.get_committee());
        BatchVote::sign(&signer, committee, batch, stored, verified).expect("signer is a member")
    }

    pub fn sign_ack(self, host: HostIndex, batch: &Batch, members: MemberSet) -> BatchAck {
        let (signer, committee) = (self.select_signer(host), self.log.context.get_committee());
        BatchAck::sign(&signer, committee, batch, members).expect("signer is a member")
    }

    /// Returns each member's verified vote for all of `batch`, in ascending order of signer.
    pub fn sign_votes(self, batch: &Batch) -> Vec<BatchVote> {
        let all = batch.get_members();
        let mut votes =
            Vec::from_iter(self.members.iter().map(|h| self.sign_vote(h, batch, all, all)));
        votes.sort_by_key(|vote| vote.signer);
        votes
    }

    /// Returns a certificate of `signatures`, whether or not they are valid or enough.
    pub fn build_certificate<C>(
        self,
        claim: C,
        signatures: impl IntoIterator<Item = (ValidatorIndex, Signature)>,
    ) -> Certificate<C> {
        let signatures = signatures.into_iter();
        Certificate {
            round: self.get_round(),
            configuration_hash: self.log.context.get_configuration().get_hash(),
            claim,
            signatures: signatures
                .map(|(signer, signature)| ValidatorSignature { signer, signature })
                .collect(),
        }
    }

    /// Returns a certificate of a quorum's length with the members' signatures alone. They are
    /// either repeated, or attributed to other signers.
    pub fn forge_certificate<C: Claim>(self, claim: C, is_repeated: bool) -> Certificate<C> {
        let own = self.sign_claim(claim.clone());
        let entries = (0..).zip(own.iter().cycle()).take(self.get_quorum_size());
        let signatures = entries.map(|(index, (_, signed))| {
            (if is_repeated { signed.signer } else { index }, signed.signature)
        });
        self.build_certificate(claim, signatures)
    }
}

/// What adding a signature to a [`SignaturePool`] achieved.
pub(super) struct Addition<C> {
    /// The claim had not been seen before.
    pub is_new_claim: bool,
    /// The certificate that it completed.
    pub certificate: Option<Certificate<C>>,
}

/// The signatures on each claim that has been seen, the coalition's own included.
pub(super) struct SignaturePool<C>(BTreeMap<C, BTreeMap<ValidatorIndex, Signature>>);

impl<C> Default for SignaturePool<C> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<C: Claim> SignaturePool<C> {
    pub fn add_signed(&mut self, signed: &Signed<C>, coalition: Coalition<'_>) -> Addition<C> {
        let is_new_claim = !self.0.contains_key(&signed.claim);
        let signatures = self.0.entry(signed.claim.clone()).or_insert_with(|| {
            let own = coalition.sign_claim(signed.claim.clone()).into_iter();
            own.map(|(_, signed)| (signed.signer, signed.signature)).collect()
        });
        let is_complete = signatures.insert(signed.signer, signed.signature).is_none()
            && signatures.len() == coalition.get_quorum_size();
        let certificate = is_complete
            .then(|| coalition.build_certificate(signed.claim.clone(), signatures.clone()));
        Addition { is_new_claim, certificate }
    }

    /// Returns one signature of each validator that signed any claim that `is_selected` accepts.
    pub fn merge_signatures(
        &self,
        is_selected: impl Fn(&C) -> bool,
    ) -> BTreeMap<ValidatorIndex, Signature> {
        let selected = self.0.iter().filter(|(claim, _)| is_selected(claim));
        selected.flat_map(|(_, signatures)| signatures.clone()).collect()
    }

    pub fn list_claims(&self) -> impl Iterator<Item = &C> {
        self.0.keys()
    }
}
