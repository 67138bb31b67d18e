package halyard.runtime;

/** The work that a {@link Loop} does at the end of every turn. */
public interface Duty {
    /** Does a bounded amount of work. Returns the time by which it wants another turn; {@code nowNs} means at once. */
    long work(long nowNs);
}
