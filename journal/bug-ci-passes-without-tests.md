# CI passed checks that did not run

**Found by** a model's review of the project's checks.

**How it showed.** A check that lacked its input counted as passed, as did a test filter that matched nothing. `proves_full_size_forests` ran in no check.

**Cause.** `.ci/run` mapped status 77 to success, and `cargo test` succeeds with no test.

**Fix.** With `CI=true`, status 77 is a failure. The checks select tests through `.ci/run-tests`, which fails unless one passed. `proof-full-size.sh` runs the forests.

**Test.** `.ci/checks/ci-guards.sh` fails if a filter without a match passes.

**Cost.** The time of the full-size forests.
