package dev.wayline.server.http;

import com.google.common.collect.ImmutableMap;
import com.google.gson.GsonBuilder;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.Request;
import dev.wayline.server.gateway.Operation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Generates the OpenAPI description from the protobuf descriptors. */
final class OpenApi {
  private static final ImmutableMap<String, Object> RAW_CONTENT =
      ImmutableMap.of(
          HttpReply.BYTES,
          ImmutableMap.of("schema", ImmutableMap.of("type", "string", "format", "binary")));

  private final Map<String, Object> schemas = new TreeMap<>();

  private OpenApi() {}

  static String generateJson() {
    return new GsonBuilder()
        .setPrettyPrinting()
        .disableHtmlEscaping()
        .create()
        .toJson(new OpenApi().describeApi());
  }

  private Map<String, Object> describeApi() {
    Map<String, Map<String, Object>> paths = new LinkedHashMap<>();
    for (Operation operation : Operation.ALL) {
      paths
          .computeIfAbsent(operation.options().getPath(), _ -> new LinkedHashMap<>())
          .put(
              operation.options().getMethod().toLowerCase(Locale.ROOT),
              describeOperation(operation));
    }
    Object bearerScheme =
        ImmutableMap.of("bearer", ImmutableMap.of("type", "http", "scheme", "bearer"));
    return ImmutableMap.of(
        "openapi", "3.0.3",
        "info", ImmutableMap.of("title", "Wayline", "version", "v1"),
        "security", List.of(ImmutableMap.of("bearer", List.of()), ImmutableMap.of()),
        "paths", paths,
        "components", ImmutableMap.of("schemas", schemas, "securitySchemes", bearerScheme));
  }

  private Map<String, Object> describeOperation(Operation operation) {
    Descriptor requestType = operation.requestField().getMessageType();
    boolean isUpload = operation.rpc().isClientStreaming();
    boolean isDownload = operation.rpc().isServerStreaming();
    boolean hasJsonBody =
        !isUpload && Set.of("POST", "PUT").contains(operation.options().getMethod());

    List<Object> parameters = new ArrayList<>();
    for (FieldDescriptor field : requestType.getFields()) {
      if (operation.options().getPath().contains('{' + field.getName() + '}')) {
        parameters.add(describeParameter(field, "path"));
      } else if (!hasJsonBody && !field.getName().equals("data")) {
        parameters.add(describeParameter(field, "query"));
      }
    }
    if (!isUpload && !isDownload) {
      parameters.add(
          describeParameter(
              Request.getDescriptor().findFieldByName(RequestParser.TIMEOUT_PARAMETER), "query"));
    }

    Map<String, Object> description = new LinkedHashMap<>();
    description.put("operationId", operation.requestField().getName());
    description.put("summary", operation.options().getSummary());
    description.put("parameters", parameters);
    if (hasJsonBody || isUpload) {
      description.put(
          "requestBody",
          ImmutableMap.of("content", isUpload ? RAW_CONTENT : describeJsonContent(requestType)));
    }
    Object success =
        isDownload
            ? describeDownload()
            : describeResponse("Success", operation.resultField().getMessageType());
    description.put(
        "responses",
        ImmutableMap.of(
            "200", success, "default", describeResponse("Failure", Failure.getDescriptor())));
    return description;
  }

  private Object describeParameter(FieldDescriptor field, String location) {
    boolean required =
        Set.of("queue", "group", "key", "token", "limit", "schedule").contains(field.getName())
            && !field.hasPresence();
    return ImmutableMap.of(
        "name",
        field.getName(),
        "in",
        location,
        "required",
        required,
        "schema",
        describeField(field));
  }

  private static Object describeDownload() {
    Object header = ImmutableMap.of("schema", ImmutableMap.of("type", "string"));
    Object headers =
        ImmutableMap.of(HttpReply.VERSION_HEADER, header, HttpReply.SHA256_HEADER, header);
    return ImmutableMap.of("description", "The state", "headers", headers, "content", RAW_CONTENT);
  }

  private Object describeResponse(String description, Descriptor type) {
    return ImmutableMap.of("description", description, "content", describeJsonContent(type));
  }

  private Object describeJsonContent(Descriptor type) {
    return ImmutableMap.of(HttpReply.JSON, ImmutableMap.of("schema", describeMessage(type)));
  }

  /** Adds {@code type} to the schemas, and returns a reference to it. */
  private Object describeMessage(Descriptor type) {
    Map<String, Object> properties = new LinkedHashMap<>();
    if (schemas.putIfAbsent(
            type.getName(), ImmutableMap.of("type", "object", "properties", properties))
        == null) {
      type.getFields().forEach(field -> properties.put(field.getName(), describeField(field)));
    }
    return ImmutableMap.of("$ref", "#/components/schemas/" + type.getName());
  }

  private Object describeField(FieldDescriptor field) {
    if (field.isMapField()) {
      return ImmutableMap.of(
          "type",
          "object",
          "additionalProperties",
          describeField(field.getMessageType().findFieldByName("value")));
    }
    Object element =
        switch (field.getJavaType()) {
          case BOOLEAN -> ImmutableMap.of("type", "boolean");
          case INT -> ImmutableMap.of("type", "integer", "minimum", 0);
          case LONG -> ImmutableMap.of("type", "string", "format", "uint64");
          case FLOAT, DOUBLE -> ImmutableMap.of("type", "number");
          case STRING -> ImmutableMap.of("type", "string");
          case BYTE_STRING -> ImmutableMap.of("type", "string", "format", "byte");
          case ENUM ->
              ImmutableMap.of(
                  "type",
                  "string",
                  "enum",
                  field.getEnumType().getValues().stream()
                      .map(EnumValueDescriptor::getName)
                      .toList());
          case MESSAGE -> describeMessage(field.getMessageType());
        };
    return field.isRepeated() ? ImmutableMap.of("type", "array", "items", element) : element;
  }
}
