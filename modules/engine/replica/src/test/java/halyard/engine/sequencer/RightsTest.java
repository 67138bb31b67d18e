package halyard.engine.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.runtime.Role;
import halyard.shardprotocol.sbe.CarryTripsDecoder;
import halyard.shardprotocol.sbe.ChangeRiskDecoder;
import halyard.shardprotocol.sbe.ChangeRulesDecoder;
import halyard.shardprotocol.sbe.ChangeSessionsDecoder;
import halyard.shardprotocol.sbe.DefineDecoder;
import halyard.shardprotocol.sbe.FilterDecoder;
import halyard.shardprotocol.sbe.FollowDecoder;
import halyard.shardprotocol.sbe.PresenceDecoder;
import halyard.shardprotocol.sbe.SubmitMassCancelDecoder;
import halyard.shardprotocol.sbe.SubmitsDecoder;
import java.util.List;
import org.junit.jupiter.api.Test;

class RightsTest {
    @Test
    void aFeedNodeOnlyReads() {
        assertThat(List.of(FollowDecoder.TEMPLATE_ID, FilterDecoder.TEMPLATE_ID))
                .allMatch(request -> Rights.allow(Role.FEED::equals, request));
        assertThat(List.of(
                        SubmitsDecoder.TEMPLATE_ID,
                        SubmitMassCancelDecoder.TEMPLATE_ID,
                        ChangeSessionsDecoder.TEMPLATE_ID,
                        ChangeRiskDecoder.TEMPLATE_ID,
                        ChangeRulesDecoder.TEMPLATE_ID,
                        CarryTripsDecoder.TEMPLATE_ID,
                        PresenceDecoder.TEMPLATE_ID,
                        DefineDecoder.TEMPLATE_ID))
                .noneMatch(request -> Rights.allow(Role.FEED::equals, request));
    }
}
