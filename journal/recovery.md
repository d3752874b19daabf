# Recovery and catch-up

## Problem

A validator that returns with an empty or old disk has forgotten acks, a manifest and ballots. If it signs afresh it acts like a
Byzantine one. It cannot tell an old disk from a current one, and Tendermint, Sui and Besu have each had a public failure of this kind.

## What a start does

| Option | Why not, or why |
| --- | --- |
| Trust the disk | A restored backup signs conflicting ballots |
| Abstain from the rounds that are open at the start | Safe, but a restart of 11 validators would stall those rounds forever |
| Ask peers only if the disk is empty | Misses rollbacks, and the rare path is the untested one |
| **Ask q − 1 peers at every start** | Costs a round trip. Any quorum's knowledge overlaps the answers, and the path runs constantly |

Asking cannot find a signature that reached only a faulty peer, so a lost disk still counts among the f for the open rounds.

## Decisions

**An answer counts only once it is fulfilled.** An answer may claim a distant round or list ids that do not exist. Taking the
maximum or the union would hang on one liar; taking what f + 1 answers confirm would lose an admission that only one correct answer has. So
each answer is a list of things to obtain, and counts once they are held. A false one never counts, and the q − 1 correct peers suffice.

**The relay fetches too.** A randomized model showed that, with exactly q validators up and one link down, answers must be
relayed. Relaying the answer alone still hangs if it lists an admission that only the unreachable peer holds. So the relay treats the
answer as an inventory, obtains the admissions and serves them.

**One rule for members, newcomers and retired validators.** A wiped validator starts from the genesis, where it may not be a member. "A
non-member has nothing to recover" would end its recovery at once. Instead the answers must be a quorum of both open rounds' committees,
whether or not it belongs to them, and that is evaluated again as catch-up changes the committees.

**Signing resumes before reads do.** The first version answered clients as soon as recovery ended. The answers that end it can come from
validators that are behind, so for a moment a wiped validator could show fewer rounds than it had shown before. It now serves
only once it has reported every round that it recovered.

**Nothing is buffered for the future.** A message for a round that is not open is dropped. Its sender knows from heartbeats who has
not opened the round, and sends its state when they do. The same function runs after a reconnect and when a suspicion ends, so there is
one path for every kind of loss, and no queue for a faulty peer to fill. A link epoch in the heartbeat tells the other end of a loss
that only one end noticed.

**An inventory for returning peers.** Without it, a validator that was paused during the burst would learn of the admissions only from the
manifests, and fetch and verify all their proofs after the deadline. With it, that work starts when the validator returns.

**Backfill keeps one number.** A list of missing proofs would grow with the ledger. The checkpoint stores the round up to which all
proofs are held, and the next incomplete round is found by reading records. Memory holds the missing proofs of at most four rounds.

**Reads leave the replica as jobs.** A synchronous view of the history would have been simpler, but ten returning validators would then put disk
reads between a vote and its ack. The replica emits a job that the host runs on another thread, at most four per peer.

**When a validator may report without its own verification.** The first design exempted "missed" rounds without defining them. Exempting
records that came by catch-up would exempt any validator that loses a race by a millisecond. A round is missed if it was final when
recovery ended, or if a later round is final. The second case also keeps a lost proof from blocking reads forever.

**Messages to itself.** A replica counts its own signatures by sending them to itself through the same queue that waits for the disk. The
simulator found the cost of that uniformity: after a restart, an offer that a replica sent itself reached the per-peer rate limit, which created a
peer entry for its own key. That entry never got a heartbeat, so the replica suspected itself, miscounted quorums and could nullify views without end.
Only links and configurations create peers now.

**Backoff doubles only the constant.** Retry intervals are a constant plus a multiple of the measured latency. The first version doubled the
whole interval and stored the resulting deadline. The simulator found a recovering validator that, after a few seconds of congestion, sent no
request for 80 s on a healed network. Now only the constant doubles, and the deadline is computed afresh from the time of the last request.

**A stalled disk stalls the validator.** At first a validator whose writes never completed kept applying its peers' finality certificates in
memory, and its unwritten records grew without bound. The next record now waits for the last one's write, which has always finished by then
on a working disk.
