# Bash completion for seqlink. Subcommands and options come from the program's own --help.

_seqlink_complete() {
  local command=("$1") current_word=$2 help word candidates
  help=$("${command[@]}" --help 2>/dev/null)
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if _seqlink_list_subcommands "$help" | grep --quiet --line-regexp --fixed-strings -- "$word"; then
      command+=("$word")
      help=$("${command[@]}" --help 2>/dev/null)
    fi
  done

  if [[ $current_word == -* ]]; then
    candidates=$(sed -En 's/^  (-.,)?(--[a-z0-9-]+).*/\2/p' <<<"$help")
  else
    candidates=$(_seqlink_list_subcommands "$help")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current_word")
}

_seqlink_list_subcommands() {
  sed -En '/^Subcommands:/,/^$/ s/^  ([a-z][a-z-]*).*/\1/p' <<<"$1"
}

complete -o default -F _seqlink_complete seqlink
