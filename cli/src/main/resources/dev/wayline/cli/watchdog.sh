# shellcheck shell=bash
# The watchdog of GuardedCommand.java. It stops the command's session at a deadline, continues it
# when a later deadline arrives, and kills it when the CLI exits or the resume timeout ends.
#
# Each line of standard input is a deadline. Times are in centiseconds of /proc/uptime.
# The file `permit` is not empty while the command may run, and is deleted before the kill.

# A service manager may signal every process. The CLI decides what follows, and this ends with it.
trap '' HUP INT TERM

directory=$1
resume_timeout=$2
deadline=0
is_stopped=0
partial_line=

# Sets `groups` to the session's process groups, descendants before their ancestors. Programs such
# as `timeout` create groups of their own.
list_groups() {
  local session file stat process ancestor depth parents=() group_ids=() listed=() by_depth=()
  groups=()
  read -r session <"$directory/session" || return
  for file in /proc/[0-9]*/stat; do
    stat=
    read -r -d '' stat <"$file"
    # shellcheck disable=SC2086 # The fields after the name are state, parent, group and session.
    set -- ${stat##*)}
    if [[ $4 == "$session" ]]; then
      parents[${stat%% *}]=$2
      group_ids[${stat%% *}]=$3
    fi
  done
  for process in "${!parents[@]}"; do
    depth=0
    for ((ancestor = process; parents[ancestor] > 0; ancestor = parents[ancestor])); do
      ((depth += group_ids[ancestor] != group_ids[parents[ancestor]]))
    done
    by_depth[depth]+=" ${group_ids[process]}"
  done
  for ((depth = ${#by_depth[@]}; depth > 0; depth--)); do
    for process in ${by_depth[depth]}; do
      ((listed[process]++)) || groups+=("$process")
    done
  done
}

signal_groups() {
  kill -s "$1" -- "${groups[@]/#/-}"
}

# Stops every group. The leader's gets the signal $1 first, because that needs no scan.
stop_session() {
  local session previous_groups=
  groups=()
  # The command writes `session` and then checks `permit`, so it either is stopped or waits.
  : >"$directory/permit"
  read -r session <"$directory/session" || return
  kill -s "$1" -- "-$session"
  is_stopped=1
  # Another scan finds a group that was created during the previous one.
  while list_groups && [[ ${groups[*]} != "$previous_groups" ]]; do
    signal_groups STOP
    previous_groups=${groups[*]}
  done
}

# The kernel continues a stopped group whose parent exits, so the order of `groups` matters.
kill_session() {
  if ((is_stopped)); then stop_session STOP; else stop_session KILL; fi
  rm -f "$directory/permit"
  signal_groups KILL
}

# Sets `remaining` to the time until the deadline. Succeeds if it is positive.
is_before_deadline() {
  local uptime
  read -r uptime _ </proc/uptime
  (((remaining = deadline - 10#${uptime/./}) > 0))
}

# Waits up to $1 for a deadline. Fails at the end of the input.
read_deadline() {
  local timeout text status
  printf -v timeout %d.%02d $(($1 / 100)) $(($1 % 100))
  read -r -t "$timeout" text
  status=$?
  partial_line+=$text
  if ((status == 0)); then deadline=$partial_line partial_line=; fi
  ((status == 0 || status > 128))
}

watch_deadlines() {
  read -r deadline || return
  while true; do
    # The scan is slow, so the deadline is checked again between it and the signal.
    if ((is_stopped)) && is_before_deadline && { list_groups; is_before_deadline; }; then
      signal_groups CONT
      is_stopped=0
    fi
    if is_before_deadline; then
      [[ -s $directory/permit ]] || echo >>"$directory/permit"
      # A timer stops while the machine is suspended, so the clock is read at least every second.
      read_deadline $((remaining < 100 ? remaining : 100)) || return
    else
      ((remaining + resume_timeout > 0)) || return
      ((is_stopped)) || stop_session STOP
      read_deadline $((remaining + resume_timeout)) || return
    fi
  done
}

watch_deadlines
kill_session
while read -r _; do :; done
rm -rf "$directory"
