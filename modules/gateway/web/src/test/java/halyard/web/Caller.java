package halyard.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.runtime.Address;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;

/** A firm at one gateway, with the JDK's HTTP client. In JSON, single quotes stand for double ones. */
record Caller(Address address, String key) {
    static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    record Answer(int status, HttpHeaders headers, JsonNode body) {
        JsonNode ok() {
            assertThat(status).as("%s", body).isEqualTo(200);
            return body;
        }

        void refuses(int expected, String reason) {
            assertThat(status).as("%s", body).isEqualTo(expected);
            assertThat(body.get("reason").asText()).contains(reason);
        }
    }

    static String order(int account, String instrument, String id, String side, String quantity, String price) {
        return "{'account':%d,'instrument':'%s','client_id':'%s','side':'%s','quantity':'%s','price':'%s'}"
                .formatted(account, instrument, id, side, quantity, price);
    }

    static String with(String json, String fields) {
        return "{" + fields + "," + json.substring(1);
    }

    /** Asserts that the message has these fields, among others. */
    static void assertHas(JsonNode message, String fields) {
        Description.json(fields)
                .forEachEntry((name, value) -> assertThat(message.path(name).toString())
                        .as("%s of %s", name, message)
                        .isEqualTo(value.toString()));
    }

    JsonNode place(int account, String instrument, String id, String side, String quantity, String price) {
        return post("/v1/orders", order(account, instrument, id, side, quantity, price))
                .ok();
    }

    Answer get(String target) {
        return send(target, HttpRequest.newBuilder().GET()).join();
    }

    Answer post(String target, String json) {
        return startPost(target, json).join();
    }

    CompletableFuture<Answer> startPost(String target, String json) {
        return send(
                target, HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.ofString(json.replace('\'', '"'))));
    }

    /** Logs on. */
    Stream stream(String fields) {
        var stream = new Stream(address);
        stream.send("{'type':'logon','key':'" + key + "'," + fields + "}");
        return stream;
    }

    /** Logs on, and waits until the reports have started. */
    Stream session(int number) {
        Stream stream = stream("'session':" + number);
        stream.awaitHeartbeat(shard -> true);
        return stream;
    }

    private CompletableFuture<Answer> send(String target, HttpRequest.Builder request) {
        request.uri(URI.create("http://" + address + target));
        if (!key.isEmpty()) {
            request.header("Authorization", "Bearer " + key);
        }
        return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> {
                    Description.checkResponse(response);
                    return new Answer(response.statusCode(), response.headers(), Description.parse(response.body()));
                });
    }
}
