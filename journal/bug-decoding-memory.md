# Decoders allocated before they checked a count

**Found by** two independent, model-run tests: of the validator's API, and of clients against a lying validator.

**Symptom.** One member's invalid upload of 639 MiB took a validator to 4.1 GiB. One validator's false state of 64 MiB took `audit` to 1 GiB.

**Cause.** Borsh's derived decoders read a whole list, and the type's constructor checked its count afterwards. A category of 5 encoded bytes or a bank of 6 takes
up to 15 times as much memory, so the limit on the input's length bounded little.

**Fix.** `zkpot_model::decode_bounded` checks the length prefix first. It covers a schema's names, knots and categories; a benchmark's values, labels and fractions;
a model's layers and trees; the validators, banks and curators of a configuration; the signatures of certificates; and balances, proposers and registration tables.
Auditors and schedules have no limit on their count, so the encoding of a configuration is limited to the 64 MiB of its file.
Lists whose elements take about as much memory as their encoding, such as hashes and a record's entries, are still bounded only by the input's length.

**Tests.** `a_benchmark_with_a_count_past_its_limit_is_refused_before_the_elements` and `ledger_data_with_a_count_past_its_limit_is_refused_before_the_elements`.

**Cost.** No encoding changes. Two limits are new, and only a quorum of operators could approach them: 64 MiB for any configuration, and 65,536 pending cut-off rounds or
scheduled schemas in a state.
