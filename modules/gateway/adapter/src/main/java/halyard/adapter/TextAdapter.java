package halyard.adapter;

import halyard.runtime.Address;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Duty;
import java.util.List;

/** An adapter that takes orders. A starting gateway trades over it on a throwaway venue first. */
public interface TextAdapter extends Adapter {
    /** Call it on the loop's thread, and run what it returns in each turn. Closing the loop ends the service. */
    Duty serveOn(ChannelLoop loop, Host host, Address address);

    /** One client for each of its protocols. */
    List<WarmUpScript> warmUpScripts(String key, int session);

    /** Clients that only greet, and then read the market data of these instruments. */
    default List<WarmUpScript> audienceScripts(String key, List<String> symbols) {
        return List.of();
    }
}
