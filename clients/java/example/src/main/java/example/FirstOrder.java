package example;

import halyard.client.HalyardClient;
import halyard.client.Receipt;
import halyard.client.Request;
import halyard.orders.Side;
import halyard.orders.Site;

/** Sends one order to the gateway in North at the given address, with the key in HALYARD_KEY. */
public final class FirstOrder {
    private FirstOrder() {}

    public static void main(String[] arguments) {
        try (HalyardClient client = HalyardClient.builder()
                .gateway(Site.NORTH, arguments[0])
                .key(System.getenv("HALYARD_KEY"))
                .session(1)
                .connect()) {
            Receipt receipt = client.submit(Request.limit(17, "I0001", "java-1", Side.SELL, 300, 10_050))
                    .join();
            System.out.println(receipt.outcome() + " at sequence " + receipt.sequence());
        }
    }
}
