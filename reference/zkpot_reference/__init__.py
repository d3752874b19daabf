"""A plain verifier of the accuracy proof.

Section numbers refer to docs/tree-proof.md in the forest modules, and elsewhere to docs/proof.md.
"""
