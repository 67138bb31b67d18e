package halyard.web.json;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** An enum's constants in JSON: their own names, in lower case. */
public final class Names {
    private record Table(List<String> names, List<?> constants) {}

    private static final ClassValue<Table> TABLES = new ClassValue<>() {
        @Override
        protected Table computeValue(Class<?> type) {
            List<?> constants = Arrays.asList(type.getEnumConstants());
            List<String> names = constants.stream()
                    .map(constant -> ((Enum<?>) constant).name().toLowerCase(Locale.ROOT))
                    .toList();
            return new Table(names, constants);
        }
    };

    private Names() {}

    public static String of(Enum<?> constant) {
        return all(constant.getDeclaringClass()).get(constant.ordinal());
    }

    public static List<String> all(Class<? extends Enum<?>> type) {
        return TABLES.get(type).names;
    }

    /** Takes any letter case. */
    public static <E extends Enum<E>> @Nullable E find(Class<E> type, String name) {
        Table table = TABLES.get(type);
        int index = table.names.indexOf(name.toLowerCase(Locale.ROOT));
        return index < 0 ? null : type.cast(table.constants.get(index));
    }
}
