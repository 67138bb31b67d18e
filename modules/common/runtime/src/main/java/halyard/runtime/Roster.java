package halyard.runtime;

import java.util.Map;
import java.util.Set;

/**
 * Who belongs to the venue at one moment, as one process sees it. A member is known by its certificate's digest.
 *
 * @param callees by the address that this process's code dials, which a replaced machine no longer has
 */
public record Roster(
        Map<String, Set<Role>> rolesByDigest, Map<Address, Callee> callees, Map<String, String> namesByDigest) {
    public Roster(Map<String, Set<Role>> rolesByDigest, Map<Address, Callee> callees) {
        this(rolesByDigest, callees, Map.of());
    }

    /**
     * Who must answer a dial, and where.
     *
     * @param listensOnLoopback of the callee itself, whatever route leads there
     */
    public record Callee(Address address, String digest, boolean listensOnLoopback) {}

    Set<Role> rolesOf(String digest) {
        return rolesByDigest.getOrDefault(digest, Set.of());
    }
}
