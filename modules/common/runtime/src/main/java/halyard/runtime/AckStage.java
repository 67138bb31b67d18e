package halyard.runtime;

import java.util.Locale;

/** A part of an ack's time. Those that count from a batch's stamp compare two machines' times of day. */
public enum AckStage {
    /** From a gateway's taking an attempt until the replica reads it, less the quickest such trip. */
    TO_SEQUENCER,
    /** From a batch's joining a replica's journal until that replica has synced it. */
    SYNC,
    /** From handing a final batch to the matcher until the sequencer hears that it is matched. */
    MATCH,
    STAMP_TO_FINAL,
    STAMP_TO_MATCHED,
    STAMP_TO_GATEWAY;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
