# A benchmark never arrived over a slow link

**Found by** an independent, model-run test of faults of the platform.

**Symptom.** At 1.5 Mbit/s a validator still lacked a file of 1.5 MB after 75 s, and logged nothing. A faulty peer could also trickle a file for many minutes.

**Cause.** A chunk of 1 MiB had a fixed timeout of 5 s, after which all chunks were discarded. Within that timeout, a source could be as slow as it liked.

**Fix.** A late chunk still counts, and the timeout doubles, with a warning. A source is abandoned after 155 s without a chunk. Every 5 s another peer is tried beside it, into a file of its own,
and stays only if it is over twice as fast.

**Tests.** `fetches_a_file_whose_chunks_take_longer_than_their_first_timeout`, and the simulated downloads in `benchmarks/download.rs`.

**Cost.** A download that takes over 5 s uses up to about three times the traffic. Each source has a temporary file, so faulty peers can each occupy the disk space of one benchmark until it ends.

**Regression.** A second model-run test made all peers share one link of 2.5 Mbit/s. Each trial slowed the others, so chunks were requested again and trials accumulated: 135 s instead of 22 s.
A timeout is now at least 5 s for each source, and a trial that slows a source down postpones the next one to 20 s after its start. Faulty peers can imitate that, and each delay a download by 20 s.
`trials_at_most_double_the_time_of_a_download_over_a_shared_link` shows it.

**Slow shared links.** Below 1.7 Mbit/s, trials and repeated requests filled the link faster than it emptied, and in a simulation no file arrived. Timeouts that follow the last chunk's duration did not cure it.
A requested chunk cannot be cancelled, so there are now at most f + 1 sources, or 11, and a source whose message has partly arrived is neither asked again nor abandoned. At any rate, the trials then cost one chunk
for each peer: 36 chunks' time for a file of 7 from 30 peers, and 129 for one of 100. Twice the file's time is out of reach for a short file, because a slow link looks like ten silent peers until
the first chunk arrives. `trials_cost_one_chunk_for_each_peer_over_a_shared_link_of_any_rate` shows it.

The archive's requests had the same fault: a reply was given up after 10 s although it was arriving. Such a reply now has 120 s, by which a faulty peer can delay a read that the others cannot serve.

**Short files.** A model-run review found that the bound of one chunk for each peer is 37 chunk times for 7 chunks. A silent peer does differ from a slow link: nothing of its chunk has arrived. While two or more chunks are arriving,
a chunk that has been arriving for 5 s now postpones the next trial to 20 s after the last. Trials became shorter, so a peer's backoff is now 120 times its trial instead of 60.
`trials_at_most_double_the_time_of_a_download_over_a_shared_link_of_1_mbit_s` shows it. In the simulation, 7 chunks from 30 peers take 1.6 times the link's time at 1 Mbit/s, and 1.9 times at 0.84 Mbit/s.
Each peer after the first that trickles a chunk now delays a download by 20 s instead of 5 s, as it already could by imitating congestion.

**Still open.** At 0.56 Mbit/s that factor is 3.3, and at 0.28 Mbit/s it is 5.1. A file of 100 chunks takes 1.3 times the link's time at any rate. Ten faulty peers can imitate any rate, so a limit on their delay
requires 11 trials within it, and each trial costs a whole chunk of 1 MiB. Only smaller chunks avoid that, and they need a new wire version. The test of 300 kbit/s is expected to fail.
