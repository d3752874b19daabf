# Over a slow uplink, a holdout's upload never ended

**Found by** an independent, model-run test of holdouts.

**How it showed.** A file that needs 21 s at 1.3 Mbit/s was not stored after 400 s and 65 MB.

**Cause.** A timeout cancelled uploads that advanced. After two, three ran at once, and each fell below the validator's minimum rate of 64 KiB/s or exceeded the client's 300 s.

**Fix.** The client measures the acknowledged bytes. A slow upload continues, while another validator gets a probe of 2 s. The probe replaces it only if it would end in under half the time, which a shared link rules out.
A minimum rate was rejected, because a faulty validator could read just above it. An upload fails only after 300 s without progress. A validator requires no minimum rate of a curator or operator, whose budget nobody shares.

**Tests.** `an_upload_that_advances_on_a_slow_uplink_is_not_repeated` sent 7.2 copies in 64 s without the fix. `a_validator_that_reads_slowly_is_replaced` guards what the timeout did.

**Cost.** On a slow link, probes take a share of it for 2 s at intervals that grow from 2 to 30 s. Each upload has a new connection.

## The upload continued after a withdrawal

**How it showed.** `curator withdraw` succeeded while no validator had the rows, and 8 s later all served them.

**Cause.** The curator checked the withdrawal only before the upload. **Fix.** It cancels the upload within 50 ms of a withdrawal in its state directory, and once a record no longer lists the holdout.

**Test.** `a_withdrawal_cancels_the_upload` fails without the fix. The command still does not say whether rows were sent; the input directory's `.uploaded/` does.

That fix gave every upload its own connection, which broke two tests of the connection pool. `Endpoint::store_benchmark` sends up to 16 KiB on a pooled connection again.
