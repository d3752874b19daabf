//! The prover's side of the transcript.

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use rand::RngExt;
use rand::rngs::StdRng;

use super::cancellation::check_cancellation;
use super::generators::{get_message_generator, multiply_blinding_generator};
use super::polynomial::Polynomial;
use crate::field::{Field, encode_field, reduce_wide_bytes, to_scalar};
use crate::layout::ELEMENT_LENGTH;
use crate::statement::Instance;
use crate::transcript::Transcript;

/// The opening of a hidden message.
pub(crate) struct HiddenOpening {
    pub values: Vec<Field>,
    pub blinding: Field,
}

/// The proof so far, and the secrets behind its hidden messages.
pub(crate) struct ProofWriter {
    pub bytes: Vec<u8>,
    pub openings: Vec<HiddenOpening>,
    pub transcript: Transcript,
    rng: StdRng,
}

impl ProofWriter {
    pub fn new<L>(instance: &Instance<L>, rng: StdRng) -> Self {
        Self { bytes: Vec::new(), openings: Vec::new(), transcript: Transcript::new(instance), rng }
    }

    fn write_element(&mut self, element: &[u8; ELEMENT_LENGTH]) {
        self.transcript.absorb_elements(&[*element]);
        self.bytes.extend_from_slice(element);
    }
}

impl Channel for ProofWriter {
    fn get_writer(&mut self) -> &mut ProofWriter {
        self
    }
}

/// Everything that the prover's steps send and receive. A cheating prover overrides methods.
pub(crate) trait Channel {
    fn get_writer(&mut self) -> &mut ProofWriter;

    fn draw_challenge(&mut self) -> Field {
        check_cancellation();
        self.get_writer().transcript.draw_challenge()
    }

    /// Returns a secret, uniformly random field element.
    fn sample_mask(&mut self) -> Field {
        let mut bytes = [0; 64];
        self.get_writer().rng.fill(&mut bytes);
        reduce_wide_bytes(&bytes)
    }

    fn send_points(&mut self, points: &[CompressedRistretto]) {
        points.iter().for_each(|point| self.get_writer().write_element(point.as_bytes()));
    }

    fn send_scalars(&mut self, values: &[Field]) {
        values.iter().for_each(|&value| self.get_writer().write_element(&encode_field(value)));
    }

    /// Sends the feature sums, and returns those with which the prover continues.
    fn send_feature_sums(&mut self, sums: Vec<Field>) -> Vec<Field> {
        self.send_scalars(&sums);
        sums
    }

    /// Sends `point + blinding * H` for a fresh `blinding`, which it returns.
    fn send_blinded(&mut self, point: RistrettoPoint) -> Field {
        let blinding = self.sample_mask();
        self.send_points(&[(point + multiply_blinding_generator(blinding)).compress()]);
        blinding
    }

    /// Sends a commitment to `values` on the generators that follow those of the last message.
    fn send_hidden(&mut self, values: &[Field]) {
        let start: usize = self.get_writer().openings.iter().map(|open| open.values.len()).sum();
        let blinding = self.send_blinded(RistrettoPoint::vartime_multiscalar_mul(
            values.iter().copied().map(to_scalar),
            (start..start + values.len()).map(get_message_generator),
        ));
        self.get_writer().openings.push(HiddenOpening { values: values.to_vec(), blinding });
    }

    /// Sends a sumcheck round's polynomial and returns the round's challenge.
    fn exchange_round(&mut self, polynomial: Polynomial) -> Field {
        self.send_hidden(&polynomial.0);
        self.draw_challenge()
    }
}
