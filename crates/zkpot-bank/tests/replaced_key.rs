//! An agent whose key file is replaced, against the client's mock validators.

#[allow(dead_code, reason = "the client's tests use the other behaviours")]
#[path = "../../zkpot-client/tests/client/mock.rs"]
mod mock;

use std::time::Duration;

use zkpot_bank::{Agent, Bank, Event};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{Edit, PublicKey, Signer};
use zkpot_train::SyntheticPopulation;

use self::mock::{MockCluster, sign_change};

/// Returns how many results the agent of `bank-0` reports for its submission in the last round before
/// the edits of `create_edits` take effect. It gets the new key before it checks that round, while it runs
/// and while it is stopped.
async fn count_results(create_edits: fn(PublicKey) -> Vec<Edit>) -> [usize; 2] {
    [run_agent(create_edits, false).await, run_agent(create_edits, true).await]
}

async fn run_agent(create_edits: fn(PublicKey) -> Vec<Edit>, is_restarted: bool) -> usize {
    let (cluster, key) = (MockCluster::start(4).await, derive_key(1, "new", 0));
    let (directory, consortium) = (tempfile::tempdir().unwrap(), cluster.get_consortium());
    let (operators, edits) = (&consortium.validator_keys, create_edits(key.get_public_key()));
    let change = sign_change(&cluster.genesis, &operators[0], operators, 1, edits);
    let submission = consortium.sign_submission(0, 2, 90, Default::default());
    cluster.open_session(&directory).get_send_log().store_transaction(&submission).unwrap();
    for transactions in [vec![change], vec![submission], vec![]] {
        cluster.lock_ledger().append_round(&transactions);
    }
    let model = SyntheticPopulation::new(1, 4).unwrap().train_bank_model(0, &[], 0).unwrap();
    let model_path = directory.path().join("model");
    model.write_file(&model_path, IfExists::Fail).unwrap();
    let open_agent =
        || Agent::new(Bank::open(&directory.path().join("bank.toml")).unwrap(), &model_path);
    let agent = open_agent();
    key.write_file(&directory.path().join("key"), IfExists::Replace).unwrap();
    let agent = if is_restarted { open_agent() } else { agent };

    let mut result_count = 0;
    let run = agent.unwrap().run_rounds(2, |event| {
        result_count += usize::from(matches!(event, Event::Result(_)));
        Ok::<_, ()>(())
    });
    tokio::time::timeout(Duration::from_secs(60), run).await.unwrap().unwrap();
    result_count
}

#[tokio::test]
async fn reports_the_last_result_before_a_rotation() {
    let rotate_key = |public_key| vec![Edit::RotateBankKey { name: "bank-0".into(), public_key }];
    assert_eq!(count_results(rotate_key).await, [1, 1]);
}

#[tokio::test]
async fn reports_the_last_result_before_its_bank_gets_a_new_id_and_key() {
    let replace_bank = |public_key| {
        let addition = Edit::AddBank { name: "new".into(), public_key, delegate: None };
        vec![Edit::RemoveBank { name: "bank-0".into() }, addition]
    };
    assert_eq!(count_results(replace_bank).await, [1, 1]);
}
