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
fn opens_no_relay_connection_to_a_peer_of_wire_version_5() {
    let network = TestNetwork::new();
    let sender = network.start_peer(0, &[1]);
    let lanes = sender.runtime.block_on(async {
        let listener = bind_listener(network.get_address(1)).unwrap();
        let policy = zkpot_tls::ClientPolicy::Required(Arc::new(|_| true));
        let mut config = zkpot_tls::create_server_config(&create_identity(1), policy);
        config.alpn_protocols = vec![b"zkpot/5".to_vec()];
        let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config));
        let (mut lanes, mut connections) = (Vec::new(), Vec::new());
        // A fourth connection would follow the third within a round trip.
        let get_timeout = |count| if count < 3 { TIMEOUT } else { Duration::from_millis(500) };
        while let Ok(accepted) =
            tokio::time::timeout(get_timeout(lanes.len()), listener.accept()).await
        {
            let mut connection = acceptor.accept(accepted.unwrap().0).await.unwrap();
            lanes.push(
                read_value::<Hello>(&mut connection, Hello::LENGTH).await.unwrap().lane.get_index(),
            );
            write_value(&mut connection, BootId([1; 16])).await.unwrap();
            connections.push(connection);
        }
        sender.send_piece(1, 0, 100);
        assert_eq!(sender.transport.get_wire_version(&get_key(1)), Some(5));
        assert_eq!(sender.transport.count_queued_bytes(), 0);
        BTreeSet::from_iter(lanes)
    });
    assert_eq!(lanes, [0, 1, 2].into());
}

#[test]
fn a_peer_that_reads_nothing_costs_a_bounded_queue() {
    let network = TestNetwork::new();
    let (sender, receiver) = network.start_pair();
    sender.send_piece(1, 0, 2);
    assert!(receiver.iterate_pieces(0).next().is_some());
    let (resume, resumption) = mpsc::channel::<()>();
    receiver.runtime.spawn(async move { resumption.recv() });
    (1..=1_000).for_each(|number| sender.send_piece(1, number, 100_000));
    assert!(sender.transport.count_queued_bytes() <= 16 << 20);
    assert!(sender.get_metrics().dropped_pieces.get() > 0);
    drop(resume);
}

#[test]
fn pads_each_relay_connection_for_every_request_to_open_its_window() {
    let network = TestNetwork::new();
    let (sender, receiver) = network.start_pair();
    let received_bytes = &receiver.get_metrics().relay_received_bytes;
    for _ in 0..2 {
        let start_count = received_bytes.get();
        sender.transport.open_relay_windows(1 << 40);
        wait_until(|| received_bytes.get() > start_count + (12 << 10));
    }
    sender.send_piece(1, 0, 2);
    assert_eq!(receiver.iterate_pieces(0).next(), Some(create_piece(0, 2)));
    assert_eq!(sender.get_metrics().disconnects.get(), 0);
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
