package halyard.gateway.feed;

import halyard.gateway.queries.ViewPart;
import halyard.orders.InstrumentStatus;
import halyard.orders.OpenOrder;
import halyard.orders.Side;

/** Sends a {@link ShardImage} as a snapshot, a part at a time. */
final class ImageSender {
    private final ShardImage image;
    private final int shard;
    private final int era;
    private boolean hasBegun;
    private int book;
    private int at;

    ImageSender(ShardImage image, int shard, int era) {
        this.image = image;
        this.shard = shard;
        this.era = era;
    }

    LogHead head() {
        return image.head();
    }

    /** Returns whether that was the last. */
    boolean sendPart(FeedListener client, ViewPart part) {
        if (!hasBegun) {
            sendSequences(client, part);
            SnapshotStatuses.send(
                    client,
                    shard,
                    head().position(),
                    image.books().stream()
                            .map(ShardImage.Book::status)
                            .filter(status -> !status.equals(InstrumentStatus.unrestricted(status.instrument())))
                            .toList());
        }
        part.clear();
        while (book < image.books().size() && !part.isFull()) {
            ShardImage.Book copy = image.books().get(book);
            if (at == copy.orders().length) {
                book++;
                at = 0;
            } else {
                read(copy, part.addOrder());
                at += PublicBook.WORDS;
            }
        }
        send(client, part, book == image.books().size());
        return book == image.books().size();
    }

    private void sendSequences(FeedListener client, ViewPart part) {
        part.clear();
        for (ShardImage.Book copy : image.books()) {
            if (part.sequences.isFull()) {
                send(client, part, false);
                part.clear();
            }
            if (copy.sequence() > 0) {
                part.sequences.add(copy.status().instrument(), copy.sequence());
            }
        }
        send(client, part, false);
    }

    private void read(ShardImage.Book copy, OpenOrder order) {
        long[] words = copy.orders();
        order.instrument = copy.status().instrument();
        order.orderId = words[at + PublicBook.ID];
        order.price = words[at + PublicBook.PRICE];
        order.openQuantity = words[at + PublicBook.QUANTITY];
        order.priority = words[at + PublicBook.PRIORITY_AND_SIDE] >>> 1;
        order.side = (words[at + PublicBook.PRIORITY_AND_SIDE] & 1) == 0 ? Side.BUY : Side.SELL;
    }

    private void send(FeedListener client, ViewPart part, boolean last) {
        part.shard = shard;
        part.position = head().position();
        part.era = era;
        part.first = !hasBegun;
        part.last = last;
        hasBegun = true;
        client.onSnapshot(part);
    }
}
