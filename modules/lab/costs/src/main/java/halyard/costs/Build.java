package halyard.costs;

import halyard.costs.rig.OneCoreVenue;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Some version of Halyard's classes. Each {@link Rig} loads them afresh, so no two share compiled code. */
public record Build(String name, List<Path> classPath) {
    /** A process can load a native library only once. */
    private static final List<String> NATIVE_PACKAGES = List.of("com.github.luben.", "com.sun.jna.", "net.jpountz.");

    public static Build running() {
        String[] entries = System.getProperty("java.class.path").split(File.pathSeparator, -1);
        return new Build("this build", Arrays.stream(entries).map(Path::of).toList());
    }

    /** A build uses its own {@code rig} package. The release has none, so it gets this one's with its own {@link ReleaseNodes}. */
    public static Build ofJars(String name, Path lib) throws IOException {
        List<Path> classPath;
        try (Stream<Path> files = Files.list(lib)) {
            classPath = files.filter(file -> file.toString().endsWith(".jar"))
                    .sorted()
                    .collect(Collectors.toCollection(ArrayList::new));
        }
        if (classPath.stream().noneMatch(jar -> jar.getFileName().toString().startsWith("halyard-costs"))) {
            URL rigs = OneCoreVenue.class.getProtectionDomain().getCodeSource().getLocation();
            classPath.add(Path.of(URI.create(rigs.toString())));
            classPath.add(0, ReleaseNodes.compile(classPath));
        }
        return new Build(name, List.copyOf(classPath));
    }

    Rig start(Rig.Plan plan) {
        try {
            return new OwnClasses(urls())
                    .loadClass(OneCoreVenue.class.getName())
                    .asSubclass(Rig.class)
                    .getConstructor(Rig.Plan.class)
                    .newInstance(plan);
        } catch (InvocationTargetException e) {
            throw new IllegalStateException("its nodes didn't start: " + e.getCause(), e.getCause());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("its classes can't be loaded", e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private URL[] urls() throws IOException {
        List<URL> urls = new ArrayList<>();
        for (Path entry : classPath) {
            urls.add(entry.toUri().toURL());
        }
        return urls.toArray(URL[]::new);
    }

    private static final class OwnClasses extends URLClassLoader {
        OwnClasses(URL[] urls) {
            super(urls, getPlatformClassLoader());
        }

        @Override
        protected Class<?> findClass(String name) throws ClassNotFoundException {
            boolean isShared = name.startsWith(Rig.class.getName())
                    || name.equals(Part.class.getName())
                    || NATIVE_PACKAGES.stream().anyMatch(name::startsWith);
            return isShared ? Rig.class.getClassLoader().loadClass(name) : super.findClass(name);
        }
    }
}
