# shellcheck shell=bash
# The parent of a guarded command. As a child subreaper it adopts the command's orphans, so they stay
# its descendants. Variables have a prefix, because they would replace the command's exported ones.
#
# The arguments are the directory, the IDs of the CLI and the watchdog, the descriptors to keep, the
# file for standard input or "", "session" or "group", and the command.
wayline_directory=$1 wayline_cli_id=$2 wayline_watchdog_id=$3 wayline_input=$5 wayline_scope=$6

# Closes the descriptors that the list $1 does not have.
wayline_close_descriptors() {
  for wayline_descriptor in /proc/self/fd/*; do
    wayline_descriptor=${wayline_descriptor##*/}
    [[ " $1 " == *" $wayline_descriptor "* ]] || eval "exec $wayline_descriptor>&-"
  done
}

printf lease-guard >/proc/self/comm
wayline_close_descriptors "$4"
shift 6
# A command that signals its parent means the CLI.
for wayline_signal in HUP INT TERM; do
  # shellcheck disable=SC2064 # The values do not change.
  trap "wayline_is_interrupted=1; kill -s $wayline_signal $wayline_cli_id" "$wayline_signal"
done

if [[ $wayline_scope == group ]]; then set -m; else set -- setsid "$@"; fi
# Bash gives a background command /dev/null as input, and makes it ignore SIGINT and SIGQUIT.
wayline_start_command() {
  trap - INT QUIT
  exec "$@"
}
if [[ $wayline_input ]]; then
  wayline_start_command "$@" <"$wayline_input" &
elif [[ -e /proc/self/fd/0 ]]; then
  wayline_start_command "$@" <&0 &
else
  wayline_start_command "$@" <&- &
fi
set +m
trap '' QUIT USR1 USR2 TSTP
wayline_close_descriptors ''
exec <>/dev/null >&0 2>&0

wayline_is_interrupted=1
while ((wayline_is_interrupted)); do
  wayline_is_interrupted=0
  wait $!
  wayline_status=$?
done
echo "$wayline_status" >"$wayline_directory/status" || exit
# The CLI kills this process once the command's other processes have ended.
while kill -0 "$wayline_cli_id" || kill -0 "$wayline_watchdog_id"; do sleep 1; done
