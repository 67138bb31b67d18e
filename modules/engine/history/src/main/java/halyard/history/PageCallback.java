package halyard.history;

import org.agrona.DirectBuffer;

/** Takes a page of history, on the loop's thread. */
public interface PageCallback {
    /** The block is damaged, missing or slow to come. A later read may get it. */
    int UNAVAILABLE = -1;
    /** No block starts at that offset. */
    int NO_BLOCK = -2;

    /**
     * Called once for each read.
     *
     * @param offset where the first block is in history
     * @param blocks whole blocks from index 0, valid only during the call
     * @param length 0 at the end of history; or {@link #UNAVAILABLE} or {@link #NO_BLOCK}
     */
    void onPage(long offset, DirectBuffer blocks, int length);
}
