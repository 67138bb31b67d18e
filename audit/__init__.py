"""A black-box audit of Halyard, written from its documents alone."""
