# A silent outage of 5 s stalled a download for 20 s

**Found by** an independent, model-run test of downloads under network faults.

**Symptom.** If the connections to all validators fell silent, the download waited for their timeout, which cost an agent a round of 15 s.

**Cause.** Each source had at most one request, so none was left to ask.

**Fix.** After 3 s without any chunk, the source with the fewest requests gets another, which takes another connection. No request is abandoned, because its source may only be busy.

**Test.** `a_silent_outage_of_five_seconds_costs_a_download_less_than_a_round_of_fifteen`.

**Cost.** With few validators on a very slow link, a source can have several requests. Their spacing grows with their number.
