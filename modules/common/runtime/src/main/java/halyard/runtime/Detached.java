package halyard.runtime;

/**
 * A client's connection that no handler has for now. It keeps its input, and how old that is.
 *
 * @param <A> what gives it its next handler
 */
public interface Detached<A> {
    /**
     * Goes on at a loop of this process, which may be the same. Call it once, on the loop where it was detached. The
     * acceptor runs on the new loop in a later turn, unless the connection closes first.
     */
    void attach(Loop to, A acceptor);
}
