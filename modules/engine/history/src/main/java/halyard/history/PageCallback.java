package halyard.history;

import org.agrona.DirectBuffer;

/** Takes a page of history, on the loop's thread. */
public interface PageCallback {
    /**
     * Called once for each read.
     *
     * @param offset where the first block is in history
     * @param blocks whole blocks from index 0, valid only during the call
     * @param length 0 at the end of history; -1 if the block is damaged or slow to come, or if no block starts there
     */
    void onPage(long offset, DirectBuffer blocks, int length);
}
