package dev.wayline.bench.workload;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Path;

/** Parses workload files strictly: a misspelled field must not silently change a benchmark. */
public final class WorkloadReader {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .annotationIntrospector(new RequiredByDefault())
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .build();

  private WorkloadReader() {}

  /** Throws {@link IllegalArgumentException}, naming the file and the field, on bad input. */
  public static Workload readWorkload(Path file) {
    try {
      Workload workload = MAPPER.readValue(file.toFile(), Workload.class);
      if (workload == null) {
        throw new IllegalArgumentException("Invalid workload " + file + ": expected a JSON object");
      }
      return workload;
    } catch (JsonProcessingException e) {
      String reason =
          e.getCause() instanceof IllegalArgumentException cause
              ? cause.getMessage()
              : e.getOriginalMessage();
      throw new IllegalArgumentException(
          "Invalid workload " + file + formatLocation(e) + ": " + reason, e);
    } catch (IOException e) {
      throw new IllegalArgumentException("Cannot read the workload: " + e.getMessage(), e);
    }
  }

  private static String formatLocation(JsonProcessingException failure) {
    if (failure instanceof JsonMappingException mapping && !mapping.getPath().isEmpty()) {
      return mapping.getPath().stream()
          .map(
              step -> step.getIndex() < 0 ? "." + step.getFieldName() : "[" + step.getIndex() + "]")
          .collect(joining("", " at $", ""));
    }
    return failure.getLocation() == null ? "" : " at line " + failure.getLocation().getLineNr();
  }

  private static final class RequiredByDefault extends JacksonAnnotationIntrospector {
    @Override
    public Boolean hasRequiredMarker(AnnotatedMember member) {
      return !member.hasAnnotation(OptionalField.class);
    }

    @Override
    public JsonSetter.Value findSetterInfo(Annotated member) {
      return member.hasAnnotation(OptionalField.class)
          ? JsonSetter.Value.empty()
          : JsonSetter.Value.forValueNulls(Nulls.FAIL, Nulls.FAIL);
    }
  }
}
