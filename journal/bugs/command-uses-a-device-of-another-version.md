# A command used a running device of another version

Rank 1. Status: fixed. Found by an independent tester (a model) of the operator's tools, with `tests/reproductions/operator/backup_of_a_running_earlier_device_is_not_encrypted`.

**How it showed.** While a device of 0.1.0 still ran, the new `backup` wrote a plaintext store and called it encrypted, and `send --file` sent a photo's position.

**Cause.** `api.json` had no version, and a device ignores fields that it does not know.

**Fix.** The file has the release and the store's version, and a command refuses any other before its first request.

**Cost.** A running device must be restarted after an upgrade before any command works.

**Test.** `command_refuses_a_running_device_of_another_version`.
