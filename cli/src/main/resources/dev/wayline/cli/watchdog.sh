# shellcheck shell=bash
# Kills a command's process group when the CLI exits or misses a deadline; see GuardedCommand.java.
# $1 is the command's directory. Each line of standard input is a new deadline, in centiseconds of
# /proc/uptime.
directory=$1

read -r deadline
while read -r uptime _ </proc/uptime; do
  remaining=$((deadline - 10#${uptime/./}))
  ((remaining > 0)) || break
  printf -v timeout %d.%02d $((remaining / 100)) $((remaining % 100))
  read -r -t "$timeout" deadline || break
done

# The command writes `group` and then checks `permit`, so it either is killed or never starts.
rm -f "$directory/permit"
read -r group <"$directory/group" && kill -s KILL -- "-$group"

while read -r _; do :; done
rm -rf "$directory"
