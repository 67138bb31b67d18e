package halyard.flow;

import halyard.orders.ClientId;
import halyard.orders.Site;
import java.util.SplittableRandom;
import org.agrona.collections.Hashing;
import org.agrona.concurrent.UnsafeBuffer;

/** The accounts of a generated flow: how active each is, its site, and the client IDs that it makes. */
final class Traders {
    private static final int BUSY_ACCOUNTS = 20;
    /** A prime above any count, so that stepping by it visits every account and spreads the busy ones over the firms. */
    private static final long STRIDE = Integer.MAX_VALUE;

    private static final int TRAIT_RANGE = 1 << 16;
    private static final int WEST_BELOW = TRAIT_RANGE / 10;
    // The packed forms differ in just the bits that are random in a UUID.
    private static final ClientId LOWEST_UUID = ClientId.of("00000000-0000-4000-8000-000000000000");
    private static final ClientId HIGHEST_UUID = ClientId.of("ffffffff-ffff-4fff-bfff-ffffffffffff");

    private final SplittableRandom random;
    private final int firstAccount;
    private final int accountCount;
    private final Distribution ranks;
    private final int uuidsBelow;
    private final UnsafeBuffer counterText = new UnsafeBuffer(new byte[ClientId.MAX_TEXT_LENGTH]);

    private final int stemLength;
    private long rows;

    Traders(Profile profile, SplittableRandom random) {
        this.random = random;
        firstAccount = profile.scope().firstAccount();
        accountCount = profile.scope().lastAccount() - firstAccount + 1;
        ranks = Distribution.ranks(accountCount, BUSY_ACCOUNTS);
        uuidsBelow = (int) (profile.uuidShare() * TRAIT_RANGE);
        String stem = Long.toUnsignedString(profile.seed(), Character.MAX_RADIX) + (profile.restsOnly() ? "." : "-");
        stemLength = counterText.putStringWithoutLengthAscii(0, stem);
    }

    int drawAccount() {
        long rank = (long) ranks.draw(random);
        return firstAccount + (int) (rank * STRIDE % accountCount);
    }

    /** Numbers the row, and gives it its account's site and next client ID. */
    void sign(FlowRow row) {
        row.line = ++rows + 1;
        int traits = Hashing.hash((long) row.action.account);
        int place = traits & (TRAIT_RANGE - 1);
        row.site = place < WEST_BELOW ? Site.WEST : place % 2 == 0 ? Site.NORTH : Site.SOUTH;
        if (traits >>> 16 < uuidsBelow) {
            drawUuid(row.action.clientId);
        } else {
            row.action.clientId.setText(counterText, 0, stemLength + counterText.putNaturalLongAscii(stemLength, rows));
        }
    }

    private void drawUuid(ClientId id) {
        id.clear();
        for (int i = 0; i < LOWEST_UUID.wordCount(); i++) {
            id.setWord(i, LOWEST_UUID.word(i) | (random.nextLong() & HIGHEST_UUID.word(i)));
        }
    }
}
