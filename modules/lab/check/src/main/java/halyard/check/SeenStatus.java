package halyard.check;

import halyard.clientprotocol.sbe.FeedLimitsDecoder;
import halyard.clientprotocol.sbe.FeedListedDecoder;
import halyard.clientprotocol.sbe.FeedStateDecoder;

/** A listing, or a change of an instrument's state or limits, as a subscriber saw it. */
record SeenStatus(int instrument, long position, int epoch, long timeMicros, String change) {
    /** Only one entry ever has this place. */
    record Place(int shard, long position, int epoch) {}

    static SeenStatus of(FeedListedDecoder in) {
        return new SeenStatus(Wire.instrument(in.instrument()), in.position(), in.epoch(), in.timeMicros(), "listed");
    }

    static SeenStatus of(FeedStateDecoder in) {
        return new SeenStatus(
                Wire.instrument(in.instrument()),
                in.position(),
                in.epoch(),
                in.timeMicros(),
                "state " + in.stateRaw() + " in phase "
                        + MarketNews.Status.of(in.stateRaw(), in.phaseRaw()).phase());
    }

    static SeenStatus of(FeedLimitsDecoder in) {
        String limits = "at most " + in.maxQuantity() + " at " + in.minPrice() + " to " + in.maxPrice();
        return new SeenStatus(Wire.instrument(in.instrument()), in.position(), in.epoch(), in.timeMicros(), limits);
    }

    @Override
    public String toString() {
        return "instrument " + instrument + "'s change [" + change + "] at position " + position + " of epoch " + epoch;
    }
}
