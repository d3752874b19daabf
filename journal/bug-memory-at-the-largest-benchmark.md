# A validator exceeded 4 GiB on the largest benchmarks

**Found by** a review of the documented limits, and then measured.

**Symptom.** With 500,000 rows and 512 features, of which 158 have fractions, a file has 639 MiB. A validator that got one in every round peaked at 4,618 MiB. With 24 such columns it took 3,965 MiB.

**Cause.** An upload is decoded while both open rounds keep their rows and tables.

**Fix.** If the three files exceed 1.5 GiB, the upload evicts the later round's entry, as backfill does. The peak was then 3,692 MiB. Each figure is one run's resident size, without a memory limit.

**Tests.** `only_an_upload_beside_two_of_the_largest_files_evicts_an_open_round` fails without the fix. The long test `stays_under_4_gib_if_fractions_fill_those_files_to_640_mib` was not rerun with the fix disabled.

**Cost.** With files of over 512 MiB, the evicted round's first proof may wait for its tables. Validating an upload as a stream would avoid that, and was not built.

## The prover's estimate

It no longer errs low, since the check adds a quarter and 64 MiB. Nine proofs of networks and forests, on 20,000 to 300,000 rows and 30 to 512 features, each succeeded under an
address-space limit 3 MiB above the least that the check accepts. Where it was measured, the resident size grew by 590, 192 and 445 MiB for estimates of 770, 411 and 1,264 MiB. A control group was not tried.
