//! Rounds whose transactions come from other senders than banks (rules A8 and R7).

use zkpot_ledger::testing::{TestConsortium, derive_key};
use zkpot_ledger::{Body, Edit, Registrar, Signer, Transaction};

use crate::cluster::{Cluster, ROUND_DURATION, milliseconds, seconds};

#[test]
fn validators_recover_in_a_round_with_the_most_edits_of_many_registrars() {
    const REGISTRAR_COUNT: usize = 160;
    let keys = Vec::from_iter((0..REGISTRAR_COUNT).map(|index| derive_key(1, "registrar", index)));
    let mut consortium = TestConsortium::new(1, 4, 1);
    consortium.settings.registrars = Vec::from_iter(keys.iter().enumerate().map(|(index, key)| {
        let (name, public_key) = (format!("registrar-{index}"), key.get_public_key());
        Registrar { name, public_key, max_bank_count: None, group: None, is_frozen: false }
    }));
    let mut cluster = Cluster::start_with(consortium, milliseconds(1));
    // The cluster looks up a sender's key there.
    cluster.consortium.bank_keys.extend(keys.iter().cloned());
    let transaction_count = REGISTRAR_COUNT * cluster.parameters.max_transactions_per_sender;
    for (index, key) in keys.iter().cycle().take(transaction_count).enumerate() {
        let public_key = derive_key(1, "new bank", index).get_public_key();
        let edit = Edit::AddBank { name: format!("new-{index}"), public_key, delegate: None };
        let (body, chain_id) = (Body::MemberEdits(vec![edit].into()), cluster.genesis.chain_id);
        cluster.save(&Transaction::sign(key, chain_id, 1, body, Default::default()));
    }
    for index in [0, 1] {
        cluster.restart(index);
        cluster.run_for(seconds(2));
    }
    assert_eq!(cluster.wait_for_report(1, 2 * ROUND_DURATION).len(), transaction_count);
}
