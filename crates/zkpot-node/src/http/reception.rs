//! The buffer of a request that is being received.
//!
//! A declared length costs a client nothing, so a request counts only with the memory that its received
//! bytes need. Progress renews it, so the requests that have stalled longest are evicted first.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt};
use zkpot_ledger::DirectRequest;
use zkpot_transport::budget::{EvictingBudget, Holder, Policy, Reservation};

use super::Api;
use super::backpressure::ReceptionGate;
use super::client::Client;
use super::request::get_body_timeout;

/// The capacity of a buffer before its first byte. It then doubles whenever it is full.
const INITIAL_CAPACITY: usize = 4 << 10;
/// The received bytes that renew a reservation.
const RENEWAL_LENGTH: usize = 16 << 10;
/// The longest request on each stream of a processor.
const SHARE: usize = 4 * DirectRequest::MAX_ENCODED_LENGTH;
pub(super) const RECEPTION_POLICY: Policy = Policy {
    share: SHARE,
    ordinary_cost: SHARE,
    min_idle_duration: Duration::from_secs(2),
    evicts_newest: false,
};

pub(super) struct ReceptionBuffer {
    /// The received bytes, and then zeros up to the reserved length.
    bytes: Vec<u8>,
    length: usize,
    max_length: usize,
    reservation: Reservation,
}

impl ReceptionBuffer {
    pub fn new(max_length: usize, budget: &EvictingBudget, holder: &Holder) -> Self {
        let capacity = max_length.min(INITIAL_CAPACITY);
        let reservation = budget.acquire_reservation(holder, capacity);
        Self { bytes: vec![0; capacity], length: 0, max_length, reservation }
    }

    /// Returns how many more bytes it accepts.
    pub fn get_remaining_length(&self) -> usize {
        self.max_length - self.length
    }

    /// Returns whether the next byte needs more of the budget.
    fn needs_growth(&self) -> bool {
        self.length == self.bytes.len() && self.length < self.max_length
    }

    /// Returns the space for the next bytes. It is empty only at the maximum length.
    fn reserve_space(&mut self) -> &mut [u8] {
        if self.needs_growth() {
            let capacity = self.max_length.min(2 * self.length);
            self.reservation.renew_with_cost(capacity);
            self.bytes.reserve_exact(capacity - self.length);
            self.bytes.resize(capacity, 0);
        }
        &mut self.bytes[self.length..]
    }

    /// Notes that the first `length` bytes of that space have been written.
    fn commit_bytes(&mut self, length: usize) {
        if self.length % RENEWAL_LENGTH + length >= RENEWAL_LENGTH {
            self.reservation.renew();
        }
        self.length += length;
    }

    /// Appends `bytes`, which must not exceed the remaining length.
    pub fn append_bytes(&mut self, mut bytes: &[u8]) {
        assert!(bytes.len() <= self.get_remaining_length());
        while !bytes.is_empty() {
            let space = self.reserve_space();
            let (part, rest) = bytes.split_at(space.len().min(bytes.len()));
            space[..part.len()].copy_from_slice(part);
            self.commit_bytes(part.len());
            bytes = rest;
        }
    }

    pub fn into_parts(mut self) -> (Vec<u8>, Reservation) {
        self.bytes.truncate(self.length);
        (self.bytes, self.reservation)
    }
}

impl Api {
    /// Reads a frame of `length` bytes. It takes more of the budget only while the [`ReceptionGate`] is open.
    pub(super) async fn receive_frame(
        &self,
        reader: &mut (impl AsyncRead + Unpin),
        length: usize,
        client: &Client,
    ) -> io::Result<(Vec<u8>, Reservation)> {
        let (budget, [queue_bytes, _]) =
            (self.get_reception_budget(client), &self.queued_request_bytes);
        let wait_for_room = async || {
            if ReceptionGate::is_closed(length, budget, queue_bytes)
                && !client.socket.moved_to_background.is_cancelled()
            {
                let waiting = self.reception_gate.wait_for_room(length, budget, queue_bytes);
                Box::pin(client.socket.pause_reading(waiting)).await;
            }
        };
        let read = async {
            wait_for_room().await;
            let mut buffer = ReceptionBuffer::new(length, budget, &client.holder);
            while buffer.get_remaining_length() > 0 {
                if buffer.needs_growth() {
                    wait_for_room().await;
                }
                match reader.read(buffer.reserve_space()).await? {
                    0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                    read_length => buffer.commit_bytes(read_length),
                }
            }
            Ok(buffer.into_parts())
        };
        client.socket.limit_client_delay(get_body_timeout(length), read).await?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_request_outlasts_shorter_ones_that_stall_or_trickle() {
        const SHORT_LENGTH: usize = 100_000;
        let budget =
            EvictingBudget::with_policy(20 * SHORT_LENGTH, RECEPTION_POLICY, <_>::default());
        let create_buffer = |index, max_length, length| {
            let holder = Holder::new([192, 0, 2, index].into());
            let mut buffer = ReceptionBuffer::new(max_length, &budget, &holder);
            buffer.append_bytes(&vec![1; length]);
            (buffer, holder)
        };
        let create_short = |index| create_buffer(index, SHORT_LENGTH, SHORT_LENGTH - 1_000);
        let mut others: Vec<_> = (1..=20).map(create_short).collect();
        let expected: Vec<_> = (0..500_000).map(|index| index as u8).collect();
        let (mut buffer, holder) = create_buffer(0, expected.len(), 0);
        for (index, chunk) in (21..).zip(expected.chunks(10_000)) {
            buffer.append_bytes(chunk);
            others.push(create_short(index));
            others.iter_mut().for_each(|(other, _)| other.append_bytes(&[1]));
            // A length alone costs little.
            others.push(create_buffer(index + 100, DirectRequest::MAX_ENCODED_LENGTH, 0));
        }
        assert!(!holder.evicted.is_cancelled());
        assert!(buffer.into_parts().0 == expected);
    }
}
