# The launcher failed without saying why, and a cut build could spoil the next

**Found by** a model's reading of the script.

| case | was | is |
| --- | --- | --- |
| an old Java, a JRE, a wrong `JAVA_HOME`, an old Maven | no check of versions or of `javac` | one line that names it |
| a full disk; `:` or `!/` in the path | a failure later on | one line before the build |
| a build that failed or was killed | Maven could keep a half-written jar | the next build drops Maven's output first |
| a second command during a build | it waited in silence, and not for a Maven whose launcher was killed | it says so, and Maven holds the lock too |
| a command that starts as a build ends | its jars could be deleted | the previous build is kept |
| a changed source with an old time; any from the future | no build; a build at every run | sources are compared by checksum |
| a path that isn't ASCII, in the C locale | Java can't open it | Java gets `C.UTF-8` |
| another collector, or a small `-Xmx`, in `HALYARD_JAVA_OPTS` | a clash with our flags, told on standard output | ours give way, and the JVM's errors go to standard error |

Real runs had Java 11 and 25, Maven 3.6, builds ended by SIGTERM and SIGKILL, two builds at once, and a path with spaces, quotes and an accent. They found the `!/`, which breaks the URLs of jars.

**Cost.** Each run in a checkout reads the sources. After a failed build, the next is a whole one.

**Test.** `LauncherTest` runs the script with stand-ins for Java and Maven.
