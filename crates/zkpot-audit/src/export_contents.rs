//! What an export had when it was written, so that a restored chain's curator notices a missing part.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_files::FileFormat;
use zkpot_ledger::{BenchmarkDigest, ChainId, Round};

/// The benchmarks that banks could know by the end of an export.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ExportContents {
    /// Those whose files were written to the export.
    pub benchmark_digests: BTreeSet<BenchmarkDigest>,
    /// The chain that the exported one continues, and its last round. Only its own exports have its benchmarks.
    pub predecessor: Option<(ChainId, Round)>,
}

impl FileFormat for ExportContents {
    const NAME: &'static str = "contents of an export";
    const MAGIC: [u8; 8] = *b"ZKPOTXCO";
    const MAX_LENGTH: u64 = 1 << 28;
}
