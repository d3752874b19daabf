//! Connections between hosts, and the path of a message from its sender to the network.

use std::rc::Rc;

use rand::RngExt;
use zkpot_consensus::{
    Event, MAX_CLIENT_WAIT, Message, NEWEST_WIRE_VERSION, RoundMessage, WIRE_VERSION,
};
use zkpot_ledger::{PublicKey, Signer};

use super::connections::Origin;
use super::host::Host;
use super::{Cluster, Input, Task};
use crate::adversary::Forgery;
use crate::consortium::find_validator;
use crate::network::Transmission;
use crate::{
    Counter, CrashTrigger, HostIndex, HostSet, MessageKind, Violation, get_validator_signer,
};

pub(super) struct Links {
    /// The hosts that hold each validator's key.
    instances: Vec<HostSet>,
    /// The hosts that each host has a connection to.
    connections: Vec<HostSet>,
    /// For each sender, the recipients that missed a message, with no reconnect reported since.
    lossy_links: Vec<HostSet>,
    /// The hosts that connect to twins instead of the first instances.
    pub twin_peers: HostSet,
    /// The validators whose addresses a test controls.
    intercepted_hosts: HostSet,
    /// What was sent to those, with its sender and its addressee.
    intercepted_messages: Vec<(HostIndex, HostIndex, Message)>,
}

impl Links {
    pub fn new(hosts: &[Host]) -> Self {
        let find_instances =
            |validator| HostSet::of((0..hosts.len()).filter(|&i| hosts[i].validator == validator));
        Self {
            instances: (0..hosts.len()).map(find_instances).collect(),
            connections: vec![HostSet::EMPTY; hosts.len()],
            lossy_links: vec![HostSet::EMPTY; hosts.len()],
            twin_peers: HostSet::EMPTY,
            intercepted_hosts: HostSet::EMPTY,
            intercepted_messages: Vec::new(),
        }
    }

    fn list_instances(&self, validators: impl IntoIterator<Item = HostIndex>) -> HostSet {
        validators.into_iter().fold(HostSet::EMPTY, |hosts, index| hosts | self.instances[index])
    }
}

impl Cluster {
    /// Opens and closes connections, so that two hosts have one exactly if each accepts the other.
    pub(super) fn update_links(&mut self) {
        for host in 0..self.hosts.len() {
            for peer in 0..self.hosts.len() {
                let is_connected = self.accepts_peer(host, peer) && self.accepts_peer(peer, host);
                let key = self.get_key(peer);
                let event = if is_connected {
                    let event = Event::PeerConnected(key, self.get_wire_version(host, peer));
                    self.links.connections[host].insert(peer).then_some(event)
                } else {
                    // A killed process closes its connections; a power loss does not.
                    let is_noticed =
                        self.links.connections[host].remove(peer) && self.random.random_bool(0.5);
                    is_noticed.then_some(Event::PeerDisconnected(key))
                };
                if let Some(event) = event {
                    self.schedule_event(0, host, event);
                }
            }
        }
    }

    /// Reports the loss on a link at one of its ends, which is all that a host promises.
    pub(super) fn reconnect_link(&mut self, sender: HostIndex, recipient: HostIndex) {
        if self.links.lossy_links[sender].remove(recipient)
            && self.links.connections[sender].contains(recipient)
        {
            let (host, peer) =
                if self.random.random() { (sender, recipient) } else { (recipient, sender) };
            let event = Event::PeerConnected(self.get_key(peer), self.get_wire_version(host, peer));
            self.schedule_event(0, host, event);
        }
    }

    pub(super) fn repair_links(&mut self) {
        self.network.clear_rules();
        self.partition = None;
        for sender in 0..self.hosts.len() {
            self.hosts[sender].has_unstable_bank_links = false;
            for recipient in self.links.lossy_links[sender].iter() {
                self.reconnect_link(sender, recipient);
            }
        }
    }

    /// Carries out a replica's `Send`.
    pub(super) fn send_message(
        &mut self,
        sender: HostIndex,
        keys: &[PublicKey],
        message: Message,
    ) -> Result<(), Violation> {
        let kind = MessageKind::from_message(&message);
        let addressees = self.links.list_instances(keys.iter().filter_map(find_validator));
        let mut recipients = addressees & self.links.connections[sender];
        if kind != MessageKind::Heartbeat {
            self.write_trace(format_args!("{sender} sends to {addressees:?}: {message:?}"));
        }
        for addressee in (addressees & self.links.intercepted_hosts).iter() {
            self.links.intercepted_messages.push((sender, addressee, message.clone()));
        }
        if let Message::Round(round, RoundMessage::Behind(wait_ms)) = message
            && u128::from(wait_ms) < MAX_CLIENT_WAIT.as_millis()
        {
            let longest_ms = self.short_waits_ms.entry(round).or_default();
            *longest_ms = u64::from(wait_ms).max(*longest_ms);
        }
        let is_crashing = match self.hosts[sender].armed_crash.map(|crash| crash.trigger) {
            Some(CrashTrigger::DuringSend(kinds)) if kinds.contains(kind) => {
                recipients = recipients.draw_subset(&mut self.random);
                self.monitor.coverage.increment(Counter::CrashDuringBroadcast);
                true
            }
            // An announcement is only the first half of its `Closed`.
            Some(CrashTrigger::AfterSend(kinds)) => {
                kinds.contains(kind)
                    && !matches!(message, Message::Round(_, RoundMessage::Announcement(_)))
            }
            _ => false,
        };

        let message = Rc::new(message);
        let Host { validator, is_byzantine, .. } = self.hosts[sender];
        if is_byzantine {
            self.adversary.observe_message(validator, &message, &mut self.monitor);
            for recipient in recipients.iter() {
                let coverage = &mut self.monitor.coverage;
                if let Some(message) =
                    self.adversary.tamper_with_message(recipient, &message, coverage)
                {
                    self.transmit_message(sender, recipient, message);
                }
            }
        } else {
            self.monitor.observe_message(sender, &message)?;
            if recipients.iter().any(|recipient| self.hosts[recipient].is_byzantine) {
                self.adversary.observe_message(validator, &message, &mut self.monitor);
            }
            for recipient in recipients.iter() {
                self.transmit_message(sender, recipient, Rc::clone(&message));
            }
        }
        if is_crashing { self.fire_armed_crash(sender) } else { Ok(()) }
    }

    /// Sends `message` in the name of the Byzantine validator `sender`.
    ///
    /// # Panics
    ///
    /// If `sender` is correct, because links are authenticated.
    pub fn inject_message(&mut self, sender: HostIndex, recipients: HostSet, message: Message) {
        assert!(self.setup.byzantine.contains(sender), "validator {sender} is not Byzantine");
        self.write_trace(format_args!("{sender} forges for {recipients:?}: {message:?}"));
        let message = Rc::new(message);
        for instance in self.links.instances[sender].iter() {
            for recipient in (recipients & self.links.connections[instance]).iter() {
                self.transmit_message(instance, recipient, Rc::clone(&message));
            }
        }
    }

    /// Keeps a copy of everything that is sent to the addresses of `hosts`, even while they are down.
    pub fn intercept_messages(&mut self, hosts: HostSet) {
        self.links.intercepted_hosts = hosts;
    }

    /// Returns the sender, the addressee and the content of each copy since the last call.
    pub fn take_intercepted_messages(&mut self) -> Vec<(HostIndex, HostIndex, Message)> {
        std::mem::take(&mut self.links.intercepted_messages)
    }

    /// Delivers `message` as someone who holds the key of `validator` can, from any address.
    pub fn impersonate_validator(
        &mut self,
        validator: HostIndex,
        recipient: HostIndex,
        message: Message,
    ) {
        if self.accepts_peer(recipient, validator) {
            self.schedule_input(0, recipient, Input::Message(validator, Rc::new(message)));
        }
    }

    pub(super) fn execute_forgery(&mut self, forgery: Forgery) -> Result<(), Violation> {
        match forgery {
            Forgery::Message { sender, recipients, message } => {
                self.inject_message(sender, recipients, message);
            }
            Forgery::Collusion(host, request) => {
                self.deliver_request(host, request, Origin::Collusion)?
            }
            Forgery::Replay(hosts, request) => {
                for host in hosts.iter() {
                    self.monitor.coverage.increment(Counter::RequestReplayed);
                    self.deliver_request(host, request.clone(), Origin::Replay)?;
                }
            }
        }
        Ok(())
    }

    fn transmit_message(&mut self, sender: HostIndex, recipient: HostIndex, message: Rc<Message>) {
        if message.get_wire_version() > self.get_wire_version(sender, recipient) {
            return;
        }
        let (kind, class) = (MessageKind::from_message(&message), message.get_class());
        let build_input = || Input::Message(sender, Rc::clone(&message));
        self.transmit_input(Transmission { sender, recipient, kind, class }, build_input);
    }

    /// Returns the hosts with `keys` that `sender` has a connection to.
    pub(super) fn list_connected_hosts(&self, sender: HostIndex, keys: &[PublicKey]) -> HostSet {
        self.links.list_instances(keys.iter().filter_map(find_validator))
            & self.links.connections[sender]
    }

    pub(super) fn transmit_input(
        &mut self,
        transmission: Transmission,
        build_input: impl Fn() -> Input,
    ) {
        let Transmission { sender, recipient, .. } = transmission;
        let delivery = self.network.plan_delivery(
            transmission,
            self.queue.get_time_ms(),
            &mut self.random,
            &mut self.monitor.coverage,
        );
        if let Some(delay_ms) = delivery.duplicate {
            self.schedule_input(delay_ms, recipient, build_input());
        }
        if let Some(delay_ms) = delivery.arrival {
            self.schedule_input(delay_ms, recipient, build_input());
        }
        if let Some(delay_ms) = delivery.reconnect
            && self.links.lossy_links[sender].insert(recipient)
        {
            self.queue.push_after(delay_ms, Task::Reconnect(sender, recipient));
        }
    }

    fn get_wire_version(&self, host: HostIndex, peer: HostIndex) -> u32 {
        let is_old = |index: HostIndex| self.setup.old_wire_hosts.contains(index);
        if is_old(host) || is_old(peer) { WIRE_VERSION } else { NEWEST_WIRE_VERSION }
    }

    fn accepts_peer(&self, host: HostIndex, peer: HostIndex) -> bool {
        let is_twin = |index: HostIndex| self.hosts[index].validator != index;
        let validator = self.hosts[peer].validator;
        let expects_twin = self.links.instances[validator].len() > 1
            && if self.hosts[host].is_byzantine {
                is_twin(host)
            } else {
                self.links.twin_peers.contains(host)
            };
        self.hosts[host].process.as_ref().is_some_and(|process| process.peers.contains(validator))
            && is_twin(peer) == expects_twin
    }

    pub(super) fn get_key(&self, host: HostIndex) -> PublicKey {
        get_validator_signer(self.hosts[host].validator).get_public_key()
    }
}
