package halyard.shardprotocol;

import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;
import halyard.orders.EncodedLists;
import halyard.orders.MalformedDataException;
import java.util.List;

/** How a text client named an order. {@link NamingRule} says which order that is. Mutable and reused. */
public final class Naming {
    public static final int MAX_PENDING_ROOT_TAGS = 7;

    /** Room that {@link #write} needs. */
    public static final int MAX_ENCODED_LENGTH =
            69 + MAX_PENDING_ROOT_TAGS * Integer.BYTES + 3 * ClientId.MAX_ENCODED_LENGTH;

    private static final int IS_FIRST_ID = 1;
    private static final int HAS_ROOT = 2;
    private static final int ROOT_IS_FIRST_ID = 4;
    private static final int ROOT_IS_REUSED = 8;
    private static final int HAS_CHECKED = 16;
    private static final int CHECKED_NO_ORDER = 32;
    private static final int HAS_PENDING_ROOT_TAGS = 64;

    public final ClientId reference = new ClientId();
    /** A report has shown the reference to be an order's first ID. */
    public boolean isFirstId;

    /** If the reference is an amendment of this connection that has no ack: the ID that its chain began with. Else empty. */
    public final ClientId root = new ClientId();

    public boolean rootIsFirstId;
    /** The connection has given the root to another request since it named it. */
    public boolean rootIsReused;

    // Only with a root. The connection counts its requests in their attempt tags, from the oldest that is compared.
    public int session;
    public long generation;
    /** The shard was at least here before the root was named. It is 0 unless the logon was answered with no rank. */
    public long logonPosition;
    /** The same as of the request that named the root, in place of that for a connection that has a generation. */
    public long namedPosition;

    public int oldestTag;
    /** Of the request that named the root. */
    public int rootTag;

    public int ownTag;

    // Only if the client gives its own tags, which can't be counted. Otherwise they are 0.
    /** The shard was at least here when this request was read. */
    public long readPosition;
    /** The client's tag on a use of the reference that was read before this request. */
    public int referenceClientTag;
    /** The same for the root, before it was named. */
    public int rootClientTag;
    /** Of older attempts at the root's order that had no answer. Any of them may be the one in the journal. */
    public List<Integer> pendingRootTags = List.of();

    /** The first ID of the order that the gateway checked a replace's terms against, or empty. */
    public final ClientId checked = new ClientId();
    /** The gateway found no order to check them against. */
    public boolean checkedNoOrder;

    /** With no root. */
    public static Naming of(ClientId reference) {
        var naming = new Naming();
        naming.reference.set(reference);
        return naming;
    }

    /** A copy that asks which order is meant, whatever a replace was checked against. */
    public Naming asQuestion() {
        var question = new Naming();
        question.set(this);
        question.checked.clear();
        question.checkedNoOrder = false;
        return question;
    }

    public boolean hasRoot() {
        return !root.isEmpty();
    }

    /** The earliest ID of the chain that is known. */
    public ClientId earliestId() {
        return hasRoot() ? root : reference;
    }

    /** Whether the connection gave the one tag before the other. Tags wrap round. */
    boolean isCountedBefore(int tag, int laterTag) {
        return tag != Action.NO_ATTEMPT && countOf(tag) < countOf(laterTag);
    }

    public void set(Naming other) {
        reference.set(other.reference);
        isFirstId = other.isFirstId;
        root.set(other.root);
        rootIsFirstId = other.rootIsFirstId;
        rootIsReused = other.rootIsReused;
        session = other.session;
        generation = other.generation;
        logonPosition = other.logonPosition;
        namedPosition = other.namedPosition;
        oldestTag = other.oldestTag;
        rootTag = other.rootTag;
        ownTag = other.ownTag;
        readPosition = other.readPosition;
        referenceClientTag = other.referenceClientTag;
        rootClientTag = other.rootClientTag;
        pendingRootTags = other.pendingRootTags;
        checked.set(other.checked);
        checkedNoOrder = other.checkedNoOrder;
    }

    public void write(ByteWriter out) {
        out.writeByte((isFirstId ? IS_FIRST_ID : 0)
                | (hasRoot() ? HAS_ROOT : 0)
                | (rootIsFirstId ? ROOT_IS_FIRST_ID : 0)
                | (rootIsReused ? ROOT_IS_REUSED : 0)
                | (checked.isEmpty() ? 0 : HAS_CHECKED)
                | (checkedNoOrder ? CHECKED_NO_ORDER : 0)
                | (pendingRootTags.isEmpty() ? 0 : HAS_PENDING_ROOT_TAGS));
        reference.write(out);
        if (hasRoot()) {
            root.write(out);
            out.writeWord(session, Integer.BYTES);
            out.writeWord(generation, Long.BYTES);
            // A replica of 0.5.0 takes this for the logon's position, and no action lies under a negative one.
            out.writeWord(namedPosition != 0 ? -namedPosition : logonPosition, Long.BYTES);
            out.writeWord(oldestTag, Integer.BYTES);
            out.writeWord(rootTag, Integer.BYTES);
            out.writeWord(ownTag, Integer.BYTES);
            out.writeWord(readPosition, Long.BYTES);
            out.writeWord(referenceClientTag, Integer.BYTES);
            out.writeWord(rootClientTag, Integer.BYTES);
        }
        if (!checked.isEmpty()) {
            checked.write(out);
        }
        if (!pendingRootTags.isEmpty()) {
            EncodedLists.writeCounted(pendingRootTags, (tag, to) -> to.writeWord(tag, Integer.BYTES), out);
        }
    }

    /** Throws {@link MalformedDataException}. */
    public void read(ByteReader in) {
        int flags = in.readByte();
        isFirstId = (flags & IS_FIRST_ID) != 0;
        rootIsFirstId = (flags & ROOT_IS_FIRST_ID) != 0;
        rootIsReused = (flags & ROOT_IS_REUSED) != 0;
        checkedNoOrder = (flags & CHECKED_NO_ORDER) != 0;
        readValid(in, reference);
        root.clear();
        if ((flags & HAS_ROOT) != 0) {
            readValid(in, root);
            session = (int) in.readWord(Integer.BYTES);
            generation = in.readWord(Long.BYTES);
            long position = in.readWord(Long.BYTES);
            logonPosition = Math.max(0, position);
            namedPosition = Math.max(0, -position);
            oldestTag = (int) in.readWord(Integer.BYTES);
            rootTag = (int) in.readWord(Integer.BYTES);
            ownTag = (int) in.readWord(Integer.BYTES);
            readPosition = in.readWord(Long.BYTES);
            referenceClientTag = (int) in.readWord(Integer.BYTES);
            rootClientTag = (int) in.readWord(Integer.BYTES);
        }
        checked.clear();
        if ((flags & HAS_CHECKED) != 0) {
            checked.read(in);
        }
        pendingRootTags = (flags & HAS_PENDING_ROOT_TAGS) == 0
                ? List.of()
                : EncodedLists.readCounted(in, from -> (int) from.readWord(Integer.BYTES));
        if (pendingRootTags.size() > MAX_PENDING_ROOT_TAGS) {
            throw new MalformedDataException("a naming has too many tags");
        }
    }

    private int countOf(int tag) {
        return Math.floorMod(tag - oldestTag, Action.MAX_ATTEMPT_TAG);
    }

    /** Either name may be journaled. */
    private static void readValid(ByteReader in, ClientId id) {
        id.read(in);
        if (!id.hasValidText()) {
            throw new MalformedDataException("a name must unpack to 1 to 36 printable ASCII characters");
        }
    }
}
