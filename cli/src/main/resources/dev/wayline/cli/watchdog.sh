# shellcheck shell=bash
# The watchdog of GuardedCommand.java. Its argument is the command's directory.

# Kills each process group of a session. Programs such as `timeout` create groups of their own.
kill_session() {
  local session=$1 signalled=() scanned_count=0 file stat
  kill -s KILL -- "-$session"
  signalled[session]=1
  # Another scan finds a group that was created during the previous one.
  while ((${#signalled[@]} > scanned_count)); do
    scanned_count=${#signalled[@]}
    for file in /proc/[0-9]*/stat; do
      read -r -d '' stat <"$file"
      # shellcheck disable=SC2086 # The fields after the name are state, parent, group and session.
      set -- ${stat##*)}
      if [[ $4 == "$session" && -z ${signalled[$3]} ]]; then
        kill -s KILL -- "-$3"
        signalled[$3]=1
      fi
    done
  done
}

# Kills the command's session when the CLI exits or misses a deadline. Each line of standard input
# is a new deadline, in centiseconds of /proc/uptime.
watch_deadlines() {
  local directory=$1 deadline uptime remaining timeout session
  read -r deadline
  while read -r uptime _ </proc/uptime; do
    remaining=$((deadline - 10#${uptime/./}))
    ((remaining > 0)) || break
    printf -v timeout %d.%02d $((remaining / 100)) $((remaining % 100))
    read -r -t "$timeout" deadline || break
  done

  # The command writes `session` and then checks `permit`, so it either is killed or never starts.
  rm -f "$directory/permit"
  read -r session <"$directory/session" && kill_session "$session"

  while read -r _; do :; done
  rm -rf "$directory"
}

watch_deadlines "$1"
