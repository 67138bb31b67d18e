package halyard.orders;

/**
 * What names a trade on every interface. As text it is the three numbers with hyphens, such as {@code 7-1042-0}.
 *
 * @param sequence of the step that made the trade
 * @param fillIndex among that step's trades, from 0
 */
public record TradeId(int instrument, long sequence, int fillIndex) {
    @Override
    public String toString() {
        return instrument + "-" + sequence + "-" + fillIndex;
    }
}
