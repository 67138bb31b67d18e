package halyard.book.risk;

import static halyard.orders.MarketControl.EVERY;
import static halyard.orders.MarketControl.UNLIMITED;

import halyard.book.memory.Hashing;
import halyard.orders.AccountRisk;
import halyard.orders.MarketControl;
import halyard.orders.MarketControl.Authority;
import halyard.orders.MarketControl.BlockAccount;
import halyard.orders.MarketControl.LimitRisk;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/** The risk limits and the blocked accounts that one {@link Authority} has set. */
public final class RiskLimits {
    /** Of limits, and of blocks. */
    static final int MAX_ROWS = 100_000;

    /** For changes that every shard had room for when it was asked, though others have taken that since. */
    public static final int SPARE_ROWS = 10_000;

    private final Long2ObjectHashMap<LimitRisk> limits = new Long2ObjectHashMap<>();
    private final Int2ObjectHashMap<BlockAccount> blocks = new Int2ObjectHashMap<>();
    private final Quota limitQuota = new Quota(MAX_ROWS);
    private final Quota blockQuota = new Quota(MAX_ROWS);
    private long hash;

    public boolean hasRoomFor(LimitRisk row, int spareRows) {
        return row.limit() == null
                || limits.containsKey(key(row.firm(), row.account(), row.instrument()))
                || !limitQuota.isUsedUpBy(SessionKey.of(row.firm(), 0), -spareRows);
    }

    public boolean hasRoomFor(BlockAccount block, int spareRows) {
        return !block.blocked()
                || blocks(block.account())
                || !blockQuota.isUsedUpBy(SessionKey.of(block.firm(), 0), -spareRows);
    }

    public void set(LimitRisk row) {
        long key = key(row.firm(), row.account(), row.instrument());
        LimitRisk old = row.limit() == null ? limits.remove(key) : limits.put(key, row);
        if (old != null) {
            count(limitQuota, old.firm(), old, -1);
        }
        if (row.limit() != null) {
            count(limitQuota, row.firm(), row, 1);
        }
    }

    public void set(BlockAccount block) {
        BlockAccount old = block.blocked() ? blocks.put(block.account(), block) : blocks.remove(block.account());
        if (old != null) {
            count(blockQuota, old.firm(), old, -1);
        }
        if (block.blocked()) {
            count(blockQuota, block.firm(), block, 1);
        }
    }

    public boolean blocks(int account) {
        return !blocks.isEmpty() && blocks.containsKey(account);
    }

    /** The first row that exists holds, even if a later one is lower. */
    public long limit(int firm, int account, int instrument, Side side) {
        LimitRisk row = null;
        for (int i = 0; i < 4 && row == null && !limits.isEmpty(); i++) {
            row = limits.get(key(firm, i < 2 ? account : EVERY, i % 2 == 0 ? instrument : EVERY));
        }
        MarketControl.RiskLimit limit = row == null ? null : row.limit();
        return limit == null ? UNLIMITED : side == Side.BUY ? limit.maxLong() : limit.maxShort();
    }

    public AccountRisk.Restriction restrictionOf(int firm, int account, int instrument) {
        var most = new MarketControl.RiskLimit(
                limit(firm, account, instrument, Side.BUY), limit(firm, account, instrument, Side.SELL));
        return new AccountRisk.Restriction(most, blocks(account));
    }

    /** The controls that would set it all again, in no set order. */
    public Stream<MarketControl> rows() {
        return Stream.concat(limits.values().stream(), blocks.values().stream());
    }

    public long hash() {
        return hash;
    }

    private void count(Quota quota, int firm, MarketControl row, int change) {
        quota.count(SessionKey.of(firm, 0), change);
        hash += change * Hashing.hash(row);
    }

    private static long key(int firm, int account, int instrument) {
        return (long) (account == EVERY ? -firm : account) << Integer.SIZE | instrument;
    }
}
