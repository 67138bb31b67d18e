package halyard.testbed;

import java.util.Locale;

/** The kinds of fault in a campaign. */
public enum ChaosFault {
    KILL_SITE,
    KILL_ALL_SITES,
    ROLLING_RESTART,
    KILL_ENGINE,
    CRASH_WITHOUT_SITE,
    RESTART_WITHOUT_SITE,
    LOSE_SITE_AS_ONE_RETURNS,
    KILL_GATEWAYS,
    PAUSE,
    ISOLATE,
    CUT,
    ONE_WAY_CUT,
    SLOW_LINK,
    HANDOVER,
    EMPTY_DISK,
    OLD_DISK,
    FLIPPED_BIT,
    OLD_DISK_ALONE,
    REPLACE_SITE;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
