package halyard.client;

import halyard.orders.Site;
import halyard.runtime.Address;

/** Where one gateway listens. */
public record GatewayAddress(Site site, Address address) {
    @Override
    public String toString() {
        return address + " (" + site + ")";
    }
}
