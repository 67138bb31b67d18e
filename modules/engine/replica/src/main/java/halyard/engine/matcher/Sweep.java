package halyard.engine.matcher;

import halyard.book.Books;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.CancelCause;
import halyard.orders.Control;
import halyard.orders.Directory;
import halyard.orders.MalformedDataException;
import halyard.orders.MassCancel;
import halyard.orders.OpenOrder;
import halyard.orders.Rules;
import halyard.orders.SessionKey;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.MutableInteger;

/** A mass cancel, disconnect, block, delisting or end of a day whose orders may not all be gone yet. */
public final class Sweep {
    /** The position at which it started. */
    final long id;

    final CancelCause cause;
    /** The session that asked for it, or at least one of the firm that it concerns. 0 for the end of a day or a delisting. */
    final int session;

    final MassCancel request;
    long cancelled;

    // The books that had orders at the start, rising, and their sequence numbers then. Later orders are spared.
    private final int[] instruments;
    private final long[] sequences;
    private final long hash;

    /** A disconnect's sessions after the first. */
    private List<Integer> otherSessions = List.of();

    private Spared spared = Spared.NONE;

    private Sweep(long id, CancelCause cause, int session, MassCancel request, int[] instruments, long[] sequences) {
        this.id = id;
        this.cause = cause;
        this.session = session;
        this.request = request;
        this.instruments = instruments;
        this.sequences = sequences;
        long scope = request.id().hash(id, request.owner(firm()), request.instrument());
        hash = (scope + Arrays.hashCode(instruments) + 31L * Arrays.hashCode(sequences)) * (2 * cause.ordinal() + 1);
    }

    public static Sweep start(long position, CancelCause cause, int session, MassCancel request, Books books) {
        if (request.scope() == MassCancel.Scope.QUOTES) {
            return new Sweep(position, cause, session, request, new int[0], new long[0]);
        }
        IntStream asked = request.instrument() == 0
                ? IntStream.range(1, books.instrumentLimit())
                : IntStream.of(request.instrument());
        int[] instruments = asked.filter(each -> books.openOrderCount(each) > 0).toArray();
        long[] sequences = Arrays.stream(instruments).mapToLong(books::sequence).toArray();
        return new Sweep(position, cause, session, request, instruments, sequences);
    }

    Sweep withOtherSessions(List<Integer> sessions) {
        otherSessions = sessions;
        return this;
    }

    public Sweep sparing(Spared orders) {
        spared = orders;
        return this;
    }

    public Spared spared() {
        return spared;
    }

    /** One for each owner whose orders it cancels. */
    List<SweepPart> split() {
        var unfinished = new MutableInteger(1 + otherSessions.size());
        return Stream.concat(
                        Stream.of(new SweepPart(this, firm(), request.owner(firm()), unfinished)),
                        otherSessions.stream()
                                .map(other -> new SweepPart(this, SessionKey.firm(other), other, unfinished)))
                .toList();
    }

    int firm() {
        return SessionKey.firm(session);
    }

    /** Whether the venue itself is protecting an owner who can't, or may not, trade. */
    boolean isProtective() {
        return cause == CancelCause.DISCONNECT || cause == CancelCause.BLOCK;
    }

    /** Whether one of its owner's orders is on an instrument that it covers, and was there at its start. */
    boolean covers(OpenOrder order, Rules rules) {
        return (order.forTheDay || cause != CancelCause.END_OF_DAY)
                && !spared.includes(order)
                && coversDayOrder(order.account, order.instrument, order.orderId, rules);
    }

    boolean coversDayOrder(int account, int instrument, long orderId, Rules rules) {
        int index = Arrays.binarySearch(instruments, instrument);
        return index >= 0 && orderId <= sequences[index] && reaches(account, rules);
    }

    boolean coversNoBook() {
        return instruments.length == 0;
    }

    boolean reaches(int account, Rules rules) {
        return request.touches(account) && !spares(account, rules);
    }

    /** A firm can't cancel on accounts that it has lost. The operator's sweeps can. */
    private boolean spares(int account, Rules rules) {
        Directory directory = rules.definitions().directory();
        if (cause == CancelCause.DISCONNECT) {
            return rules.isSealedOff(directory.firmOf(account), account); // Its sessions may be of several firms.
        }
        return cause == CancelCause.MASS_CANCEL
                && directory.isInForce()
                && !directory.accountsOf(firm()).contains(account);
    }

    long hash() {
        return hash + cancelled + spared.hash() + (otherSessions.isEmpty() ? 0 : otherSessions.hashCode());
    }

    /** The event of its end, were that now. */
    Control.Swept summary() {
        return new Control.Swept(id, cause, session, request, cancelled);
    }

    public void write(ByteWriter out) {
        if (!otherSessions.isEmpty()) {
            new Control.Disconnect(otherSessions).write(out);
        }
        summary().write(out);
        out.writeVarLong(instruments.length);
        for (int i = 0; i < instruments.length; i++) {
            out.writeVarLong(instruments[i]);
            out.writeVarLong(sequences[i]);
        }
    }

    public static Sweep read(ByteReader in) {
        Control first = Control.read(in);
        return first instanceof Control.Disconnect others
                ? read(Control.read(in), in).withOtherSessions(others.sessions())
                : read(first, in);
    }

    private static Sweep read(Control head, ByteReader in) {
        if (!(head instanceof Control.Swept summary)) {
            throw new MalformedDataException("a sweep was expected");
        }
        var instruments = new IntArrayList();
        var sequences = new LongArrayList();
        for (int left = in.readVarInt(); left > 0; left--) {
            instruments.addInt(in.readVarInt());
            sequences.addLong(in.readVarLong());
        }
        var sweep = new Sweep(
                summary.sweep(),
                summary.cause(),
                summary.session(),
                summary.request(),
                instruments.toIntArray(),
                sequences.toLongArray());
        sweep.cancelled = summary.cancelled();
        return sweep;
    }
}
