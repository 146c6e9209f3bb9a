"""Arguments that the parser's library would read differently from their text."""

import subprocess
from pathlib import Path

from processes import SEQLINK, ProcessGroup


def test_false_flags_and_plus_signs_mean_what_they_say(process_group: ProcessGroup, tmp_path: Path) -> None:
    process_group.start_monitors(tmp_path / "cluster")

    def run_kv(command: str, *arguments: str) -> tuple[int, str]:
        options = ["--timeout=120", "-d", str(tmp_path / "cluster")]
        result = subprocess.run(
            [SEQLINK, "kv", command, *options, *arguments], capture_output=True, text=True
        )
        return result.returncode, result.stdout

    assert run_kv("put", "key", "old")[0] == 0
    for flag in ("--delete=false", "--delete=0", "--delete=maybe"):
        assert run_kv("cas", "key", "--if-value=old", flag)[0] == 2
    assert run_kv("cas", "other", "value", "--if-absent=false")[0] == 2
    assert run_kv("cas", "key", "new", "--if-value=old", "--delete=false", "--if-absent=false")[0] == 0
    assert run_kv("get", "key", "--json=false")[1].strip() == "new"
    assert run_kv("list", "++") == (2, "")
    assert run_kv("put", "--", "++", "++")[0] == 0
    assert run_kv("get", "--", "++")[1].strip() == "++"
    assert run_kv("cas", "key", "--if-value=new", "--delete=true")[0] == 0
    assert run_kv("get", "key")[0] == 1


def test_refused_argument_is_named() -> None:
    for arguments, expected_cause in [
        (["kv", "list", "++"], "put -- before the argument ++"),
        (["status", "--json=maybe"], "--json: expected no value, true or false"),
    ]:
        result = subprocess.run([SEQLINK, *arguments], capture_output=True, text=True)
        assert result.returncode == 2
        assert expected_cause in result.stderr


def test_min_version_out_of_range_is_a_usage_error(tmp_path: Path) -> None:
    for value in ("-1", "1800000000000000000"):
        options = ["-d", str(tmp_path / "cluster"), "--restore", __file__, f"--min-version={value}"]
        result = subprocess.run([SEQLINK, "cluster", "init", *options], capture_output=True, text=True)
        assert result.returncode == 2
        assert "--min-version" in result.stderr


def test_brackets_make_no_list(tmp_path: Path) -> None:
    result = subprocess.run(
        [SEQLINK, "credentials", tmp_path / "keys", "[a,b]"], capture_output=True, text=True
    )
    assert result.returncode != 0
    assert '"[a,b]"' in result.stderr
