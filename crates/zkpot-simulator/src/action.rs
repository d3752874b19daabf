//! What a scenario does to a cluster.

use std::time::Duration;

use enumset::EnumSet;
use zkpot_ledger::Round;

use crate::{Encoding, HostIndex, HostSet, LinkRule, Membership, MessageKind};

/// A fault, a repair or a client's request. Durations are in milliseconds.
#[derive(Clone, Debug)]
pub enum Action {
    /// A bank starts the production client.
    StartBank(Submission),
    /// A processor sends these submissions as one batch. The first determines all fields except `bank`,
    /// `kind` and `cancel_delay_ms`.
    StartBatch(Vec<Submission>),
    /// The hosts obtain the rows of the holdout benchmark.
    ReleaseHoldout(HostSet),
    /// The rule applies for a duration.
    DisturbLinks(LinkRule, u64),
    /// No message passes between the hosts and all others, for a duration.
    Isolate(HostSet, u64),
    /// Half of the requests of banks to the hosts lose their connection, and arrive late.
    DisturbBankLinks(HostSet),
    /// Every fault of a link ends.
    RepairLinks,
    /// The hosts crash.
    Crash(HostSet, Crash),
    /// Those of the hosts that are down start.
    Restart(HostSet),
    /// The hosts run no code for a duration, while their inputs accumulate.
    Pause(HostSet, u64),
    /// Those of the hosts that are paused continue.
    Resume(HostSet),
    /// Saves the hosts' disks for a later [`DiskFault::RollBack`].
    SnapshotDisks(HostSet),
    /// Each write of the hosts takes up to this long.
    SlowDisks(HostSet, u64),
    /// Each read of these hosts, and so each check of a snapshot, takes this many milliseconds longer.
    SlowReads(HostSet, u64),
    /// The hosts verify one proof at a time, each for this long. A healthy host may be that slow.
    SlowVerifiers(HostSet, u64),
    /// The hosts answer one handshake or request at a time, each after this long. A healthy
    /// host may be that slow.
    SlowApis(HostSet, u64),
    /// The hosts check or decode one piece or relay at a time, each for this long. A healthy host may be
    /// that slow.
    SlowRelays(HostSet, u64),
    /// Whether half of the hosts' verifications end without a verdict.
    FailVerifiers(HostSet, bool),
    /// The wall clocks of the hosts jump to this offset from the true time.
    SetClocks(HostSet, i64),
    /// These hosts see the second instance of each Byzantine validator, and the others the first.
    AssignTwinPeers(HostSet),
    /// No fault affects these hosts or the links between them from now on, so they owe receipts.
    DeclareHealthy(HostSet),
}

/// How a process ends, and when it starts again.
#[derive(Clone, Copy, Debug)]
pub struct Crash {
    /// The moment.
    pub trigger: CrashTrigger,
    /// What the next process finds on the disk.
    pub disk_fault: DiskFault,
    /// The time until the restart.
    pub downtime_ms: u64,
}

impl Crash {
    /// Returns an immediate crash that leaves the disk intact.
    pub fn from_downtime(downtime_ms: u64) -> Self {
        Self { trigger: CrashTrigger::Immediate, disk_fault: DiskFault::None, downtime_ms }
    }

    /// Replaces the moment.
    pub fn with_trigger(self, trigger: CrashTrigger) -> Self {
        Self { trigger, ..self }
    }

    /// Replaces the effect on the disk.
    pub fn with_disk_fault(self, disk_fault: DiskFault) -> Self {
        Self { disk_fault, ..self }
    }
}

/// The moment of a [`Crash`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashTrigger {
    /// Now.
    Immediate,
    /// In the next broadcast of one of these kinds, which reaches only some recipients.
    DuringSend(EnumSet<MessageKind>),
    /// Just after the next send of one of these kinds, which reaches all recipients.
    AfterSend(EnumSet<MessageKind>),
    /// After this many more writes have completed, while the next one is outstanding.
    DuringWrite(u32),
}

/// What a [`Crash`] does to the disk. An outstanding write may be lost in every case.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Completed writes remain.
    None,
    /// The disk is empty.
    Wipe,
    /// The disk returns to its last snapshot, and the host cannot tell.
    RollBack,
    /// The files of the last snapshot are copied back, which the host detects.
    RestoreFiles,
}

/// One transaction, and the bank process that sends it.
#[derive(Clone, Debug)]
pub struct Submission {
    /// The sending bank. An operator sends a configuration change instead.
    pub bank: usize,
    /// The transaction's round.
    pub round: Round,
    /// Its content.
    pub kind: TransactionKind,
    /// How it connects to the validators.
    pub transport: Transport,
    /// How it encodes its proof, if it relays that. Before rules version 4 it uploads directly.
    pub relay: Option<Encoding>,
    /// How long after its notice a transaction has been transmitted.
    pub upload_delay_ms: u64,
    /// The validators that the process can connect to.
    pub reachable: HostSet,
    /// How long it retries. `None` means until the deadline.
    pub retry_timeout: Option<Duration>,
    /// Whether it starts with the genesis committee, and learns of changes from the responses.
    pub knows_only_genesis: bool,
    /// How it fails.
    pub fault: BankFault,
    /// How long after a crash a correct process sends the same transaction, if one does.
    pub restart_delay_ms: Option<u64>,
    /// How long after its start the call is cancelled, while the rest of its batch continues.
    pub cancel_delay_ms: Option<u64>,
}

impl Submission {
    /// Returns a correct bank that is connected to every validator.
    pub fn new(bank: usize, round: Round, kind: TransactionKind) -> Self {
        Self {
            bank,
            round,
            kind,
            transport: Transport::LastingStream,
            relay: None,
            upload_delay_ms: 0,
            reachable: HostSet::ALL,
            retry_timeout: None,
            knows_only_genesis: false,
            fault: BankFault::None,
            restart_delay_ms: None,
            cancel_delay_ms: None,
        }
    }
}

/// The connections of a bank process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    /// Streams that are open when it starts.
    LastingStream,
    /// Streams that begin with a handshake.
    NewStream,
    /// Connections that begin with a handshake, and carry one response for each request.
    Http,
}

/// How a bank process fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BankFault {
    /// It runs until it has an outcome.
    None,
    /// It sends its first requests, and reads no answer to them.
    CrashAfterSending,
    /// It sends this many requests.
    CrashAfterRequests(u64),
    /// It shows its certificate to some validators or to none, near the deadline.
    WithholdCertificate,
    /// It shows its certificate only to this host, at this time.
    ShowCertificateOnlyTo(HostIndex, u64),
    /// The adversary sends the transaction with the bank's key, instead of the client.
    Collude,
}

/// The content of a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransactionKind {
    /// A valid proof of this many true positives, at most 97, for the bank's usual model.
    Submission(u32),
    /// The same for a forest whose proof has the weight 2 under rules version 4 (rule A8).
    CostlySubmission(u32),
    /// A valid proof for a model that the bank never registers, which a holdout round refuses.
    UnregisteredModel,
    /// The registration of the bank's usual model.
    Registration,
    /// The curator's withdrawal of a holdout whose digest repeats this byte. It needs
    /// [`Setup::has_curator`](crate::Setup::has_curator) and rules version 4.
    Withdrawal(u8),
    /// A change of the newest configuration, approved by a quorum.
    Change(Vec<Membership>),
    /// The same, with one approval too few.
    UnapprovedChange(Vec<Membership>),
    /// An edit of the members, a proposal or an approval.
    MemberEdit(crate::MemberEdit),
    /// A proof of a lower score than the header states.
    InflatedScore,
    /// Another bank's commitment and proof.
    CopiedProof,
    /// The bank's proof of the previous round.
    ReplayedProof,
    /// A submission by a key that is in no configuration.
    UnknownBank,
    /// A valid proof under a header whose signature is invalid.
    InvalidSignature,
}

/// What is wrong with a transaction in every round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Validity {
    Valid,
    /// Only a verifier can tell.
    InvalidProof,
    InvalidHeader,
}

impl TransactionKind {
    /// Returns its weight toward its sender's limit (rule A8), without the validator's estimate.
    pub(crate) fn get_weight(&self, rules_version: u32) -> usize {
        if matches!(self, Self::CostlySubmission(_)) && rules_version >= 4 { 2 } else { 1 }
    }

    pub(crate) fn get_validity(&self) -> Validity {
        match self {
            Self::Submission(_)
            | Self::CostlySubmission(_)
            | Self::UnregisteredModel
            | Self::Registration
            | Self::Withdrawal(_)
            | Self::MemberEdit(_)
            | Self::Change(_) => Validity::Valid,
            Self::InflatedScore | Self::CopiedProof | Self::ReplayedProof => Validity::InvalidProof,
            Self::UnapprovedChange(_) | Self::UnknownBank | Self::InvalidSignature => {
                Validity::InvalidHeader
            }
        }
    }
}
