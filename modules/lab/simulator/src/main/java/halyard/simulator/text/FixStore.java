package halyard.simulator.text;

import java.util.NavigableMap;
import java.util.TreeMap;

/** What a FIX engine keeps between connections: both numbers, and the requests that it may be asked for again. */
final class FixStore {
    record Sent(Request request, String sendingTime) {}

    final NavigableMap<Long, Sent> sentByNumber = new TreeMap<>();
    long nextOut = 1;
    long nextIn = 1;
}
