#!/usr/bin/env bash
# Installs, starts, measures and stops one peer. See README.md.
set -euo pipefail

usage() {
  echo "usage: $0 etcd|etcd-hot-lock|postgres|postgres-batched|nats|nats-sync-always|zookeeper|fsync" >&2
  exit 2
}
[[ $# == 1 ]] || usage

here=$(cd "$(dirname "$0")" && pwd)
root=$(realpath -m "${PEERS_DIR:-$(mktemp -d)}")
server_cpus=${SERVER_CPUS:-8-15}
driver_cpus=${DRIVER_CPUS:-16-19}
java=${JAVA_HOME:?must point to JDK 25 or later}/bin/java
classpath="$here/target/classes:$here/target/dependency/*"
ports=(21001 21002 21003) # Client ports; node-to-node ports are these plus 100 and 200.
pids=()
stop_signal=TERM

mkdir -p "$root/install" "$root/logs"
data=$(mktemp -d "$root/data.XXXXXX")

cleanup() {
  if ((${#pids[@]})); then
    kill -s "$stop_signal" "${pids[@]}" 2>/dev/null || true
    wait "${pids[@]}" 2>/dev/null || true
  fi
  rm -rf "$data"
}
trap cleanup EXIT
trap 'exit 130' INT TERM

join_commas() {
  local IFS=,
  echo "$*"
}

# install_conda NAME SPEC
install_conda() {
  [[ -d $root/install/$1/bin ]] || micromamba create -q -y -p "$root/install/$1" -c conda-forge "$2"
}

# install_debian PACKAGE: unpacks Debian 13's build, from the configured mirror, with private apt
# state. It changes nothing on the system.
install_debian() {
  [[ -d $root/install/$1 ]] && return
  local apt=$data/apt mirror
  mkdir -p "$apt"/{lists/partial,cache,empty}
  # shellcheck disable=SC2016 # apt-get expands $(REPO_URI) itself.
  mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Label: Debian' | sed -n 1p)
  echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror trixie main" \
    >"$apt/sources.list"
  local options=(-qq -o "Dir::Etc::sourcelist=$apt/sources.list" -o "Dir::Etc::sourceparts=$apt/empty"
    -o "Dir::State::lists=$apt/lists" -o "Dir::Cache=$apt/cache")
  apt-get "${options[@]}" update
  (cd "$apt" && apt-get "${options[@]}" download "$1")
  dpkg-deb -x "$apt/$1"_*.deb "$root/install/$1"
}

# start_server LOG_NAME COMMAND...
start_server() {
  taskset -c "$server_cpus" "${@:2}" >"$root/logs/$1.log" 2>&1 &
  pids+=($!)
}

start_etcd() {
  local etcd members=() port
  ports=("${ports[@]:0:${ETCD_MEMBERS:-1}}") # One copy by default, as Wayline's store has.
  if [[ ${ETCD_SOURCE:-debian} == debian ]]; then
    install_debian etcd-server
    etcd=$root/install/etcd-server/usr/bin/etcd
  else
    install_conda etcd etcd=3.4.16
    etcd=$root/install/etcd/bin/etcd
  fi
  "$etcd" --version | sed -n 1p
  stop_signal=KILL # A graceful stop waits for a leadership transfer, and the data is discarded.
  for port in "${ports[@]}"; do members+=("$port=http://127.0.0.1:$((port + 100))"); done
  for port in "${ports[@]}"; do
    local client=http://127.0.0.1:$port peer=http://127.0.0.1:$((port + 100))
    start_server "etcd-$port" env GOGC=200 "$etcd" --name "$port" --data-dir "$data/$port" \
      --listen-client-urls "$client" --advertise-client-urls "$client" \
      --listen-peer-urls "$peer" --initial-advertise-peer-urls "$peer" \
      --initial-cluster "$(join_commas "${members[@]}")" --election-timeout 5000 \
      --quota-backend-bytes $((8 << 30)) --logger zap --log-level error
  done
}

start_postgres() {
  install_conda postgres postgresql=18.6
  local bin=$root/install/postgres/bin as_user=()
  "$bin/postgres" --version
  if ((EUID == 0)); then # PostgreSQL refuses to run as root.
    as_user=(setpriv --reuid nobody --regid nogroup --clear-groups)
    chmod o+x "$root"
    chown nobody "$data"
  fi
  "${as_user[@]}" "$bin/initdb" -D "$data/pg" -U peers -A trust --no-locale >/dev/null
  cat >>"$data/pg/postgresql.conf" <<EOF
listen_addresses = '127.0.0.1'
port = ${ports[0]}
unix_socket_directories = ''
fsync = on
synchronous_commit = on
max_connections = 600
shared_buffers = 8GB
wal_buffers = 64MB
min_wal_size = 16GB
max_wal_size = 80GB
checkpoint_timeout = 1h
autovacuum_naptime = 1s
autovacuum_vacuum_cost_delay = 0
# Queue statistics are always out of date, so pin the index plans.
enable_seqscan = off
enable_bitmapscan = off
plan_cache_mode = force_generic_plan
jit = off
EOF
  stop_signal=QUIT # Immediate shutdown, without a final checkpoint.
  start_server postgres "${as_user[@]}" "$bin/postgres" -D "$data/pg"
}

# start_nats SYNC_INTERVAL
start_nats() {
  install_debian nats-server # Debian 12 has 2.9, which lacks sync_interval.
  local nats=$root/install/nats-server/usr/sbin/nats-server routes=() port
  "$nats" --version
  for port in "${ports[@]}"; do routes+=("\"nats://127.0.0.1:$((port + 100))\""); done
  for port in "${ports[@]}"; do
    cat >"$data/$port.conf" <<EOF
server_name: "$port"
listen: "127.0.0.1:$port"
jetstream { store_dir: "$data/$port", sync_interval: "$1" }
cluster { name: peers, listen: "127.0.0.1:$((port + 100))", routes: [$(join_commas "${routes[@]}")] }
EOF
    start_server "nats-$port" "$nats" -c "$data/$port.conf"
  done
}

start_zookeeper() {
  local id
  for id in 0 1 2; do
    mkdir "$data/$id"
    echo $((id + 1)) >"$data/$id/myid"
    cat >"$data/$id.cfg" <<EOF
dataDir=$data/$id
clientPortAddress=127.0.0.1
clientPort=${ports[id]}
server.1=127.0.0.1:$((ports[0] + 100)):$((ports[0] + 200))
server.2=127.0.0.1:$((ports[1] + 100)):$((ports[1] + 200))
server.3=127.0.0.1:$((ports[2] + 100)):$((ports[2] + 200))
tickTime=2000
initLimit=10
syncLimit=10
admin.enableServer=false
forceSync=yes
globalOutstandingLimit=20000
snapCount=20000000
snapSizeLimitInKb=-1
digest.enabled=false
EOF
    start_server "zookeeper-${ports[id]}" "$java" -Xms8g -Xmx8g -cp "$classpath" \
      org.apache.zookeeper.server.quorum.QuorumPeerMain "$data/$id.cfg"
  done
}

run_driver() {
  timeout --foreground 900 taskset -c "$driver_cpus" "$java" -Xms4g -Xmx4g -XX:+UseParallelGC \
    --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    -Dorg.slf4j.simpleLogger.defaultLogLevel=error -cp "$classpath" "$@"
}

# measure WORKLOAD DEFAULT_WORKER_COUNTS [JVM_OPTION...]
measure() {
  run_driver "${@:3}" competitors.Main "$1" "$(join_commas "${ports[@]}")" "$(join_commas "${pids[@]}")" \
    "${WORKERS:-$2}"
}

taskset -c "$driver_cpus" "$here/../../mvnw" -q -B -f "$here/pom.xml" compile dependency:copy-dependencies \
  >"$root/logs/build.log" 2>&1 || { cat "$root/logs/build.log" >&2; exit 1; }
run_driver competitors.Main fsync "$data"

case $1 in
  fsync) ;;
  etcd) start_etcd; measure etcd-lease 64,256,1024,4096 ;;
  etcd-hot-lock) start_etcd; measure etcd-hot-lock 3000 -Dwarmup=70 ;; # The queue fills slowly.
  postgres) start_postgres; measure postgres-cycle 32,64,128,256 ;;
  postgres-batched) start_postgres; measure postgres-cycle 16,32,64 "-Dbatch=${BATCH:-100}" ;;
  nats) start_nats 2m; measure nats-queue 64,256,1024,4096 "-Dstreams=${STREAMS:-3}" ;;
  nats-sync-always) start_nats always; measure nats-queue 192 "-Dstreams=${STREAMS:-48}" ;;
  zookeeper) start_zookeeper; measure zookeeper-lease 64,256,1024,4096 ;;
  *) usage ;;
esac
