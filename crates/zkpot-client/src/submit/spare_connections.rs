//! Repeats unanswered requests on a spare connection, beside the primary one, which stays open.
//!
//! A connection that a firewall has dropped looks like a slow upload, and repeating all uploads would
//! halve a slow link. So one validator gets a repetition first, as a trial. Only if that overtakes its
//! original do the others get theirs.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use tokio::time::Instant;
use zkpot_api::ErrorCode;
use zkpot_ledger::{DirectRequest, Notice, PublicKey};
use zkpot_submission::{Event, RequestKind};

use crate::connection::MAX_REUSABLE_SILENCE;
use crate::endpoint::ChannelLease;

/// How long a primary connection is silent before the trial.
const TRIAL_DELAY: Duration = Duration::from_secs(4);
/// Until one of them is connected, spare connections are opened at this interval.
const CONNECT_INTERVAL: Duration = Duration::from_millis(250);

/// What the primary connection to one validator owes.
struct Exchange {
    notice: Option<Notice>,
    is_connected: bool,
    unanswered_requests: Vec<DirectRequest>,
    /// When the wait started, or the last spare connection failed.
    wait_start_time: Instant,
    /// Whether the validator has refused a repetition, which is then not sent again.
    is_refused: bool,
    spare: Option<Spare>,
}

pub(super) struct Spare {
    pub lease: ChannelLease,
    pub connection_number: u64,
    start_time: Instant,
    is_connected: bool,
    /// Whether it has repeated the unanswered requests. It then gets every later one too.
    has_repetition: bool,
}

pub(super) struct SpareConnections {
    exchanges: HashMap<PublicKey, Exchange>,
    /// No trial starts before this time.
    trial_time: Instant,
    /// No spare connection for a trial is opened before this time.
    connect_time: Instant,
    /// When a spare connection last overtook its primary one.
    overtake_time: Option<Instant>,
    /// The validators that [`Self::take_slow_spares`] has counted.
    slow_validators: HashSet<PublicKey>,
    /// The validators that have refused a repetition as late, while the original was unanswered.
    late_validators: HashSet<PublicKey>,
}

impl Exchange {
    fn is_waiting(&self) -> bool {
        !self.is_connected || !self.unanswered_requests.is_empty()
    }

    fn has_repetition(&self) -> bool {
        self.spare.as_ref().is_some_and(|spare| spare.has_repetition)
    }

    fn close_spare(&mut self) {
        if let Some(spare) = self.spare.take() {
            spare.lease.close_connection();
        }
        self.wait_start_time = Instant::now();
    }

    /// Notes an `event` of the connection that is, or is about to be, the primary one.
    fn record_event(&mut self, event: &Event) {
        self.is_connected = true;
        match event {
            // A validator omits the vote once it has the admission.
            Event::Response(RequestKind::Admission, _) => self.unanswered_requests.clear(),
            Event::Response(RequestKind::Vote, _) => {
                self.unanswered_requests
                    .retain(|request| !matches!(request, DirectRequest::Vote(_)));
            }
            Event::Connected | Event::Closed(_) => {}
        }
        self.is_refused = false;
        self.close_spare();
    }
}

impl SpareConnections {
    pub fn new() -> Self {
        Self {
            exchanges: HashMap::new(),
            trial_time: Instant::now(),
            connect_time: Instant::now(),
            overtake_time: None,
            slow_validators: HashSet::new(),
            late_validators: HashSet::new(),
        }
    }

    /// Notes a new primary connection.
    pub fn track_connection(&mut self, validator: PublicKey, notice: Option<Notice>) {
        let exchange = Exchange {
            notice,
            is_connected: false,
            unanswered_requests: Vec::new(),
            wait_start_time: Instant::now(),
            is_refused: false,
            spare: None,
        };
        self.exchanges.insert(validator, exchange);
    }

    /// Notes a request on the primary connection.
    pub fn track_request(&mut self, validator: PublicKey, request: &DirectRequest) {
        let Some(exchange) = self.exchanges.get_mut(&validator) else { return };
        if let Some(spare) = exchange.spare.as_mut().filter(|spare| spare.has_repetition) {
            spare.lease.send_request(request.clone());
        }
        if RequestKind::from_request(request).is_some() {
            if !exchange.is_waiting() {
                exchange.wait_start_time = Instant::now();
            }
            exchange.unanswered_requests.push(request.clone());
        }
    }

    /// Notes the end of the primary connection.
    pub fn remove_connection(&mut self, validator: PublicKey) {
        if let Some(mut exchange) = self.exchanges.remove(&validator) {
            exchange.close_spare();
        }
    }

    pub fn handle_primary_event(&mut self, validator: PublicKey, event: &Event) {
        if matches!(event, Event::Closed(_)) {
            self.remove_connection(validator);
        } else if let Some(exchange) = self.exchanges.get_mut(&validator) {
            // The trial has lost, so the link is only slow.
            if exchange.has_repetition() {
                self.trial_time = Instant::now() + TRIAL_DELAY;
            }
            exchange.record_event(event);
        }
    }

    /// Returns the spare connection if it replaces the primary one, whose `event` this then is.
    ///
    /// Rule B1: unless `is_deadline_distant`, the primary one may hold an arrival that is on time, so
    /// only a successful response replaces it.
    pub fn handle_spare_event(
        &mut self,
        validator: PublicKey,
        connection_number: u64,
        event: &Event,
        is_deadline_distant: bool,
    ) -> Option<Spare> {
        let exchange = self.exchanges.get_mut(&validator)?;
        let spare = exchange.spare.as_mut().filter(|s| s.connection_number == connection_number)?;
        match event {
            Event::Closed(_) => {
                exchange.close_spare();
                return None;
            }
            Event::Connected if exchange.is_connected => {
                spare.is_connected = true;
                return None;
            }
            _ => self.overtake_time = Some(Instant::now()),
        }
        if is_deadline_distant || matches!(event, Event::Response(_, Ok(_))) {
            return exchange.spare.take();
        }
        if matches!(event, Event::Response(_, Err(error)) if error.code == ErrorCode::Late) {
            self.late_validators.insert(validator);
        }
        exchange.is_refused = true;
        exchange.close_spare();
        None
    }

    /// Returns the number of validators that have refused a repetition as late.
    pub fn count_late_validators(&self) -> usize {
        self.late_validators.len()
    }

    /// Starts the delay of the trial again, because the sender itself was busy.
    pub fn postpone_trial(&mut self) {
        self.trial_time = Instant::now() + TRIAL_DELAY;
    }

    /// Returns the number of validators whose spare connection has newly become slow, and when the next
    /// one will. One without a handshake has used no bandwidth, and does not count.
    pub fn take_slow_spares(&mut self) -> (u32, Option<Instant>) {
        let (now, previous_count) = (Instant::now(), self.slow_validators.len());
        let next_time = (self.exchanges.iter())
            .filter_map(|(validator, exchange)| {
                let spare = exchange.spare.as_ref().filter(|spare| spare.is_connected)?;
                let time = spare.start_time + MAX_REUSABLE_SILENCE;
                if time <= now {
                    self.slow_validators.insert(*validator);
                }
                (time > now).then_some(time)
            })
            .min();
        ((self.slow_validators.len() - previous_count) as u32, next_time)
    }

    /// Opens the spare connections and sends the repetitions that are due. `open_connection` returns a
    /// lease and its connection number. The result is when to call this again, unless an event is earlier.
    pub fn poll_repetitions(
        &mut self,
        mut open_connection: impl FnMut(PublicKey, Option<Notice>) -> (ChannelLease, u64),
    ) -> Option<Instant> {
        let mut has_trial = self.exchanges.values().any(Exchange::has_repetition);
        let (now, mut next_time) = (Instant::now(), None::<Instant>);
        for (validator, exchange) in &mut self.exchanges {
            let silence_end_time = exchange.wait_start_time + MAX_REUSABLE_SILENCE;
            let is_overtaken = Some(silence_end_time) <= self.overtake_time;
            if !exchange.is_waiting() || exchange.is_refused || (has_trial && !is_overtaken) {
                continue;
            }
            let trial_time = self.trial_time.max(exchange.wait_start_time + TRIAL_DELAY);
            let due_time = if exchange.spare.is_some() {
                trial_time
            } else {
                trial_time.max(self.connect_time)
            };
            match &mut exchange.spare {
                _ if !is_overtaken && now < due_time => {
                    next_time = Some(next_time.map_or(due_time, |time| time.min(due_time)));
                }
                None => {
                    let is_vote_due = !exchange.is_connected
                        || matches!(exchange.unanswered_requests[0], DirectRequest::Vote(_));
                    let (lease, connection_number) =
                        open_connection(*validator, exchange.notice.filter(|_| is_vote_due));
                    exchange.spare = Some(Spare {
                        lease,
                        connection_number,
                        is_connected: false,
                        start_time: now,
                        has_repetition: false,
                    });
                    self.connect_time = now + CONNECT_INTERVAL;
                }
                Some(spare) if spare.is_connected && !spare.has_repetition => {
                    for request in &exchange.unanswered_requests {
                        spare.lease.send_request(request.clone());
                    }
                    (spare.has_repetition, has_trial) = (true, true);
                }
                Some(_) => {}
            }
        }
        next_time
    }
}
