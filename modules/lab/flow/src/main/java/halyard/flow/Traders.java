package halyard.flow;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.orders.TimeInForce;
import java.util.SplittableRandom;
import org.agrona.collections.Hashing;
import org.agrona.concurrent.UnsafeBuffer;

/** The accounts of a generated flow: how active each is, its site, and the client IDs that it makes. */
final class Traders {
    /** A prime above any count, so that stepping by it visits every account and spreads the busy ones over the firms. */
    private static final long STRIDE = Integer.MAX_VALUE;

    private static final int TRAIT_RANGE = 1 << 16;
    private static final int WEST_BELOW = TRAIT_RANGE / 10;
    // Each byte becomes one of the 16 letters from g.
    private static final long EIGHT_TIMES_G = 0x6767676767676767L;
    private static final long EIGHT_LOW_DIGITS = 0x0F0F0F0F0F0F0F0FL;
    // The packed forms differ in just the bits that are random in a UUID.
    private static final ClientId LOWEST_UUID = ClientId.of("00000000-0000-4000-8000-000000000000");
    private static final ClientId HIGHEST_UUID = ClientId.of("ffffffff-ffff-4fff-bfff-ffffffffffff");

    private final SplittableRandom random;
    private final int firstAccount;
    private final int accountCount;
    private final Distribution ranks;
    private final int uuidsBelow;
    private final Mix.IdStyle style;
    private final UnsafeBuffer text = new UnsafeBuffer(new byte[ClientId.MAX_TEXT_LENGTH + Long.BYTES]);

    private final int stemLength;
    private long rows;

    /** Counter IDs start with the seed and the mark. */
    Traders(Profile profile, char mark, SplittableRandom random) {
        this.random = random;
        Mix mix = profile.mix();
        style = mix.ids();
        firstAccount = profile.scope().firstAccount();
        accountCount = profile.scope().lastAccount() - firstAccount + 1;
        ranks = Distribution.ranks(Math.min(accountCount, mix.accounts()), mix.busyAccounts());
        uuidsBelow = (int) (profile.uuidShare() * TRAIT_RANGE);
        stemLength =
                text.putStringWithoutLengthAscii(0, Long.toUnsignedString(profile.seed(), Character.MAX_RADIX) + mark);
    }

    static Site siteOf(int account) {
        int place = Hashing.hash((long) account) & (TRAIT_RANGE - 1);
        return place < WEST_BELOW ? Site.WEST : place % 2 == 0 ? Site.NORTH : Site.SOUTH;
    }

    /** Enough for any ID that it makes. */
    int idWords() {
        return style == Mix.IdStyle.COUNTER ? 3 : ClientId.WORDS;
    }

    int drawAccount() {
        long rank = (long) ranks.draw(random);
        return firstAccount + (int) (rank * STRIDE % accountCount);
    }

    /** Gives the row its account's site and next client ID. */
    void sign(FlowRow row) {
        Action action = row.action;
        rows++;
        row.site = siteOf(action.account);
        if (Hashing.hash((long) action.account) >>> 16 < uuidsBelow) {
            drawUuid(action.clientId);
        } else {
            action.clientId.setText(text, 0, style == Mix.IdStyle.LETTERS ? drawLetters() : count(action.account));
        }
    }

    /** Turns a row that made an order into the cancel of it. */
    void cancel(FlowRow row) {
        Action action = row.action;
        action.kind = ActionKind.CANCEL;
        action.refId.set(action.clientId);
        action.side = Side.BUY;
        action.timeInForce = TimeInForce.GTC;
        action.price = 0;
        action.quantity = 0;
        sign(row);
    }

    /** Returns the text's length. */
    private int count(int account) {
        int length = stemLength;
        if (style == Mix.IdStyle.ACCOUNT_COUNTER) {
            length += text.putNaturalIntAscii(length, account);
            text.putByte(length++, (byte) '/');
        }
        return length + text.putNaturalLongAscii(length, rows);
    }

    private int drawLetters() {
        for (int i = 0; i < ClientId.MAX_TEXT_LENGTH; i += Long.BYTES) {
            text.putLong(i, EIGHT_TIMES_G + (random.nextLong() & EIGHT_LOW_DIGITS));
        }
        return ClientId.MAX_TEXT_LENGTH;
    }

    private void drawUuid(ClientId id) {
        id.clear();
        for (int i = 0; i < LOWEST_UUID.wordCount(); i++) {
            id.setWord(i, LOWEST_UUID.word(i) | (random.nextLong() & HIGHEST_UUID.word(i)));
        }
    }
}
