# A peer sometimes fetched a holdout uncompressed

**Found by** one failure of `peers_fetch_the_compressed_file_and_store_the_original` on loaded cores, in which a validator received 2.7 MB.

**Cause**, by reading; the failure was not reproduced. Peers ask for a scheduled file repeatedly. A request that arrived just before the file was stored found nothing to compress, and selected the original.
If the file was stored by the time of the manifest's computation, that manifest was sent.

**Fix.** A request is dropped if the file is not stored before the encoding is selected. The offer that follows the import causes another one.

**Test.** `selects_no_encoding_before_the_file_is_stored`. It costs one more look-up of the file for each request of a manifest.
