package halyard.runtime;

import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;

/** The calls of Linux's C library that the JDK lacks. Their callers can do without, so elsewhere they just fail. */
final class Linux {
    static final int FAILED = -1;

    private Linux() {}

    static int call(String name, Object... arguments) {
        if (!Platform.isLinux() || !Platform.is64Bit() || !(Platform.isIntel() || Platform.isARM())) {
            return FAILED;
        }
        try {
            return NativeLibrary.getProcess().getFunction(name).invokeInt(arguments);
        } catch (LinkageError noNativeCode) {
            return FAILED;
        }
    }
}
