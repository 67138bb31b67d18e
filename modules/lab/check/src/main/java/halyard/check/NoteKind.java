package halyard.check;

/**
 * What a note in a record says. Each starts with its kind, the microseconds since the last note, and a connection's
 * number. The order of the constants is stored.
 */
enum NoteKind {
    /** A client began to connect. Its number follows. */
    CONNECTING,
    CLOSED,
    /** A request number and a well-formed action. */
    ATTEMPT,
    /** A report number and a {@link SeenAck}. */
    ACK,
    /** A report number and a {@link SeenFill}. */
    FILL,
    /** A {@link SeenUpdate}. */
    UPDATE,
    /** A length and a frame as it was on the wire: one of a rare kind, or a malformed one. */
    FRAME,
    /** A caller submitted an action: its ID, whether that is new, and its age. A client's number stands for the connection's. */
    SUBMITTED,
    /** A caller heard how a submission ended: its ID, and whether as unknown. With a client's number too. */
    ANSWERED
}
