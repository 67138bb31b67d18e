package halyard.orders;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The settings that are in force on one shard. */
public final class Rules {
    private final Definitions definitions = new Definitions();
    // The key of each is its subject.
    private final Int2ObjectHashMap<Setting> tradings = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Setting> askedStates = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Setting> limits = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Setting> blocks = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Setting> rates = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Setting> guards = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Setting> dayEnds = new Int2ObjectHashMap<>();
    private boolean restricts;
    private long hash;
    private long gatewayHash;
    private long definitionsHash;
    private long guardHash;
    private long tradingHash;
    private int featureLevel = FeatureLevel.CURRENT;

    /** The {@link FeatureLevel} that matching keeps to. Outside a shard it is the latest. */
    public int featureLevel() {
        return featureLevel;
    }

    public void setFeatureLevel(int level) {
        featureLevel = level;
    }

    /** Returns whether it changed anything. */
    public boolean apply(Setting setting) {
        if (setting instanceof Setting.Definition definition) {
            boolean added = definitions.add(definition);
            long change = added ? hashOf(definition) : 0;
            hash += change;
            gatewayHash += change;
            definitionsHash += change;
            return added;
        }
        Int2ObjectHashMap<Setting> table = tableOf(setting);
        Setting before = setting.isDefault() ? table.remove(setting.subject()) : table.put(setting.subject(), setting);
        long change = hashOf(setting) - hashOf(before);
        hash += change;
        gatewayHash += setting.isForGateways() ? change : 0;
        guardHash += setting instanceof Setting.Guard ? change : 0;
        tradingHash += setting instanceof Setting.Trading ? change : 0;
        restricts = !(tradings.isEmpty() && limits.isEmpty() && blocks.isEmpty());
        return before == null ? !setting.isDefault() : !before.equals(setting);
    }

    /** Why the rules turn the action down, or null. */
    public @Nullable Outcome refusal(Action action) {
        return restricts && !action.isByVenue() ? restriction(action) : null;
    }

    public TradingState stateOf(int instrument) {
        return tradings.get(instrument) instanceof Setting.Trading trading ? trading.state() : TradingState.OPEN;
    }

    /** See {@link Setting.AskedState}. */
    public @Nullable TradingState askedStateOf(int instrument) {
        return askedStates.get(instrument) instanceof Setting.AskedState asked ? asked.state() : null;
    }

    public Setting.Limits limitsOf(int instrument) {
        return limits.get(instrument) instanceof Setting.Limits set ? set : Setting.Limits.widest(instrument);
    }

    /** The limits whose band no trade may leave, if any. */
    public Setting.@Nullable Limits tradeBand(int instrument) {
        return restricts && limits.get(instrument) instanceof Setting.Limits set && set.boundsTrades() ? set : null;
    }

    public boolean allowsTradeAt(int instrument, long price) {
        Setting.Limits band = tradeBand(instrument);
        return band == null || (price >= band.minPrice() && price <= band.maxPrice());
    }

    /** The limits that release 0.1.0 stored with a band, which doesn't bound trades. */
    public List<Setting.Limits> oldBands() {
        return limits.values().stream()
                .map(Setting.Limits.class::cast)
                .filter(Setting.Limits::isOldBand)
                .toList();
    }

    public InstrumentStatus statusOf(int instrument) {
        return InstrumentStatus.unrestricted(instrument)
                .with(new Setting.Trading(instrument, stateOf(instrument)))
                .with(limitsOf(instrument));
    }

    /** Whether it is anything but open without limits. */
    public boolean restricts(int instrument) {
        return tradings.containsKey(instrument) || limits.containsKey(instrument);
    }

    /** The instruments that are not open without limits, some of them twice. */
    public IntStream restricted() {
        return Stream.concat(tradings.keySet().stream(), limits.keySet().stream())
                .mapToInt(Integer::intValue);
    }

    public Setting.DayEnd lastDayEnd() {
        return dayEnds.get(0) instanceof Setting.DayEnd end ? end : Setting.DayEnd.NONE;
    }

    public boolean isBlocked(int firm) {
        return blocks.containsKey(firm);
    }

    /** Whether the firm has lost the account, from {@link FeatureLevel#SEALED_ACCOUNTS}. */
    public boolean isSealedOff(int firm, int account) {
        Directory directory = definitions.directory();
        return featureLevel >= FeatureLevel.SEALED_ACCOUNTS
                && directory.isInForce()
                && !directory.accountsOf(firm).contains(account)
                && firm != 0
                && directory.firmOf(account) == firm;
    }

    /** 0 if there is no limit. */
    public int rateOf(int firm) {
        return rates.get(firm) instanceof Setting.Rate rate ? rate.perSecond() : 0;
    }

    /** For reading only. */
    public Definitions definitions() {
        return definitions;
    }

    /** One with no period if the session has none. */
    public Setting.Guard guardOf(int session) {
        return guards.get(session) instanceof Setting.Guard guard ? guard : new Setting.Guard(session, 0);
    }

    public List<Setting.Guard> guards() {
        return guards.values().stream().map(Setting.Guard.class::cast).toList();
    }

    /** What gateways enforce: the rate limits, and the definitions after the first so many. */
    public List<Setting> forGateways(int knownDefinitions) {
        List<Setting.Definition> all = definitions.all();
        var settings = new ArrayList<Setting>(all.subList(knownDefinitions, all.size()));
        settings.addAll(rates.values());
        return settings;
    }

    /** All but the guards. */
    public List<Setting> forOperators() {
        List<Setting> settings = forGateways(0);
        Stream.of(tradings, askedStates, limits, blocks, dayEnds).forEach(table -> settings.addAll(table.values()));
        return settings;
    }

    /** Covers every setting, however they came about. It is 0 when there are none. */
    public long hash() {
        return hash;
    }

    /** The same, of what commands plan from. The states in force follow from that, and each closing auction changes one. */
    public long operatorHash() {
        return hash - guardHash - (featureLevel >= FeatureLevel.IDENTIFIED_CALLS ? tradingHash : 0);
    }

    /** The same, of {@link #forGateways}. */
    public long gatewayHash() {
        return gatewayHash;
    }

    /** The same, of the {@link #definitions}. */
    public long definitionsHash() {
        return definitionsHash;
    }

    private @Nullable Outcome restriction(Action action) {
        boolean addsRisk = !action.kind.isUrgent();
        if (addsRisk && isBlocked(SessionKey.firm(action.session))) {
            return Outcome.REFUSED_BLOCKED;
        }
        TradingState state = stateOf(action.instrument);
        if (state == TradingState.HALTED) {
            return Outcome.REFUSED_HALTED;
        }
        if (addsRisk && state == TradingState.CANCEL_ONLY) {
            return Outcome.REFUSED_CANCEL_ONLY;
        }
        if (!addsRisk || !(limits.get(action.instrument) instanceof Setting.Limits set)) {
            return null;
        }
        if (action.quantity > set.maxQuantity()) {
            return Outcome.REFUSED_TOO_LARGE;
        }
        boolean inBand = action.price >= set.minPrice() && action.price <= set.maxPrice();
        return inBand || action.price == Action.MARKET_PRICE ? null : Outcome.REFUSED_PRICE_BAND;
    }

    private Int2ObjectHashMap<Setting> tableOf(Setting setting) {
        if (setting instanceof Setting.Guard) {
            return guards;
        }
        if (setting instanceof Setting.Trading) {
            return tradings;
        }
        if (setting instanceof Setting.AskedState) {
            return askedStates;
        }
        if (setting instanceof Setting.Limits) {
            return limits;
        }
        if (setting instanceof Setting.DayEnd) {
            return dayEnds;
        }
        return setting instanceof Setting.Block ? blocks : rates;
    }

    static long hashOf(@Nullable Setting setting) {
        if (setting == null || setting.isDefault()) {
            return 0;
        }
        long hash = 0;
        for (byte each : Setting.encode(List.of(setting))) {
            hash = (hash ^ hash >>> 29 ^ (each & 0xFF)) * 0x9E3779B97F4A7C15L + 1;
        }
        return hash;
    }
}
