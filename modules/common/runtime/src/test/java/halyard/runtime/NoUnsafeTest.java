package halyard.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class NoUnsafeTest {
    @Test
    void framesPassInAnApplicationThatForbidsNettyToUseUnsafe() throws IOException {
        Process program = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-Dio.netty.noUnsafe=true",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Program.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(program.getInputStream().readAllBytes(), UTF_8).lines())
                .containsSequence("first", "second");
    }

    /** Netty reads the flag once, so it takes a process of its own. */
    static final class Program implements FrameReader.Sink {
        public static void main(String[] arguments) {
            var writer = new FrameWriter();
            writer.commit(writer.claim(64).putStringWithoutLengthAscii(0, "first"));
            writer.commit(writer.claim(64).putStringWithoutLengthAscii(0, "second"));
            var channel = new EmbeddedChannel();
            writer.writeTo(channel);
            new FrameReader(64, new Program()).read(channel.<ByteBuf>readOutbound());
        }

        @Override
        public boolean wantsFrames() {
            return true;
        }

        @Override
        public void onFrame(DirectBuffer frame, int length) {
            System.out.println(frame.getStringWithoutLengthAscii(0, length));
        }

        @Override
        public void onOversizedFrame(long length) {
            throw new AssertionError(length);
        }
    }
}
