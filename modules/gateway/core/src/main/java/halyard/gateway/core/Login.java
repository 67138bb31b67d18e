package halyard.gateway.core;

import halyard.venue.Firm;

/** A firm, and which of its keys was shown. */
public record Login(Firm firm, String keyDigest) {}
