package halyard.client;

import halyard.clientprotocol.sbe.AckDecoder;
import halyard.clientprotocol.sbe.BustReportDecoder;
import halyard.clientprotocol.sbe.FillReportDecoder;
import halyard.clientprotocol.sbe.KindCode;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.orders.Era;
import halyard.orders.MalformedDataException;
import halyard.orders.Sharding;
import halyard.orders.StepKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** The session's acks and fills, carried across connections with no gap or repeat. */
final class ReportStream {
    private static final long NONE = -1;

    final Exposure exposure = new Exposure();

    private final Cursors start;
    private final ClientListener listener;
    private final AttemptObserver observer;
    private final Consumer<Ack> onWholeAck;
    private final SavePoints savePoints;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final AckDecoder ackDecoder = new AckDecoder();
    private final FillReportDecoder fillDecoder = new FillReportDecoder();
    private final FillReport fill = new FillReport();
    private final Ack cut = new Ack();
    private Shard[] shards = {};
    private long venueId;
    /** Where a shard with no cursor starts, as the first logon's gateway gave it. */
    private String firstLogon;

    private boolean nextIsOriginal;
    private boolean nextIsEarlier;

    ReportStream(
            Cursors start,
            ClientListener listener,
            AttemptObserver observer,
            Consumer<Ack> onWholeAck,
            SavePoints savePoints) {
        this.savePoints = savePoints;
        this.start = start;
        this.listener = listener;
        this.observer = observer;
        this.onWholeAck = onWholeAck;
        firstLogon = start.firstLogon();
    }

    /** {@code accepted} is what the answer to this client's first logon said of its start. */
    void layOut(Listing listing, String accepted) {
        if (firstLogon.isEmpty()) {
            firstLogon = accepted;
        }
        venueId = listing.venueId();
        exposure.layOut(listing.shardCount());
        shards = new Shard[listing.shardCount()];
        Arrays.setAll(shards, unused -> new Shard());
        for (Cursors.Shard cursor : start.shards()) {
            shards[cursor.shard()].position = cursor.position();
            shards[cursor.shard()].number = cursor.number();
            shards[cursor.shard()].received = cursor.number();
            shards[cursor.shard()].era = cursor.era();
            shards[cursor.shard()].seen = cursor.seen();
            if (cursor.number() != 0) {
                exposure.onUsed(cursor.shard());
            }
        }
    }

    /** An ack in the stream goes on waiting, because the stream resumes at its next fill. */
    void onDisconnected() {
        nextIsOriginal = false;
        nextIsEarlier = false;
        for (Shard shard : shards) {
            shard.repeated.clear();
            if (!shard.deferred.isEmpty()) {
                shard.deferred.clear();
                shard.streamed.clear();
            }
            shard.received = shard.number;
        }
    }

    /** Whether a shard has yet to be heard since an earlier logon. "From now" would be later at the next. */
    boolean defersStart() {
        return !firstLogon.isEmpty()
                && (shards.length == 0 || Arrays.stream(shards).anyMatch(shard -> shard.position == NONE));
    }

    void startUnheardShards(Connection connection) {
        connection.startFrom(firstLogon);
    }

    void onHeartbeat(int shardIndex, long position, long number, int era) {
        Shard shard = Wire.ofShard(shards, shardIndex);
        if (number > shard.received) {
            throw gap(shard, number);
        }
        if (!shard.deferred.isEmpty()) {
            return; // No cursor may pass a report that is still unheard.
        }
        boolean isFirst = shard.position == NONE && position != NONE;
        savePoints.onHeartbeat(position > shard.position);
        shard.position = Math.max(shard.position, position);
        shard.era = Math.max(shard.era, era);
        if (isFirst) {
            savePoints.save(); // Orders for the shard may leave from now on.
        }
    }

    void onOriginal() {
        nextIsOriginal = true;
    }

    void onEarlier() {
        nextIsEarlier = true;
    }

    void onAck(DirectBuffer frame) {
        ackDecoder.wrapAndApplyHeader(frame, 0, header);
        Shard shard = shardOf(ackDecoder.instrument());
        boolean inStream = ackDecoder.reportNumber() != 0;
        if (inStream) {
            requireNext(shard, ackDecoder.reportNumber());
        }
        if (inStream && ackDecoder.kindRaw() == KindCode.CUT.value()) {
            if (shard.deferred.isEmpty()) {
                cut.read(ackDecoder);
                reportCut(shard, cut);
            } else {
                var copy = new Ack();
                copy.read(ackDecoder);
                shard.deferred.add(() -> reportCut(shard, copy));
            }
            return;
        }
        AnswerAssembler answer = inStream ? shard.streamed : shard.repeated;
        Ack ack = answer.read(ackDecoder);
        ack.repeat &= !nextIsOriginal;
        ack.isEarlier = nextIsEarlier;
        nextIsOriginal = false;
        nextIsEarlier = false;
        observer.onAnyAck(ack);
        if (inStream && (!shard.deferred.isEmpty() || (answer.isAtFirst() && isKept(ack)))) {
            shard.deferred.add(() -> report(shard, ack));
        } else if (inStream) {
            report(shard, ack);
        } else {
            shard.noteRepeat(ack.position, ack.epoch);
            savePoints.onReport();
        }
        if (answer.isWhole()) {
            deliver(shard, answer.first);
        }
    }

    void onBust(DirectBuffer frame, Listing listing) {
        var in = new BustReportDecoder().wrapAndApplyHeader(frame, 0, header);
        Shard shard = shardOf(in.instrument());
        requireNext(shard, Wire.positive(in.reportNumber()));
        Bust bust = Bust.of(in, listing);
        pass(shard, bust.position(), in.reportNumber(), bust.epoch());
        listener.onBust(bust);
    }

    void onFill(DirectBuffer frame) {
        fill.read(fillDecoder.wrapAndApplyHeader(frame, 0, header));
        Shard shard = shardOf(fill.instrument);
        boolean inStream = fill.reportNumber != 0;
        if (inStream) {
            requireNext(shard, fill.reportNumber);
        }
        observer.onAnyFill(fill);
        if (inStream && shard.deferred.isEmpty()) {
            report(shard, fill);
        } else if (inStream) {
            var copy = new FillReport();
            copy.set(fill);
            shard.deferred.add(() -> report(shard, copy));
        }
        AnswerAssembler answer = inStream ? shard.streamed : shard.repeated;
        if (answer.take(fill) && answer.isWhole()) {
            deliver(shard, answer.first);
        }
    }

    long position(int shard) {
        return shard < shards.length ? shards[shard].position : NONE;
    }

    /** A shard that has yet to be heard may be at work before a restart, so that resumes it from the first logon. */
    Cursors cursors() {
        if (shards.length == 0) {
            return start;
        }
        var cursors = new ArrayList<Cursors.Shard>();
        for (int i = 0; i < shards.length; i++) {
            Shard shard = shards[i];
            if (shard.position != NONE) {
                cursors.add(new Cursors.Shard(i, shard.position, shard.number, shard.era, shard.seen));
            }
        }
        return new Cursors(venueId, cursors, defersStart() ? firstLogon : "", start.undone());
    }

    private boolean isKept(Ack ack) {
        return !ack.clientId.isEmpty() && start.haveUndone(indexOf(ack.instrument), ack.position, Era.of(ack.epoch));
    }

    private void deliver(Shard shard, Ack whole) {
        if (whole.reportNumber != 0 && !shard.deferred.isEmpty()) {
            shard.deferred.remove().run();
            listener.onKept(whole);
            while (!shard.deferred.isEmpty()) {
                shard.deferred.remove().run();
            }
        }
        savePoints.onReport(); // A receipt waits for a save, and the last may have come amid a repeat's fills.
        if (whole.step != StepKind.OFFER) { // An offer by itself answers no quote.
            onWholeAck.accept(whole);
        }
    }

    private void pass(Shard shard, long position, long reportNumber, int epoch) {
        shard.pass(position, reportNumber, epoch);
        savePoints.onReport();
    }

    private void report(Shard shard, Ack ack) {
        pass(shard, ack.position, ack.reportNumber, ack.epoch);
        exposure.onAck(indexOf(ack.instrument), ack);
        listener.onReport(ack);
    }

    private void report(Shard shard, FillReport report) {
        pass(shard, report.position, report.reportNumber, report.epoch);
        exposure.onFill(indexOf(report.instrument), report);
        listener.onFill(report);
    }

    private void reportCut(Shard shard, Ack report) {
        pass(shard, report.position, report.reportNumber, report.epoch);
        exposure.onAck(indexOf(report.instrument), report);
        listener.onCut(report);
    }

    private Shard shardOf(int instrument) {
        return Wire.ofShard(shards, indexOf(instrument));
    }

    private int indexOf(int instrument) {
        return Sharding.shardOf(instrument, shards.length);
    }

    /** A stream that started from now may begin at any number. */
    private static void requireNext(Shard shard, long number) {
        if (number < 0 || (shard.received != 0 && number != shard.received + 1)) {
            throw gap(shard, number);
        }
        shard.received = number;
    }

    private static MalformedDataException gap(Shard shard, long number) {
        return new MalformedDataException("the reports went from number " + shard.received + " to " + number);
    }

    private static final class Shard {
        final AnswerAssembler streamed = new AnswerAssembler();
        final AnswerAssembler repeated = new AnswerAssembler();
        /** A kept ack and what follows it, until it is whole. Cursors that were saved at one of its fills would skip it. */
        final ArrayDeque<Runnable> deferred = new ArrayDeque<>(0);

        long position = NONE;
        long number;
        /** The last number, also of what is deferred. */
        long received;

        int era;
        long seen;

        /** More reports of the same position may follow, so only the one before it is complete. */
        void pass(long reportPosition, long reportNumber, int epoch) {
            position = Math.max(position, reportPosition - 1);
            number = reportNumber;
            era = Math.max(era, Era.of(epoch));
            seen = Math.max(seen, reportPosition);
        }

        /** A repeat may come before the gateway has checked the cursor, so it must not carry that into a later era. */
        void noteRepeat(long repeatPosition, int epoch) {
            if (Era.of(epoch) <= era) {
                seen = Math.max(seen, repeatPosition);
            }
        }
    }
}
