//! Ten Byzantine validators hold the keys of eleven retired ones, and so a quorum of the genesis. They
//! answer an empty validator a second before anyone else. The monitor detects a false state or record.

use std::sync::Arc;

use zkpot_consensus::{
    AnswerContext, BallotCertificate, Heartbeat, HistoryPage, IdSet, Message, RecoveryAnswer,
    RecoveryRequest, RoundMessage,
};
use zkpot_ledger::claims::Finalize;
use zkpot_ledger::{
    Body, BootId, Change, CommitteeChange, Configuration, Edit, FinalRecord, LedgerState,
    QuorumCollector, Round, Settings, SignedChange, Signer, StateSnapshot, Transaction,
};
use zkpot_simulator::{
    Action, Cluster, Counter, HostIndex, HostSet, LinkRule, Membership, PlainScheme, Setup,
    Violation, get_validator_signer,
};

use crate::state_sync::{DISTANT_ROUND, build_setup, record_change, wipe_host};
use crate::support::{Steps, TestResult, select_host, start_cluster};

const RETIRED_COUNT: usize = 11;
/// The keys of the attacker: the retired ones, and then the Byzantine ones.
const KEY_COUNT: usize = 21;
const VICTIM: HostIndex = 30;

/// A history that the attacker's keys have certified.
struct ForgedHistory {
    genesis: Arc<Configuration>,
    records: Vec<FinalRecord>,
    snapshot: StateSnapshot,
}

impl ForgedHistory {
    /// Round 1 records a change with `edits`, if there are any, that only the Byzantine operators approve.
    fn new(genesis: Arc<Configuration>, edits: Vec<Edit>) -> Self {
        let change = Change { parent_hash: genesis.get_hash(), edits: edits.clone().into() };
        let approvals = (RETIRED_COUNT..KEY_COUNT)
            .map(|host| change.create_approval(&get_validator_signer(host)))
            .collect();
        let body = Body::Change(Box::new(SignedChange { change, approvals }));
        let sender = get_validator_signer(RETIRED_COUNT);
        let transaction = Transaction::sign(&sender, genesis.chain_id, 1, body, Default::default());
        let (mut state, mut records) =
            (LedgerState::from_genesis(Arc::clone(&genesis)), Vec::new());
        for round in 1..=DISTANT_ROUND {
            let context =
                state.get_round_context(round, &PlainScheme).expect("it is the next round");
            let header = Some(transaction.get_header()).filter(|_| round == 1 && !edits.is_empty());
            let (record, next) = state.build_record(header).expect("the change is well-formed");
            let (committee, mut collector) = (context.get_committee(), QuorumCollector::default());
            let claim = Finalize { view: 0, record_hash: next.get_record_hash() };
            let certificate = (0..KEY_COUNT)
                .filter_map(|host| committee.sign_claim(&get_validator_signer(host), claim))
                .find_map(|signed| collector.add_claim(committee, signed));
            records.push(FinalRecord {
                record,
                certificate: certificate.expect("the keys are a quorum").into_inner(),
            });
            state = next;
        }
        let inclusions = records[0].prove_applied_change().into_iter();
        let snapshot = StateSnapshot {
            committee_changes: inclusions
                .map(|inclusion| CommitteeChange { parent: Settings::clone(&genesis), inclusion })
                .collect(),
            configuration: Settings::clone(state.get_configuration()),
            record: records[records.len() - 1].clone(),
            state,
        };
        Self { genesis, records, snapshot }
    }

    /// Returns the messages that the holder of a key sends without a request.
    fn list_unrequested_messages(&self, sequence_number: u64) -> [Message; 5] {
        let heartbeat = Heartbeat {
            boot_id: BootId([1; 16]),
            sequence_number,
            link_epoch: 0,
            // At first it supports the recovery answers, which list no round.
            final_round: if sequence_number < 20 { 0 } else { Round::MAX },
            backfilled_round: 0,
            is_unable_to_sign: false,
            is_receiving: true,
            sent_at_us: 0,
            echo: None,
        };
        let decision = BallotCertificate::Finalize(self.records[0].certificate.clone());
        [
            Message::Heartbeat(heartbeat),
            Message::Records(self.records.clone()),
            Message::Round(1, RoundMessage::BallotCertificate(decision)),
            Message::Round(1, RoundMessage::Candidate(IdSet::default().compute_hash())),
            Message::Round(1, RoundMessage::IdSet(IdSet::default())),
        ]
    }

    /// Returns the reply, under the key of `host`, to a `request` that any Byzantine validator got.
    fn forge_reply(&self, host: HostIndex, request: &Message) -> Option<Message> {
        Some(match *request {
            Message::StateQuery(query) => {
                Message::StateSummary(query.challenge, vec![self.snapshot.state.get_record_hash()])
            }
            Message::SnapshotRequest(_) => {
                Message::Snapshot(borsh::to_vec(&self.snapshot).ok()?.into())
            }
            Message::HistoryRequest(_, last_round) => {
                let records =
                    self.records.get(..last_round as usize)?.iter().rev().cloned().collect();
                let page =
                    HistoryPage { records, configurations: vec![Settings::clone(&self.genesis)] };
                Message::History(borsh::to_vec(&page).ok()?.into())
            }
            Message::RecoveryRequest(request) => {
                let signer = get_validator_signer(host);
                let request = RecoveryRequest { responder: signer.get_public_key(), ..request };
                let answer =
                    RecoveryAnswer { request, final_round: 0, active_rounds: Default::default() };
                let signature = signer.sign_digest(&answer.compute_digest(self.genesis.chain_id));
                Message::RecoveryAnswer(answer.into(), signature)
            }
            _ => return None,
        })
    }
}

/// The attacker controls the addresses of `hosts`. `forge_history` gets the genesis and the cluster.
fn attack_empty_validator(
    hosts: HostSet,
    forge_history: fn(Arc<Configuration>, &Cluster) -> ForgedHistory,
) -> TestResult {
    let mut cluster = start_cluster(Setup { spare_count: RETIRED_COUNT, ..build_setup(31) })?;
    let genesis =
        Arc::clone(cluster.get_replica(0).expect("it runs").get_ledger().get_configuration());
    record_change(
        &mut cluster,
        (0..RETIRED_COUNT).map(|host| Membership::Replace(host, 31 + host)).collect(),
    )?;
    cluster.wait_until_reported(DISTANT_ROUND)?;
    let history = forge_history(genesis, &cluster);
    cluster.stop_hosts(HostSet::of(0..KEY_COUNT))?;
    cluster.intercept_messages(hosts);
    let delay = LinkRule::cut_links(HostSet::ALL, select_host(VICTIM));
    cluster.apply_action(Action::DisturbLinks(delay, 1_000))?;
    wipe_host(&mut cluster, VICTIM)?;
    for step in 0..200 {
        send_forgeries(&mut cluster, &history, step);
        cluster.run_for(50)?;
    }
    assert_eq!(cluster.get_coverage()[Counter::StateAdoptedAfterCommitteeChange], 1);
    cluster.finish_without(HostSet::of(0..KEY_COUNT))
}

fn send_forgeries(cluster: &mut Cluster, history: &ForgedHistory, step: u64) {
    let mut requests = cluster.take_intercepted_messages();
    requests.retain(|(sender, ..)| *sender == VICTIM);
    for host in 0..KEY_COUNT {
        let replies =
            requests.iter().filter_map(|(_, _, request)| history.forge_reply(host, request));
        let unrequested = step.is_multiple_of(5).then(|| history.list_unrequested_messages(step));
        for message in unrequested.into_iter().flatten().chain(replies) {
            if matches!(message, Message::RecoveryAnswer(..)) {
                // Without a context, the victim discards the answer as provisional.
                // The latest possible clock makes the answer count for rule R9.
                let context =
                    AnswerContext { wall_ms: u64::MAX, is_provisional: false, is_legacy: false };
                cluster.impersonate_validator(host, VICTIM, Message::AnswerContext(context));
            }
            cluster.impersonate_validator(host, VICTIM, message);
        }
    }
}

fn conceal_retirement(genesis: Arc<Configuration>, _: &Cluster) -> ForgedHistory {
    ForgedHistory::new(genesis, Vec::new())
}

fn remove_other_validators(genesis: Arc<Configuration>, _: &Cluster) -> ForgedHistory {
    let others = genesis.validators[..RETIRED_COUNT].iter().chain(&genesis.validators[KEY_COUNT..]);
    let edits = others.map(|entry| Edit::RemoveValidator { name: entry.name.clone() }).collect();
    ForgedHistory::new(genesis, edits)
}

#[test]
fn retired_keys_cannot_conceal_their_retirement() -> TestResult {
    attack_empty_validator(HostSet::of(RETIRED_COUNT..KEY_COUNT), conceal_retirement)
}

#[test]
fn retired_keys_cannot_make_the_byzantine_validators_the_committee() -> TestResult {
    let hosts = HostSet::of(RETIRED_COUNT..KEY_COUNT);
    attack_empty_validator(hosts, remove_other_validators)?;
    attack_empty_validator(hosts, |genesis, cluster| {
        let mut history = remove_other_validators(genesis, cluster);
        history.snapshot.committee_changes.clear();
        history
    })
}

#[test]
fn a_real_record_does_not_pass_with_another_state() -> TestResult {
    attack_empty_validator(HostSet::of(RETIRED_COUNT..KEY_COUNT), |genesis, cluster| {
        let mut history = conceal_retirement(Arc::clone(&genesis), cluster);
        let read_record = |round| cluster.read_record(VICTIM, round).expect("it is reported");
        let inclusion = read_record(1).prove_applied_change().expect("round 1 has the change");
        let state = cluster.get_replica(VICTIM).expect("it runs").get_ledger();
        // The encoding has the round, the record hash, and the two configurations before the proposers.
        let mut bytes = borsh::to_vec(state).expect("a state has a Borsh encoding");
        let offset =
            8 + 32 + borsh::object_length(state.get_configuration()).expect("likewise") + 1 + 4;
        bytes.swap(offset, offset + 2);
        history.snapshot = StateSnapshot {
            committee_changes: vec![CommitteeChange {
                parent: Settings::clone(&genesis),
                inclusion,
            }],
            configuration: Settings::clone(state.get_configuration()),
            record: FinalRecord::clone(&read_record(state.get_round())),
            state: borsh::from_slice(&bytes).expect("two proposers are swapped"),
        };
        history
    })
}

/// This is the limit that `docs/security.md` states, and shows that the forgeries are otherwise valid.
#[test]
fn they_succeed_if_they_also_control_f_plus_1_addresses_of_the_genesis() {
    let result =
        attack_empty_validator(HostSet::of(RETIRED_COUNT - 1..KEY_COUNT), conceal_retirement);
    assert_eq!(result, Err(Violation::InvalidState { host: VICTIM, round: DISTANT_ROUND }));
}
