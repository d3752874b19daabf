//! Runs the signature work of one quorum phase of admission with each scheme, on one thread.
//!
//! Every validator signs, the gateway turns a quorum's signatures into a certificate, and the
//! recipient checks it. A receipt has two such phases. See `journal/certificate-signatures.md`.

use std::time::{Duration, Instant};

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::min_sig as bls;
use zkpot_ledger::{
    Digest, Ed25519, PublicKey, SecretKey, Signature, SignatureScheme, Signer, get_quorum_size,
};

const PHASE_COUNT: usize = 200;
const BLS_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// One encoded signature with its signer's index.
type Vote = (usize, Vec<u8>);

trait Scheme {
    const NAME: &str;

    fn create_committee(validator_count: usize) -> Self;
    fn sign_digest(&self, signer: usize, digest: &Digest) -> Vec<u8>;
    /// Returns the encoded certificate of the first quorum of valid `votes`.
    fn build_certificate(&self, digest: &Digest, votes: &[Vote]) -> Vec<u8>;
    fn is_valid_certificate(&self, digest: &Digest, certificate: &[u8]) -> bool;
}

/// A certificate is a list of two-byte indexes with their signatures, as in the product.
struct Ed25519Committee(Vec<(SecretKey, PublicKey)>);

impl Scheme for Ed25519Committee {
    const NAME: &str = "ed25519";

    fn create_committee(validator_count: usize) -> Self {
        let keys = (0..validator_count).map(|index| SecretKey::from_seed([index as u8; 32]));
        Self(keys.map(|key| (key.clone(), key.get_public_key())).collect())
    }

    fn sign_digest(&self, signer: usize, digest: &Digest) -> Vec<u8> {
        self.0[signer].0.sign_digest(digest).0.to_vec()
    }

    fn build_certificate(&self, digest: &Digest, votes: &[Vote]) -> Vec<u8> {
        let valid_votes = votes.iter().filter(|(signer, bytes)| {
            Ed25519.is_valid(digest, &self.0[*signer].1, &Signature(bytes[..].try_into().unwrap()))
        });
        let quorum = valid_votes.take(get_quorum_size(self.0.len()));
        quorum.flat_map(|(signer, bytes)| [&[*signer as u8, 0], &bytes[..]].concat()).collect()
    }

    fn is_valid_certificate(&self, digest: &Digest, certificate: &[u8]) -> bool {
        let decode_entry = |entry: &[u8]| {
            (self.0[usize::from(entry[0])].1, Signature(entry[2..].try_into().unwrap()))
        };
        let signatures: Vec<_> = certificate.chunks(66).map(decode_entry).collect();
        signatures.len() >= get_quorum_size(self.0.len())
            && Ed25519.are_all_valid(digest, &signatures)
    }
}

/// A certificate is one 48-byte signature and a bitmap. Keys have proofs of possession.
struct BlsCommittee(Vec<(bls::SecretKey, bls::PublicKey)>);

impl BlsCommittee {
    /// Only the sum needs the subgroup check, which verification performs.
    fn aggregate_votes<'a>(&self, votes: impl Iterator<Item = &'a Vote>) -> Vec<u8> {
        let (mut bitmap, mut signatures) = (vec![0; self.0.len().div_ceil(8)], Vec::new());
        for (signer, bytes) in votes.take(get_quorum_size(self.0.len())) {
            bitmap[signer / 8] |= 1 << (signer % 8);
            signatures.push(bls::Signature::deserialize(bytes).unwrap());
        }
        let sum = bls::AggregateSignature::aggregate(&Vec::from_iter(&signatures), false).unwrap();
        [&sum.to_signature().compress()[..], &bitmap].concat()
    }

    fn is_valid_sum(&self, digest: &Digest, signature: &[u8], signers: &[usize]) -> bool {
        let keys: Vec<_> = signers.iter().map(|signer| &self.0[*signer].1).collect();
        bls::Signature::from_bytes(signature).is_ok_and(|signature| {
            signature.fast_aggregate_verify(true, &digest.0, BLS_DOMAIN, &keys) == BLST_SUCCESS
        })
    }
}

impl Scheme for BlsCommittee {
    const NAME: &str = "bls";

    fn create_committee(validator_count: usize) -> Self {
        let create_key = |index| bls::SecretKey::key_gen(&[index as u8; 32], &[]).unwrap();
        Self(
            (0..validator_count).map(create_key).map(|key| (key.clone(), key.sk_to_pk())).collect(),
        )
    }

    /// A vote is uncompressed, which spares the gateway a square root.
    fn sign_digest(&self, signer: usize, digest: &Digest) -> Vec<u8> {
        self.0[signer].0.sign(&digest.0, BLS_DOMAIN, &[]).serialize().to_vec()
    }

    /// Checks the votes one by one only if their aggregate is invalid.
    fn build_certificate(&self, digest: &Digest, votes: &[Vote]) -> Vec<u8> {
        let certificate = self.aggregate_votes(votes.iter());
        if self.is_valid_certificate(digest, &certificate) {
            return certificate;
        }
        let is_valid = |(signer, bytes): &&Vote| self.is_valid_sum(digest, bytes, &[*signer]);
        self.aggregate_votes(votes.iter().filter(is_valid))
    }

    fn is_valid_certificate(&self, digest: &Digest, certificate: &[u8]) -> bool {
        let (signature, bitmap) = certificate.split_at(48);
        let signers: Vec<_> =
            (0..self.0.len()).filter(|index| bitmap[index / 8] >> (index % 8) & 1 == 1).collect();
        signers.len() >= get_quorum_size(self.0.len())
            && self.is_valid_sum(digest, signature, &signers)
    }
}

fn record_time<T>(times: &mut Vec<Duration>, operation: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = operation();
    times.push(start.elapsed());
    result
}

/// The first `invalid_count` votes of each phase are signatures on another digest.
fn measure_scheme<S: Scheme>(validator_count: usize, invalid_count: usize) {
    let committee = S::create_committee(validator_count);
    let ([mut signing, mut building, mut checking], mut length) = ([const { Vec::new() }; 3], 0);
    for phase in 0..PHASE_COUNT {
        let (digest, other_digest) = (Digest([phase as u8; 32]), Digest([!(phase as u8); 32]));
        let votes = Vec::from_iter((0..validator_count).map(|signer| {
            let digest = if signer < invalid_count { &other_digest } else { &digest };
            (signer, record_time(&mut signing, || committee.sign_digest(signer, digest)))
        }));
        let certificate =
            record_time(&mut building, || committee.build_certificate(&digest, &votes));
        assert!(
            record_time(&mut checking, || committee.is_valid_certificate(&digest, &certificate))
        );
        assert!(!committee.is_valid_certificate(&other_digest, &certificate));
        length = certificate.len();
    }
    let [sign, build, check] = [signing, building, checking].map(|mut times| {
        times.sort();
        times[times.len() / 2].as_micros()
    });
    println!("{}\t{validator_count}\t{invalid_count}\t{sign}\t{build}\t{check}\t{length}", S::NAME);
}

fn main() {
    println!("scheme\tvalidators\tinvalid_votes\tsign_us\tbuild_us\tcheck_us\tcertificate_bytes");
    for (validator_count, invalid_count) in [(31, 0), (31, 1), (100, 0), (100, 1)] {
        measure_scheme::<Ed25519Committee>(validator_count, invalid_count);
        measure_scheme::<BlsCommittee>(validator_count, invalid_count);
    }
}
