"""A plain verifier of the accuracy proof. Section numbers refer to docs/proof.md."""
