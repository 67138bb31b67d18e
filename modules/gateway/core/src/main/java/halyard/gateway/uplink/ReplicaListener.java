package halyard.gateway.uplink;

import halyard.orders.RejectCause;
import halyard.orders.Setting;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import java.util.List;
import org.agrona.DirectBuffer;

/** All that the links to a shard's replicas know of the rest of the gateway. Arguments are valid only during a call. */
public interface ReplicaListener {
    /** Of the history that is being followed. Replicas in another are not believed. */
    int era();

    /** The last position that the live stream has shown. */
    long streamPosition();

    /** Where the live stream goes on in the history. */
    long streamOffset();

    /** Of this shard's copy of the directory, as far as the gateway obeys it. */
    int directoryVersion();

    /** A serving replica has named an epoch. */
    void onEpoch(int epoch);

    /** A replica's link, phase or epoch may have changed. */
    void onReplicaChanged(ReplicaLink replica);

    void onEvents(ReplicaLink from, long historyOffset, DirectBuffer buffer, int start, int end);

    /** Events obey this version of the {@link EventFilter} from here on. */
    void onFiltered(long version);

    /** A replica has released some attempts, so more may be sent. */
    void onCredit();

    void onReject(ReplicaLink from, long attempt, RejectCause cause);

    void onRepeat(long attempt, RepeatedGroup group);

    /** The grace period that a connection has asked for is final. */
    void onGuarded(long connection, int graceMs);

    /** The journal lacks it, or the primary can't tell. See the message Unguarded. */
    void onUnguarded(long connection, long disconnect);

    /** See the message GuardAnswer. */
    void onGuardAnswer(int session, long request, int graceMs);

    /** The primary has journaled that generation, so the session's lower ones are over. */
    void onHolder(int session, long generation);

    /** An amendment may mean another order than its sender did. */
    void onAmbiguous(long attempt);

    /** The replica has given up looking for the first outcome of a resubmission. */
    void onUndecided(long attempt);

    /** The attempt's lookup waits behind many of its firm's. */
    void onDiskIsBusy(long attempt);

    /** A byte for each cancel of a QueryOpen, which is 0 unless its order is open. */
    void onOpenAmong(long request, DirectBuffer flags);

    void onRules(long position, int lastRetiredInstrument, List<Setting> settings);

    void onQueryAnswer(MessageHeaderDecoder header, DirectBuffer frame);

    void log(String line);
}
