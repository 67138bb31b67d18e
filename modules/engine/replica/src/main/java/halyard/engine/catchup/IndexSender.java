package halyard.engine.catchup;

import halyard.engine.Replies;
import halyard.engine.matcher.MatcherParts;
import halyard.history.IndexExchange;
import halyard.history.IndexWish;
import halyard.orders.ByteReader;
import halyard.shardprotocol.sbe.CopyIndexDecoder;
import org.jspecify.annotations.Nullable;

/** Answers a peer's {@link IndexCopy}. */
public final class IndexSender {
    private final MatcherParts parts;
    private final Replies replies;
    private @Nullable FileSender file;

    public IndexSender(MatcherParts parts, Replies replies) {
        this.parts = parts;
        this.replies = replies;
    }

    public void onRequest(CopyIndexDecoder request) {
        if (file == null) {
            IndexExchange exchange = parts.history().indexExchange();
            var wish = new IndexWish(
                    ByteReader.constant(IndexWish.Kind.values(), request.kind()),
                    request.layout(),
                    request.hash(),
                    request.historyOffset(),
                    request.historyLimit());
            if (wish.isForDigest()) {
                exchange.findDigest(
                        wish, digest -> digest.ifPresentOrElse(this::sendDigest, () -> replies.queryFailed(0)));
                return;
            }
            String name = exchange.fileFor(wish);
            if (name == null) {
                replies.queryFailed(0);
                return;
            }
            file = new FileSender(
                    exchange.folder(), name, exchange.worker(), parts.settings().chunkBytes(), replies);
        }
        file.sendUpTo(request.upTo());
    }

    private void sendDigest(IndexExchange.Opinion opinion) {
        byte[] bytes = IndexOpinion.encode(opinion);
        replies.filePart(bytes.length, bytes, bytes.length);
    }

    public void close() {
        if (file != null) {
            file.close();
        }
    }
}
