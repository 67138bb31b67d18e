package halyard.fakeruntime;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/** Marks a test of an open bug or a limit. It is expected to fail an assertion, and fails the build once it passes. */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /** The name of its file in journal/bugs. */
    String value();

    /** Whether the bug shows only in some runs, so that a pass proves nothing. */
    boolean race() default false;
}
