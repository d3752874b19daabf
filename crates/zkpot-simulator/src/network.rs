//! When, and whether, a message arrives.

use std::ops::RangeInclusive;

use enumset::EnumSet;
use rand::RngExt;
use zkpot_consensus::TrafficClass;

use crate::{Counter, Coverage, HostIndex, HostSet, MessageKind, Random};

/// What happens to the messages that a [`LinkRule`] matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkFault {
    /// All are lost. The link reconnects when the rule ends.
    Cut,
    /// All are lost, and no host learns of it. Only sealing and agreement must survive this.
    UnreportedCut,
    /// This percentage is lost. The link reconnects shortly after each loss.
    Loss(u32),
    /// They wait up to this many milliseconds, and the later ones of their class wait behind them.
    Delay(u64),
    /// They wait up to this many milliseconds, and later ones overtake them.
    Reorder(u64),
    /// They arrive twice.
    Duplicate,
}

/// A fault of one direction of some links.
#[derive(Clone, Copy, Debug)]
pub struct LinkRule {
    /// The senders that it matches.
    pub senders: HostSet,
    /// The recipients that it matches.
    pub recipients: HostSet,
    /// The messages that it matches.
    pub kinds: EnumSet<MessageKind>,
    /// Its effect.
    pub fault: LinkFault,
}

impl LinkRule {
    /// Returns the rule that loses every message from `senders` to `recipients`.
    pub fn cut_links(senders: HostSet, recipients: HostSet) -> Self {
        Self { senders, recipients, kinds: EnumSet::all(), fault: LinkFault::Cut }
    }

    /// Restricts the rule to `kinds`.
    pub fn with_kinds(self, kinds: impl Into<EnumSet<MessageKind>>) -> Self {
        Self { kinds: kinds.into(), ..self }
    }

    /// Replaces the effect.
    pub fn with_fault(self, fault: LinkFault) -> Self {
        Self { fault, ..self }
    }
}

/// One message on one link.
#[derive(Clone, Copy)]
pub(crate) struct Transmission {
    pub sender: HostIndex,
    pub recipient: HostIndex,
    pub kind: MessageKind,
    pub class: TrafficClass,
}

/// What the network does with a [`Transmission`]. All values are delays in milliseconds.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Delivery {
    pub arrival: Option<u64>,
    pub duplicate: Option<u64>,
    /// A real link loses or reorders messages only across a reconnect, which its hosts report.
    pub reconnect: Option<u64>,
}

pub(crate) struct Network {
    latency_ms: RangeInclusive<u64>,
    /// Each rule with its end time.
    rules: Vec<(LinkRule, u64)>,
    /// The latest arrival time, by sender, recipient and class.
    arrival_times: Vec<Vec<[u64; TrafficClass::ALL.len()]>>,
}

impl Network {
    pub fn new(host_count: usize, latency_ms: RangeInclusive<u64>) -> Self {
        let arrival_times = vec![vec![Default::default(); host_count]; host_count];
        Self { latency_ms, rules: Vec::new(), arrival_times }
    }

    pub fn add_rule(&mut self, rule: LinkRule, now_ms: u64, duration_ms: u64) {
        self.rules.retain(|(_, end_ms)| *end_ms > now_ms);
        self.rules.push((rule, now_ms + duration_ms));
    }

    pub fn clear_rules(&mut self) {
        self.rules.clear();
    }

    pub fn draw_latency(&self, random: &mut Random) -> u64 {
        random.random_range(self.latency_ms.clone())
    }

    pub fn plan_delivery(
        &mut self,
        Transmission { sender, recipient, kind, class }: Transmission,
        now_ms: u64,
        random: &mut Random,
        coverage: &mut Coverage,
    ) -> Delivery {
        let mut delivery = Delivery::default();
        let mut delay_ms = self.draw_latency(random);
        let mut reorder_ms = 0;
        let matching_rules = self.rules.iter().filter(|(rule, end_ms)| {
            *end_ms > now_ms
                && rule.senders.contains(sender)
                && rule.recipients.contains(recipient)
                && rule.kinds.contains(kind)
        });
        for (rule, end_ms) in matching_rules {
            match rule.fault {
                LinkFault::Cut => {
                    coverage.increment(Counter::MessageCut);
                    return Delivery { reconnect: Some(end_ms - now_ms), ..Delivery::default() };
                }
                LinkFault::UnreportedCut => {
                    coverage.increment(Counter::MessageCutUnreported);
                    return Delivery::default();
                }
                LinkFault::Loss(percent) if random.random_ratio(percent, 100) => {
                    coverage.increment(Counter::MessageLost);
                    let reconnect = Some(random.random_range(50..2_000));
                    return Delivery { reconnect, ..Delivery::default() };
                }
                LinkFault::Loss(_) => {}
                LinkFault::Delay(max_ms) => {
                    coverage.increment(Counter::MessageDelayed);
                    delay_ms += random.random_range(0..=max_ms);
                }
                LinkFault::Reorder(max_ms) => {
                    coverage.increment(Counter::MessageReordered);
                    reorder_ms = random.random_range(0..=max_ms);
                    delivery.reconnect = Some(end_ms - now_ms + max_ms);
                }
                LinkFault::Duplicate => {
                    coverage.increment(Counter::MessageDuplicated);
                    delivery.duplicate = Some(random.random_range(0..100));
                }
            }
        }
        let arrival_ms = &mut self.arrival_times[sender][recipient][class as usize];
        *arrival_ms = (now_ms + delay_ms).max(*arrival_ms);
        let arrival = *arrival_ms - now_ms + reorder_ms;
        let duplicate = delivery.duplicate.map(|gap_ms| arrival + gap_ms);
        Delivery { arrival: Some(arrival), duplicate, ..delivery }
    }
}
