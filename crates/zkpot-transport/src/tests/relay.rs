//! The relay connection.

use zkpot_ledger::{Digest, MAX_BATCH_LENGTH};
use zkpot_relay::RelayPriority;

use super::*;

const RELAY_HELLO: Hello = Hello { lane: Lane::Relay, ..CONTROL_HELLO };

fn create_piece(number: u64, length: usize) -> (RelayId, Piece) {
    let mut relay_id = RelayId([0; 32]);
    relay_id.0[..8].copy_from_slice(&number.to_le_bytes());
    (relay_id, Piece { bytes: vec![number as u8; length].into(), path: vec![Digest([9; 32]); 8] })
}

impl TestPeer {
    fn send_piece(&self, index: u8, sequence_number: u64, length: usize) {
        let (relay_id, piece) = create_piece(sequence_number, length);
        let priority = RelayPriority { share: 0, sequence_number };
        self.transport.send_piece(&[get_key(index)], relay_id, piece, priority);
    }

    fn iterate_pieces(&self, sender_index: u8) -> impl Iterator<Item = (RelayId, Piece)> {
        let groups = std::iter::repeat_with(|| self.piece_groups.recv_timeout(TIMEOUT).unwrap());
        groups.flat_map(move |(sender, pieces)| {
            assert_eq!(sender, get_key(sender_index));
            pieces
        })
    }
}

#[test]
fn delivers_pieces_of_every_length_with_the_authenticated_sender() {
    let network = TestNetwork::new();
    let (sender, receiver) = network.start_pair();
    let lengths = [2, 334, 16 << 10, MAX_BATCH_LENGTH.next_multiple_of(2), 40_000, 2];
    (0..).zip(lengths).for_each(|(number, length)| sender.send_piece(1, number, length));
    let expected = (0..).zip(lengths).map(|(number, length)| create_piece(number, length));
    assert!(receiver.iterate_pieces(0).take(lengths.len()).eq(expected));
}

#[test]
fn closes_a_relay_connection_after_a_malformed_or_oversized_frame() {
    for bytes in [&u32::MAX.to_le_bytes()[..], &[1, 0, 0, 0, 200], &[2, 0, 0, 0, 0, 0]] {
        let network = TestNetwork::new();
        let listener = network.start_peer(0, &[1]);
        listener.runtime.block_on(async {
            let stream = TcpStream::connect(network.get_address(0)).await.unwrap();
            let protocols = list_dialer_protocols(get_key(1));
            let mut connection =
                complete_handshake(stream, 1, RELAY_HELLO, protocols).await.unwrap();
            connection.write_all(bytes).await.unwrap();
            assert!(tokio::time::timeout(TIMEOUT, connection.read_u8()).await.unwrap().is_err());
        });
        assert!(listener.piece_groups.try_recv().is_err());
    }
}
