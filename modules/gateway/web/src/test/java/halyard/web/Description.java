package halyard.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Holds every message of the tests to openapi.json, and lets no field pass that it doesn't describe. */
final class Description {
    static final ObjectMapper JSON = new ObjectMapper();
    static final JsonNode DOCUMENT = read();

    private static final SchemaRegistry REGISTRY =
            SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
    private static final Map<String, Schema> SCHEMAS = new ConcurrentHashMap<>();

    private Description() {}

    /** Single quotes stand for double ones. */
    static JsonNode json(String text) {
        return parse(text.replace('\'', '"'));
    }

    static JsonNode parse(String text) {
        try {
            return JSON.readTree(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void check(String schema, JsonNode message) {
        assertThat(SCHEMAS.computeIfAbsent(schema, Description::compile).validate(message))
                .as("%s as %s", message, schema)
                .isEmpty();
    }

    static void checkResponse(HttpResponse<String> response) {
        String method = response.request().method().toLowerCase(Locale.ROOT);
        JsonNode operation =
                DOCUMENT.get("paths").path(response.uri().getPath()).path(method);
        JsonNode body = parse(response.body());
        if (operation.isMissingNode()) {
            check("Invalid", body);
            return;
        }
        JsonNode listed = operation.get("responses").required(Integer.toString(response.statusCode()));
        JsonNode described =
                listed.has("$ref") ? DOCUMENT.at(listed.get("$ref").asText().substring(1)) : listed;
        described
                .path("headers")
                .fieldNames()
                .forEachRemaining(
                        name -> assertThat(response.headers().firstValue(name)).isPresent());
        assertThat(response.headers().firstValue("content-type")).contains("application/json");
        JsonNode schema = described.at("/content/application~1json/schema/$ref");
        if (schema.isTextual()) {
            check(nameIn(schema), body);
        }
    }

    static String nameIn(JsonNode reference) {
        return reference.asText().replaceFirst(".*/", "");
    }

    private static Schema compile(String name) {
        JsonNode definitions =
                parse(DOCUMENT.at("/components/schemas").toString().replace("/components/schemas/", "/$defs/"));
        closeObjects(definitions);
        ObjectNode schema = JSON.createObjectNode().put("$ref", "#/$defs/" + name);
        return REGISTRY.getSchema(schema.<JsonNode>set("$defs", definitions));
    }

    private static void closeObjects(JsonNode node) {
        if (node.has("properties")) {
            ((ObjectNode) node).put("additionalProperties", false);
        }
        node.forEach(Description::closeObjects);
    }

    private static JsonNode read() {
        try (InputStream in = WebServer.class.getResourceAsStream("http/openapi.json")) {
            return JSON.readTree(in);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
