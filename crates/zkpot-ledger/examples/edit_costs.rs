//! Prints the least time, of nine runs, that edits of the members take among few and many banks.

use std::hint::black_box;
use std::time::Instant;

use zkpot_ledger::testing::{TestConsortium, derive_key};
use zkpot_ledger::{Body, Change, Edit, EditList, LedgerState, Registrar, Signer, Transaction};

fn measure_milliseconds<T>(run: impl Fn() -> T) -> f64 {
    let measure_once = |_| {
        let start = Instant::now();
        black_box(run());
        start.elapsed().as_secs_f64() * 1e3
    };
    (0..9).map(measure_once).fold(f64::INFINITY, f64::min)
}

fn main() {
    let (registrar_key, name) = (derive_key(1, "registrar", 0), || "registrar".to_owned());
    let derive_public_key = |index| derive_key(1, "new", index).get_public_key();
    let add_bank = |index: usize| Edit::AddBank {
        name: format!("new-{index}"),
        public_key: derive_public_key(index),
        delegate: None,
    };
    for bank_count in [600, 12_000, 30_000] {
        let mut consortium = TestConsortium::new(1, 100, bank_count);
        consortium.settings.rules_version = 3;
        let earlier = consortium.build_genesis();
        let change = Change { parent_hash: earlier.get_hash(), edits: vec![add_bank(0)].into() };
        let change_ms = measure_milliseconds(|| change.apply_to(&earlier, 3));
        println!(
            "{bank_count} banks\n  a change of one bank under rules version 3: {change_ms:.3} ms"
        );

        let (settings, own_count) = (&mut consortium.settings, bank_count.min(5_000));
        settings.rules_version = 4;
        settings.registrars.push(Registrar::new(name(), registrar_key.get_public_key()));
        (0..own_count).for_each(|id| settings.banks[id].registrar = Some(name()));
        let build_headers = |state: &LedgerState, edits: Vec<Edit>| {
            let (chain_id, round) = (state.get_configuration().chain_id, state.get_round() + 1);
            let sign = |list| {
                Transaction::sign(
                    &registrar_key,
                    chain_id,
                    round,
                    Body::MemberEdits(list),
                    Default::default(),
                )
            };
            Vec::from_iter(
                EditList::split(edits).into_iter().map(|list| sign(list).signed_header.header),
            )
        };
        let mut state = LedgerState::from_genesis(consortium.build_genesis());
        for edits in [vec![add_bank(0)], Vec::new(), Vec::new()] {
            state = state.build_record(&build_headers(&state, edits)).expect("it is valid").1;
        }
        let rotate_key = |id| Edit::RotateBankKey {
            name: format!("bank-{id}"),
            public_key: derive_public_key(id + 2),
        };
        let cases = [
            ("no edit".to_owned(), Vec::new()),
            ("one addition".to_owned(), vec![add_bank(1)]),
            (format!("a freeze of {own_count}"), vec![Edit::FreezeBanks { registrar: name() }]),
            (format!("{own_count} rotations"), (0..own_count).map(rotate_key).collect()),
        ];
        for (case, edits) in cases {
            let (headers, configuration) =
                (build_headers(&state, edits), state.get_configuration());
            let lists =
                Vec::from_iter(headers.iter().filter_map(|header| header.body.get_member_edits()));
            let check_edits = |edits: &&EditList| {
                configuration.check_member_edits(&registrar_key.get_public_key(), edits)
            };
            let admission_ms = measure_milliseconds(|| {
                lists.iter().try_for_each(check_edits).expect("they are valid")
            });
            let record_ms = measure_milliseconds(|| state.build_record(&headers));
            println!("  {case}: admission {admission_ms:.3} ms, record {record_ms:.3} ms");
        }
    }
}
