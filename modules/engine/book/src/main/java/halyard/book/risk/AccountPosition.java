package halyard.book.risk;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;

/** What an account has bought less sold in an instrument today, in 96 bits, as a checkpoint keeps it. */
public record AccountPosition(int firm, int account, int instrument, int highWord, long lowWord) {
    public void write(ByteWriter out) {
        out.writeVarLong(firm);
        out.writeVarLong(account);
        out.writeVarLong(instrument);
        out.writeWord(highWord, Integer.BYTES);
        out.writeWord(lowWord, Long.BYTES);
    }

    public static AccountPosition read(ByteReader in) {
        return new AccountPosition(
                in.readVarInt(),
                in.readVarInt(),
                in.readVarInt(),
                (int) in.readWord(Integer.BYTES),
                in.readWord(Long.BYTES));
    }
}
