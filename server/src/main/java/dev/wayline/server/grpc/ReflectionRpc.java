package dev.wayline.server.grpc;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.protobuf.DescriptorProtos;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Descriptors.GenericDescriptor;
import dev.wayline.api.v1.WaylineProto;
import dev.wayline.server.gateway.RequestMemory;
import io.grpc.Status;
import io.grpc.health.v1.HealthProto;
import io.grpc.reflection.v1.ServerReflectionProto;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServerReflectionResponse;
import java.util.function.Predicate;

/** The standard gRPC reflection service, which lets tools such as grpcurl work without files. */
final class ReflectionRpc extends MessageHandler<ServerReflectionRequest> {
  /** The two versions have the same messages. Python's client knows only {@code v1alpha}. */
  static final ImmutableSet<String> PATHS =
      ImmutableSet.of(
          "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo",
          "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo");

  private static final ImmutableList<FileDescriptor> FILES =
      ImmutableList.of(
          WaylineProto.getDescriptor(),
          HealthProto.getDescriptor(),
          ServerReflectionProto.getDescriptor(),
          DescriptorProtos.getDescriptor());

  ReflectionRpc(GrpcStream stream) {
    super(stream, ServerReflectionRequest.getDefaultInstance(), false);
  }

  @Override
  void onMessage(ServerReflectionRequest request, RequestMemory memory) {
    memory.release();
    ServerReflectionResponse.Builder response =
        ServerReflectionResponse.newBuilder()
            .setValidHost(request.getHost())
            .setOriginalRequest(request);
    switch (request.getMessageRequestCase()) {
      case LIST_SERVICES ->
          FILES.stream()
              .flatMap(file -> file.getServices().stream())
              .forEach(
                  service ->
                      response
                          .getListServicesResponseBuilder()
                          .addServiceBuilder()
                          .setName(service.getFullName()));
      case FILE_BY_FILENAME ->
          describeFile(file -> file.getName().equals(request.getFileByFilename()), response);
      case FILE_CONTAINING_SYMBOL ->
          describeFile(file -> containsSymbol(file, request.getFileContainingSymbol()), response);
      case ALL_EXTENSION_NUMBERS_OF_TYPE ->
          response
              .getAllExtensionNumbersResponseBuilder()
              .setBaseTypeName(request.getAllExtensionNumbersOfType());
      default -> describeFile(_ -> false, response);
    }
    stream.sendMessage(response.build());
  }

  @Override
  public void onInputEnd() {
    stream.sendSuccess();
  }

  @Override
  public void onDrainFinished() {
    stream.sendSuccess();
  }

  @Override
  public boolean allowsIdleInput() {
    return true;
  }

  private static void describeFile(
      Predicate<FileDescriptor> filter, ServerReflectionResponse.Builder response) {
    FILES.stream()
        .filter(filter)
        .findFirst()
        .ifPresentOrElse(
            file -> addFile(file, response),
            () ->
                response
                    .getErrorResponseBuilder()
                    .setErrorCode(Status.Code.NOT_FOUND.value())
                    .setErrorMessage("No file matches the request."));
  }

  private static void addFile(FileDescriptor file, ServerReflectionResponse.Builder response) {
    response
        .getFileDescriptorResponseBuilder()
        .addFileDescriptorProto(file.toProto().toByteString());
    file.getDependencies().forEach(dependency -> addFile(dependency, response));
  }

  private static boolean containsSymbol(FileDescriptor file, String symbol) {
    return Iterables.any(
        Iterables.<GenericDescriptor>concat(
            file.getServices(), file.getMessageTypes(), file.getEnumTypes(), file.getExtensions()),
        declaration -> (symbol + ".").startsWith(declaration.getFullName() + "."));
  }
}
