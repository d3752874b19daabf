//! Forwards packets between the namespaces, with each link's delay, loss and rate.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{Read, Write};
use std::path::PathBuf;
use std::sync::{Arc, RwLock};
use std::thread;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::time::Instant;

use super::addresses::{
    BANK_NETWORK, EXCHANGE_ADDRESS, NETWORK, OBSERVER_ADDRESS, Path, get_validator_address,
    route_packet,
};
use super::namespace::{DEVICE_NAME, MAX_PACKET_LENGTH, Namespace};
use crate::network::{LinkConditions, Transmitter};
use crate::scenario::Scenario;
use crate::stalls::StallLog;

/// A thread alternates between reading and writing after this many packets.
const MAX_BURST_LENGTH: usize = 64;
/// An uplink's buffer holds this much, and drops further packets.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// A late thread would add jitter to every link.
const NICENESS: i32 = -20;
/// How often an idle thread checks whether the switch was dropped.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// The network of a run on one machine: a namespace for each validator, and one for the clients.
pub struct Switch {
    scenario: Arc<Scenario>,
    generator: Namespace,
    /// Indexed by process index.
    validators: Vec<Namespace>,
    /// Indexed by the receiver and the sender.
    peer_links: Vec<RwLock<Vec<LinkConditions>>>,
    /// Indexed by bank. The last is that of all other clients.
    uplinks: Vec<Arc<Transmitter>>,
    /// The times in which a packet was overdue.
    pub stalls: StallLog,
}

/// A packet in flight. Packets that are due at the same time keep their order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Packet {
    due_time: Instant,
    sequence_number: u64,
    receiver: Option<usize>,
    bytes: Vec<u8>,
}

impl Switch {
    /// Creates the namespaces, and starts one thread for the packets that leave each.
    pub fn start(scenario: &Arc<Scenario>) -> anyhow::Result<Arc<Self>> {
        let algorithm = scenario.workload.congestion_control.as_deref().unwrap_or("cubic");
        let create_namespace = |address| {
            Namespace::create(&format!(
                "address add {address}/32 dev {DEVICE_NAME}\n\
                 address add {EXCHANGE_ADDRESS}/32 dev {DEVICE_NAME}\n\
                 route add {NETWORK} dev {DEVICE_NAME} src {address} congctl {algorithm}\n\
                 route add {BANK_NETWORK} dev {DEVICE_NAME} src {EXCHANGE_ADDRESS} congctl {algorithm}"
            ))
        };
        let (topology, count) = (&scenario.topology, scenario.workload.get_process_count());
        let validators = (0..count).map(|index| create_namespace(get_validator_address(index).0));
        let create_uplink = |rate_mbit_s| Arc::new(Transmitter::new(rate_mbit_s));
        let processor_uplinks = Vec::from_iter(
            topology.processor_sites.iter().map(|site| create_uplink(site.uplink_mbit_s)),
        );
        let uplinks = (0..=scenario.workload.bank_count).map(|bank| {
            let site = topology.get_site(Some(bank));
            let shared = site.processor.map(|index| Arc::clone(&processor_uplinks[index]));
            shared.unwrap_or_else(|| create_uplink(site.uplink_mbit_s))
        });
        let switch = Arc::new(Self {
            scenario: Arc::clone(scenario),
            generator: create_namespace(OBSERVER_ADDRESS)?,
            validators: validators.collect::<Result<_, _>>()?,
            peer_links: (0..count).map(|_| RwLock::default()).collect(),
            uplinks: uplinks.collect(),
            stalls: StallLog::default(),
        });
        if scenario.workload.slow_start_after_idle == Some(false) {
            for namespace in switch.validators.iter().chain([&switch.generator]) {
                namespace.set_kernel_setting("ipv4/tcp_slow_start_after_idle", "0")?;
            }
        }
        for sender in (0..count).map(Some).chain([None]) {
            let (weak_switch, mut queue) = (Arc::downgrade(&switch), BinaryHeap::new());
            thread::Builder::new().name("switch".into()).spawn(move || {
                // This fails without the privilege, which only leaves more jitter.
                let _ = rustix::process::nice(NICENESS);
                let mut packet_count = 0;
                while let Some(switch) = weak_switch.upgrade() {
                    switch.receive_packets(sender, &mut queue, &mut packet_count);
                    switch.deliver_packets(&mut queue);
                    switch.wait_for_packet(sender, &queue);
                }
            })?;
        }
        Ok(switch)
    }

    /// Returns the path of the namespace of a validator, or else of the load generator.
    pub fn get_namespace_path(&self, validator: Option<usize>) -> PathBuf {
        self.find_namespace(validator).expect("each process has a namespace").get_path()
    }

    /// Sets the conditions of the packets that reach `receiver`, indexed by their sender.
    pub fn set_peer_links(&self, receiver: usize, links: Vec<LinkConditions>) {
        *self.peer_links[receiver].write().expect("no holder panics") = links;
    }

    fn find_namespace(&self, validator: Option<usize>) -> Option<&Namespace> {
        validator.map_or(Some(&self.generator), |index| self.validators.get(index))
    }

    fn receive_packets(
        &self,
        sender: Option<usize>,
        queue: &mut BinaryHeap<Reverse<Packet>>,
        packet_count: &mut u64,
    ) {
        let mut device = &self.find_namespace(sender).expect("the sender exists").device;
        let mut buffer = [0; MAX_PACKET_LENGTH];
        for _ in 0..MAX_BURST_LENGTH {
            let Ok(length) = device.read(&mut buffer) else { return };
            if let Some(path) = route_packet(&mut buffer[..length], sender)
                && let receiver = path.get_receiver()
                && self.find_namespace(receiver).is_some()
                && let Some(due_time) = self.draw_arrival_time(path, length)
            {
                *packet_count += 1;
                let (sequence_number, bytes) = (*packet_count, buffer[..length].to_vec());
                queue.push(Reverse(Packet { due_time, sequence_number, receiver, bytes }));
            }
        }
    }

    /// Returns `None` if the packet is lost.
    fn draw_arrival_time(&self, path: Path, length: usize) -> Option<Instant> {
        let Scenario { workload, topology, .. } = &*self.scenario;
        let get_bank_link = |bank, validator| {
            let round_trip =
                topology.get_bank_round_trip(topology.get_site(bank).region, validator);
            let (delay_us, loss_probability) =
                (round_trip.as_micros() as u64 / 2, workload.bank_loss_percent / 100.0);
            LinkConditions { is_cut: false, delay_us, loss_probability }
        };
        let (send_time, link) = match path {
            Path::BankToValidator { bank, validator } => {
                let uplink = &self.uplinks[bank.unwrap_or(usize::MAX).min(workload.bank_count)];
                (uplink.try_queue_bytes(length, MAX_QUEUE_DELAY)?, get_bank_link(bank, validator))
            }
            Path::ValidatorToBank { validator, bank } => {
                (Instant::now(), get_bank_link(bank, validator))
            }
            Path::BetweenValidators { sender, receiver } => {
                let links = self.peer_links[receiver].read().expect("no holder panics");
                (Instant::now(), *links.get(sender)?)
            }
            Path::ObserverToValidator { .. } | Path::ValidatorToObserver => {
                return Some(Instant::now());
            }
        };
        let is_lost = link.is_cut || rand::random_bool(link.loss_probability);
        (!is_lost).then(|| send_time + Duration::from_micros(link.delay_us))
    }

    fn deliver_packets(&self, queue: &mut BinaryHeap<Reverse<Packet>>) {
        let now = Instant::now();
        for _ in 0..MAX_BURST_LENGTH {
            if queue.peek().is_none_or(|packet| packet.0.due_time > now) {
                return;
            }
            let Reverse(packet) = queue.pop().expect("a packet is due");
            self.stalls.record_delay(now - packet.due_time);
            let mut device = &self.find_namespace(packet.receiver).expect("it was checked").device;
            // A packet that the kernel refuses is lost.
            let _ = device.write(&packet.bytes);
        }
    }

    /// Waits until `sender` sends a packet, or the first in `queue` is due.
    fn wait_for_packet(&self, sender: Option<usize>, queue: &BinaryHeap<Reverse<Packet>>) {
        let timeout =
            queue.peek().map_or(IDLE_TIMEOUT, |packet| packet.0.due_time - Instant::now());
        let device = &self.find_namespace(sender).expect("the sender exists").device;
        let timeout = Timespec::try_from(timeout).expect("a delay is short");
        // After an interruption, the caller only looks once more.
        let _ = poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&timeout));
    }
}
