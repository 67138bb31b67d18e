package halyard.gateway.directory;

import halyard.gateway.base.Context;
import halyard.gateway.uplink.ReplicaLink;
import halyard.gateway.uplink.Replicas;
import halyard.orders.Definitions;
import halyard.orders.Directory;
import halyard.orders.MalformedDataException;
import halyard.orders.Setting;
import halyard.orders.Sharding;
import halyard.orders.StatusChange;
import halyard.venue.Instrument;
import java.util.List;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/** The definitions and rate limits that one shard's replicas have told this gateway of. */
public final class ShardRules {
    private static final long UNKNOWN = -1;

    public final Definitions definitions = new Definitions();
    public final Replicas replicas;
    public final int index;

    private final Context context;
    private final Instruments instruments;
    private final Int2IntHashMap ratesByFirm = new Int2IntHashMap(0);
    private long position = UNKNOWN;
    private int lastRetiredInstrument;

    public ShardRules(Context context, Instruments instruments, Replicas replicas) {
        this.context = context;
        this.instruments = instruments;
        this.replicas = replicas;
        index = replicas.shard;
    }

    /** Whether this gateway would have heard of a definition that is not brand new. */
    public boolean areCurrent() {
        return position != UNKNOWN && replicas.isCurrent();
    }

    /** A replica tells of a definition before any later event. Its status vouches for those from before the stream's start. */
    boolean haveAllUpTo(long wanted) {
        return replicas.streamPosition() >= wanted && haveDirectoryOf(replicas.source(), wanted);
    }

    /** Whether the replica has reached the position, and its copy of the directory has come too. */
    public boolean haveDirectoryOf(@Nullable ReplicaLink replica, long wanted) {
        return replica != null && replica.position >= wanted && directory().version() >= replica.directoryVersion;
    }

    /** Whether the shard has the directory, and its first listings. */
    boolean isOpen() {
        return definitions.isSeeded() && directory().isInForce();
    }

    public Directory directory() {
        return definitions.directory();
    }

    int lastRetiredInstrument() {
        return lastRetiredInstrument;
    }

    /** Whether the feed shows a journaled setting. A listing that lost its ID or symbol to an earlier one had no effect. */
    public boolean isNews(Setting setting) {
        return setting instanceof Setting.Listing listing
                ? listing.equals(definitions.listingOf(listing.instrument())) || definitions.admits(listing)
                : StatusChange.isPublic(setting);
    }

    /** The new orders a second that each of the firm's sessions may send, or 0 for any number. */
    public int rateOf(int firm) {
        return ratesByFirm.isEmpty() ? 0 : ratesByFirm.get(firm);
    }

    /** Throws {@link MalformedDataException} before it acts. A replica that lags is not believed about rates. */
    public void onRules(long truePosition, int lastRetired, List<Setting> settings) {
        List<Instrument> listed = settings.stream()
                .filter(setting -> setting instanceof Setting.Listing listing && definitions.admits(listing))
                .map(setting -> instrumentOf((Setting.Listing) setting))
                .toList();
        for (Setting setting : settings) {
            if (setting instanceof Setting.Definition definition) {
                definitions.add(definition);
            }
        }
        instruments.list(listed);
        if (truePosition < Math.max(0, position)) {
            return;
        }
        position = truePosition;
        lastRetiredInstrument = lastRetired;
        ratesByFirm.clear();
        for (Setting setting : settings) {
            if (setting instanceof Setting.Rate rate && !rate.isDefault()) {
                ratesByFirm.put(rate.firm(), rate.perSecond());
            }
        }
    }

    private Instrument instrumentOf(Setting.Listing listing) {
        if (Sharding.shardOf(listing.instrument(), context.venue().shardCount()) != index) {
            throw new MalformedDataException("a listing is of another shard");
        }
        try {
            return replicas.definitions().instrumentOf(listing);
        } catch (IllegalArgumentException e) {
            throw new MalformedDataException("a listing has a bad tick or lot: " + e.getMessage());
        }
    }
}
