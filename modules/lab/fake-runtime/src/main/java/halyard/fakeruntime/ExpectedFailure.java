package halyard.fakeruntime;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Reports a {@link KnownBug}'s failure as a skipped test. */
final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        KnownBug bug = call.getExecutable().getAnnotation(KnownBug.class);
        try {
            test.proceed();
        } catch (AssertionError expected) {
            throw new TestAbortedException("known bug " + bug.value() + ": " + expected.getMessage(), expected);
        }
        if (!bug.race()) {
            throw new AssertionError(bug.value() + " no longer shows: remove the mark, and the README's known issue");
        }
    }
}
