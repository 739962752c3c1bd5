# shellcheck shell=bash
# The watchdog of GuardedCommand.java. It stops the command's processes at a deadline, continues
# them when a later deadline arrives, and kills them when the CLI exits or the resume timeout ends.
#
# Each line of standard input is a deadline. Times are in centiseconds of /proc/uptime.
# The file `permit` is not empty while the command may run, and is deleted before the kill.
# The CLI empties it to have a command continued that job control has stopped.

# A service manager may signal every process. The CLI decides what follows, and this ends with it.
trap '' HUP INT QUIT TERM USR1 USR2
printf lease-guard >/proc/self/comm

directory=$1
resume_timeout=$2
cgroup=$3
deadline=0
is_stopped=0
partial_line=
stopped_groups=()

# Sets `groups` to the command's process groups, descendants before their ancestors. Programs such
# as `timeout` create groups of their own. ProcessTree.java selects the same processes.
list_groups() {
  local reaper leader own_group file stat process children=() group_ids=() listed=() pending=() index
  local members=()
  groups=()
  read -r reaper leader <"$directory/processes" || return
  for file in /proc/[0-9]*/stat; do
    stat=
    read -r -d '' stat <"$file"
    process=${stat%% *}
    # shellcheck disable=SC2086 # The fields after the name are state, parent, group and session.
    set -- ${stat##*)}
    if [[ $process == "$PPID" ]]; then own_group=$3; fi
    if [[ $4 && $3 != "$reaper" && $stat != "$process (lease-guard) "* ]]; then
      children[$2]+=" $process"
      group_ids[process]=$3
      if [[ $2 == "$reaper" ]]; then pending+=("$process"); fi
      if [[ $4 == "$leader" ]]; then members[process]=$2; fi
    fi
  done
  # Without a reaper, the session's orphans have other parents.
  for process in "${!members[@]}"; do
    [[ ${members[members[process]]} || ${members[process]} == "$reaper" ]] || pending+=("$process")
  done
  for ((index = 0; index < ${#pending[@]}; index++)); do
    process=${pending[index]}
    # shellcheck disable=SC2206 # This is a list of numbers.
    pending+=(${children[process]})
    children[process]=
    process=${group_ids[process]}
    ((process == own_group || listed[process]++)) || groups=("$process" "${groups[@]}")
  done
}

# Writes $2 to the file $1 of the command's cgroup, if it has one.
write_cgroup() {
  [[ -z $cgroup ]] || echo "$2" >"$cgroup/$1"
}

signal_groups() {
  kill -s "$1" -- "${groups[@]/#/-}"
}

# Stops every group. The leader's gets the signal $1 first, because that needs no scan.
stop_session() {
  local leader previous_groups=none
  groups=()
  is_stopped=1
  # The command writes `processes` and then checks `permit`, so it either is stopped or waits.
  : >"$directory/permit"
  read -r _ leader <"$directory/processes" || return
  kill -s "$1" -- "-$leader"
  # A frozen inner watchdog could not keep its command stopped after the thaw.
  [[ -e $directory/deadline-requested ]] || write_cgroup cgroup.freeze 1
  # Another scan finds a group that was created or adopted during the previous one.
  while list_groups && [[ ${groups[*]} != "$previous_groups" ]]; do
    signal_groups STOP
    stopped_groups+=("${groups[@]}")
    previous_groups=${groups[*]}
  done
}

# The scan is slow, so the deadline is checked again between it and the signal.
continue_session() {
  list_groups
  is_before_deadline || return
  # An inner guard that was stopped before it had set its name is no longer listed.
  groups+=("${stopped_groups[@]}")
  signal_groups CONT
  write_cgroup cgroup.freeze 0
  is_stopped=0 stopped_groups=()
}

# The kernel continues a stopped group whose parent exits, so the order of `groups` matters.
kill_session() {
  if ((is_stopped)); then stop_session STOP; else stop_session KILL; fi
  rm -f "$directory/permit"
  write_cgroup cgroup.kill 1
  signal_groups KILL
}

# A cgroup can be removed only after its killed processes have exited.
remove_cgroup() {
  local attempt
  for ((attempt = 0; attempt < 500; attempt++)); do
    [[ -d $cgroup ]] || return
    find "$cgroup" -depth -type d -exec rmdir {} + || sleep 0.01
  done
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
  if is_before_deadline; then echo >>"$directory/permit"; fi
  while true; do
    if [[ ! -s $directory/permit ]] && is_before_deadline && continue_session; then
      echo >>"$directory/permit"
    fi
    if is_before_deadline; then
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
remove_cgroup
rm -rf "$directory"
