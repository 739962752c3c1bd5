# Build from the repository root: docker build -f deploy/Dockerfile -t wayline .
# This file has not been run through a container engine; see docs/operations.md.
FROM eclipse-temurin:25-jdk AS build
WORKDIR /source
COPY . .
RUN ./mvnw --batch-mode --projects cli --also-make -Dquick -Dmaven.test.skip package

FROM eclipse-temurin:25-jre
COPY --from=build /source/cli/target/distribution /opt/wayline
ENV PATH=/opt/wayline/bin:$PATH \
    WAYLINE_CACHE_DIR=/opt/wayline/cache \
    WAYLINE_STATE_DIRECTORY=/var/lib/wayline \
    WAYLINE_LOG_FORMAT=json
# The first client command records the class cache that later ones start from.
RUN wayline lease --help >/dev/null && wayline record-cache
# Mount a named volume here, so that the next container detects a store that has gone back.
RUN install -d -o 10001 -g 10001 /var/lib/wayline
USER 10001:10001
EXPOSE 7400
ENTRYPOINT ["wayline"]
CMD ["server"]
