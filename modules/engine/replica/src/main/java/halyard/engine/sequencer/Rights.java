package halyard.engine.sequencer;

import halyard.orders.MalformedDataException;
import halyard.runtime.Role;
import halyard.shardprotocol.sbe.AskGuardsDecoder;
import halyard.shardprotocol.sbe.AskRanksDecoder;
import halyard.shardprotocol.sbe.CarryTripsDecoder;
import halyard.shardprotocol.sbe.ChangeRiskDecoder;
import halyard.shardprotocol.sbe.ChangeRulesDecoder;
import halyard.shardprotocol.sbe.ChangeRulesIfDecoder;
import halyard.shardprotocol.sbe.ChangeSessionsDecoder;
import halyard.shardprotocol.sbe.CopyCheckpointDecoder;
import halyard.shardprotocol.sbe.CopyHistoryDecoder;
import halyard.shardprotocol.sbe.CopyIndexDecoder;
import halyard.shardprotocol.sbe.DefineDecoder;
import halyard.shardprotocol.sbe.FilterDecoder;
import halyard.shardprotocol.sbe.GatewayLinkDecoder;
import halyard.shardprotocol.sbe.HandoverDecoder;
import halyard.shardprotocol.sbe.HeedsDecoder;
import halyard.shardprotocol.sbe.PresenceDecoder;
import halyard.shardprotocol.sbe.QueryOverrideDecoder;
import halyard.shardprotocol.sbe.QueryVerdictDecoder;
import halyard.shardprotocol.sbe.ResumeDecoder;
import halyard.shardprotocol.sbe.SubmitMassCancelDecoder;
import halyard.shardprotocol.sbe.SubmitsDecoder;
import java.util.List;
import java.util.function.Predicate;

/** Which members may make each request of a replica. */
final class Rights {
    private static final List<Role> WRITERS = List.of(Role.GATEWAY, Role.OPERATOR);
    private static final List<Role> CLIENT_NODES = List.of(Role.GATEWAY, Role.FEED, Role.OPERATOR);
    private static final List<Role> OPERATORS = List.of(Role.OPERATOR);
    private static final List<Role> ENGINES = List.of(Role.ENGINE);
    private static final List<Role> READERS = List.of(Role.values());

    private Rights() {}

    static boolean allow(Predicate<Role> senderHas, int templateId) {
        List<Role> roles = rolesFor(templateId);
        for (int i = 0; i < roles.size(); i++) {
            if (senderHas.test(roles.get(i))) {
                return true;
            }
        }
        return false;
    }

    static MalformedDataException refusalOf(int templateId) {
        return lackOf(rolesFor(templateId).get(0));
    }

    static MalformedDataException lackOf(Role role) {
        return new MalformedDataException("that needs the credentials of the role " + role);
    }

    private static List<Role> rolesFor(int templateId) {
        return switch (templateId) {
            case SubmitsDecoder.TEMPLATE_ID,
                    SubmitMassCancelDecoder.TEMPLATE_ID,
                    ChangeSessionsDecoder.TEMPLATE_ID,
                    AskRanksDecoder.TEMPLATE_ID,
                    ChangeRiskDecoder.TEMPLATE_ID,
                    QueryVerdictDecoder.TEMPLATE_ID,
                    CarryTripsDecoder.TEMPLATE_ID,
                    PresenceDecoder.TEMPLATE_ID,
                    AskGuardsDecoder.TEMPLATE_ID,
                    DefineDecoder.TEMPLATE_ID -> WRITERS;
            case GatewayLinkDecoder.TEMPLATE_ID, FilterDecoder.TEMPLATE_ID, HeedsDecoder.TEMPLATE_ID -> CLIENT_NODES;
            case ChangeRulesDecoder.TEMPLATE_ID,
                    ChangeRulesIfDecoder.TEMPLATE_ID,
                    HandoverDecoder.TEMPLATE_ID,
                    ResumeDecoder.TEMPLATE_ID,
                    QueryOverrideDecoder.TEMPLATE_ID -> OPERATORS;
            case CopyCheckpointDecoder.TEMPLATE_ID, CopyHistoryDecoder.TEMPLATE_ID, CopyIndexDecoder.TEMPLATE_ID ->
                ENGINES;
            default -> READERS;
        };
    }
}
