# A bank could be the curator of a scheduled holdout

**Found by** an independent, model-run test of the clients.

**How it showed.** `genesis create` and `change` accepted a holdout whose `curator` was a bank's key. That bank scored 1.0 and won.

**Cause.** The check compared banks only with `[[curators]]`.

**Fix.** It also compares them with the curator of every scheduled holdout, so it covers `add_bank` and `rotate_bank_key` too. An existing pair of a bank and a holdout blocks no change,
but does not excuse a new holdout.

**Test.** `governance::refuses_a_bank_as_the_curator_of_a_scheduled_holdout` fails against the binary of 642c637.

**Cost.** None.
