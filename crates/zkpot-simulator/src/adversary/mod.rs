//! One adversary that controls all Byzantine validators.
//!
//! Each of them runs a production replica, so that it takes part plausibly. The adversary tampers
//! with what those replicas send, sees every message to them the moment that it is sent, and signs
//! whatever it likes with their keys.

mod admission;
mod agreement;
mod clients;
mod collusion;
mod garbage;
mod pool;
mod relays;
mod tampering;

use std::collections::BTreeMap;
use std::rc::Rc;

use enumset::{EnumSet, EnumSetType, enum_set};
use rand::RngExt;
use rand::seq::IndexedRandom;
use zkpot_consensus::{ClosingAnnouncement, IdSet, Message, RoundMessage};
use zkpot_ledger::claims::Closed;
use zkpot_ledger::{ChainId, DirectRequest, Round};

use self::admission::AdmissionKnowledge;
use self::agreement::AgreementKnowledge;
pub(crate) use self::clients::Interception;
use self::pool::Coalition;
use crate::monitor::Monitor;
use crate::{Counter, Coverage, HostIndex, HostSet, MessageKind, Random, Setup};

/// How many messages the adversary keeps for replays.
const MAX_RECORDING_COUNT: usize = 64;

/// One way in which the Byzantine validators deviate.
#[derive(Debug, EnumSetType)]
pub enum Behavior {
    /// Each runs as two replicas with one key, which different peers see.
    RunTwins,
    /// They hide admissions, sign every ballot, show each signature and certificate to some peers
    /// only, and send different manifests and proposals to different peers.
    Equivocate,
    /// They propose out of turn, ignore earlier notarizations, and misuse signatures across views.
    ProposeUnjustified,
    /// They leave transactions out of their manifests, and manifests out of their proposals.
    Censor,
    /// They drop some kinds of messages to some peers.
    Withhold,
    /// Their manifests and inventories list ids that nobody can serve.
    ListFakeIds,
    /// They give verified votes for late and invalid transactions, and forge their certificates.
    SkipChecks,
    /// They give unverified votes, and no verdict afterwards.
    WithholdVerdicts,
    /// They answer `late` for some members, so that submitters send them witnesses or withdraw.
    AnswerLate,
    /// They announce admissions, and do not serve them.
    WithholdAnnounced,
    /// They resend old messages, and pass the submitters' requests and members on to other validators.
    Replay,
    /// They send `Closed` long before the deadline, and announce that nothing was on time.
    CloseEarly,
    /// Their replicas recover and send heartbeats, so they are unsuspected, but send nothing else.
    Idle,
    /// They announce false rounds, and serve altered records and proofs.
    LieInCatchUp,
    /// They give false recovery answers, and answer in the name of others.
    LieInRecovery,
    /// They send messages with meaningless or extreme contents.
    SendGarbage,
    /// They leave most of the banks' requests unanswered.
    StallClients,
    /// They answer the banks' requests with false refusals, signatures and certificates.
    LieToClients,
    /// They send most peers no piece of a relay.
    WithholdPieces,
    /// They send pieces with other bytes, lengths or paths.
    CorruptPieces,
}

impl Behavior {
    /// The behaviors that concern only relays.
    pub const ATTACK_RELAYS: EnumSet<Self> = enum_set!(Self::WithholdPieces | Self::CorruptPieces);
    /// The behaviors under which a Byzantine proposer replaces its proposals.
    const FORGE_PROPOSALS: EnumSet<Self> =
        enum_set!(Self::Equivocate | Self::ProposeUnjustified | Self::Censor | Self::ListFakeIds);
}

/// Something that the adversary sends.
#[allow(clippy::large_enum_variant, reason = "all variants are large")]
pub(crate) enum Forgery {
    Message {
        sender: HostIndex,
        recipients: HostSet,
        message: Message,
    },
    /// The hosts receive a request that no bank has signed for them.
    Replay(HostSet, DirectRequest),
    /// The host receives a request that the adversary has signed as its submitter.
    Collusion(HostIndex, DirectRequest),
}

/// The adversary's means of action, apart from its knowledge.
struct Attacker {
    behaviors: EnumSet<Behavior>,
    byzantine: HostSet,
    correct: HostSet,
    random: Random,
    /// Each forgery with its delay.
    forgeries: Vec<(u64, Forgery)>,
}

impl Attacker {
    /// Returns true with the given probability if `behavior` is enabled.
    fn draw_behavior(&mut self, behavior: Behavior, probability: f64) -> bool {
        self.behaviors.contains(behavior) && self.random.random_bool(probability)
    }

    /// Draws a delay that is usually negligible, and sometimes spans several timeouts.
    fn draw_delay(&mut self) -> u64 {
        let max_ms = [0, 20, 300, 4_000][self.random.random_range(0..4)];
        self.random.random_range(0..=max_ms)
    }

    fn draw_victims(&mut self) -> HostSet {
        self.correct.draw_subset(&mut self.random)
    }

    fn send_after(
        &mut self,
        delay_ms: u64,
        sender: HostIndex,
        recipients: HostSet,
        message: Message,
    ) {
        self.forgeries.push((delay_ms, Forgery::Message { sender, recipients, message }));
    }

    /// Sends `message` to a random subset of the correct validators, after a random delay.
    fn send_selectively(&mut self, sender: HostIndex, round: Round, message: RoundMessage) {
        let (delay_ms, victims) = (self.draw_delay(), self.draw_victims());
        self.send_after(delay_ms, sender, victims, Message::Round(round, message));
    }
}

/// What the adversary knows about one round.
#[derive(Default)]
struct RoundKnowledge {
    admission: AdmissionKnowledge,
    agreement: AgreementKnowledge,
}

/// One step of the adversary in one round.
struct Attack<'a> {
    attacker: &'a mut Attacker,
    admission: &'a mut AdmissionKnowledge,
    agreement: &'a mut AgreementKnowledge,
    coalition: Coalition<'a>,
    monitor: &'a Monitor,
    coverage: Coverage,
}

impl Attack<'_> {
    fn draw_member(&mut self) -> HostIndex {
        self.coalition.members.draw_host(&mut self.attacker.random).unwrap_or_default()
    }

    fn send_selectively(&mut self, sender: HostIndex, message: RoundMessage) {
        self.attacker.send_selectively(sender, self.coalition.get_round(), message);
    }

    fn send_now(&mut self, sender: HostIndex, recipients: HostSet, message: RoundMessage) {
        let message = Message::Round(self.coalition.get_round(), message);
        self.attacker.send_after(0, sender, recipients, message);
    }
}

pub(crate) struct Adversary {
    attacker: Attacker,
    chain_id: ChainId,
    rounds: BTreeMap<Round, RoundKnowledge>,
    /// Which messages the Byzantine replicas currently withhold, and from whom.
    withheld: (EnumSet<MessageKind>, HostSet),
    recordings: Vec<Rc<Message>>,
    /// The first recovery answer of each responder for each requester.
    old_answers: BTreeMap<(HostIndex, HostIndex), Rc<Message>>,
    /// The first snapshot that a Byzantine replica has sent.
    old_snapshot: Option<bytes::Bytes>,
}

impl Adversary {
    pub fn new(setup: &Setup, chain_id: ChainId, random: Random) -> Self {
        let Setup { behaviors, byzantine, .. } = *setup;
        let correct = setup.list_correct_validators();
        Self {
            attacker: Attacker { behaviors, byzantine, correct, random, forgeries: Vec::new() },
            chain_id,
            rounds: BTreeMap::new(),
            withheld: Default::default(),
            recordings: Vec::new(),
            old_answers: BTreeMap::new(),
            old_snapshot: None,
        }
    }

    pub fn drain_forgeries(&mut self) -> impl Iterator<Item = (u64, Forgery)> {
        self.attacker.forgeries.drain(..)
    }

    /// Learns from a message to or from a Byzantine validator, and reacts to it.
    pub fn observe_message(
        &mut self,
        sender: HostIndex,
        message: &Rc<Message>,
        monitor: &mut Monitor,
    ) {
        if self.attacker.behaviors.is_empty() {
            return;
        }
        if !matches!(**message, Message::Heartbeat(_))
            && self.attacker.draw_behavior(Behavior::Replay, 0.2)
        {
            self.recordings.push(Rc::clone(message));
            if self.recordings.len() > MAX_RECORDING_COUNT {
                self.recordings
                    .swap_remove(self.attacker.random.random_range(0..MAX_RECORDING_COUNT));
            }
        }
        match &**message {
            Message::Round(round, content) => {
                self.attack_round(*round, monitor, |attack| {
                    attack.observe_admission_message(sender, content);
                    attack.observe_agreement_message(sender, content);
                });
            }
            Message::Snapshot(snapshot) if !snapshot.is_empty() => {
                self.old_snapshot.get_or_insert_with(|| snapshot.clone());
            }
            _ => self.observe_recovery_message(sender, message, &mut monitor.coverage),
        }
    }

    /// Acts unprompted.
    pub fn handle_tick(&mut self, monitor: &mut Monitor) {
        let attacker = &mut self.attacker;
        if attacker.draw_behavior(Behavior::Withhold, 0.1) {
            let kinds = MessageKind::CONSENSUS.iter().filter(|_| attacker.random.random());
            self.withheld = (kinds.collect(), attacker.draw_victims());
        }
        if attacker.draw_behavior(Behavior::Replay, 0.5)
            && let Some(message) = self.recordings.choose(&mut attacker.random)
            && let Some(sender) = attacker.byzantine.draw_host(&mut attacker.random)
        {
            let victims = attacker.draw_victims();
            attacker.send_after(0, sender, victims, Message::clone(message));
            monitor.coverage.increment(Counter::MessageReplayed);
        }
        // A liar is rarely asked for two snapshots, so it obtains one to serve later.
        if attacker.behaviors.contains(Behavior::LieInCatchUp)
            && self.old_snapshot.is_none()
            && monitor.get_ledger().get_round() > 0
            && let Some(sender) = attacker.byzantine.iter().next()
        {
            attacker.send_after(0, sender, attacker.correct, Message::SnapshotRequest(1));
        }
        let round = monitor.get_ledger().get_round() + attacker.random.random_range(1..=2);
        if attacker.draw_behavior(Behavior::CloseEarly, 0.1) {
            self.attack_round(round, monitor, |attack| {
                let content_hash = attack.register_ids(IdSet::default()).content_hash;
                let announcement = ClosingAnnouncement { content_hash, is_exhaustive: true };
                for (sender, signed) in attack.coalition.sign_claim(Closed) {
                    attack.send_now(
                        sender,
                        attack.attacker.correct,
                        RoundMessage::Announcement(announcement),
                    );
                    attack.send_selectively(sender, RoundMessage::Closed(signed));
                }
                attack.coverage.increment(Counter::EarlyClosedSent);
            });
        }
        if self.attacker.behaviors.contains(Behavior::SendGarbage) {
            self.attack_round(round, monitor, |attack| (0..3).for_each(|_| attack.send_garbage()));
        }
        let next_round = monitor.get_ledger().get_round() + 1;
        self.rounds.retain(|round, _| *round + 2 >= next_round);
    }

    /// Runs `step` if `round` is known and has a Byzantine member.
    fn attack_round(
        &mut self,
        round: Round,
        monitor: &mut Monitor,
        step: impl FnOnce(&mut Attack<'_>),
    ) {
        if monitor
            .get_round(round)
            .is_some_and(|log| !(log.members & self.attacker.byzantine).is_empty())
        {
            self.act_in_round(round, monitor, step);
        }
    }

    /// Runs `step` if `round` is known. Its coalition may be empty.
    fn act_in_round(
        &mut self,
        round: Round,
        monitor: &mut Monitor,
        step: impl FnOnce(&mut Attack<'_>),
    ) {
        let Some(log) = monitor.get_round(round) else { return };
        let coalition = Coalition::new(log, self.attacker.byzantine);
        let RoundKnowledge { admission, agreement } = self.rounds.entry(round).or_default();
        let (attacker, coverage) = (&mut self.attacker, Coverage::default());
        let mut attack = Attack { attacker, admission, agreement, coalition, monitor, coverage };
        step(&mut attack);
        let coverage = attack.coverage;
        monitor.coverage.add_counts(&coverage);
    }
}
