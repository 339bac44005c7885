# `api.json` appears before it is locked

Row N102, rank 3. Status: fixed.

Found by an independent tester (a model) of the command line and the API. A client that watched the directory took a
running device for a dead one.

**Cause.** The file was locked after its rename.

**Fix.** The temporary file is locked first. It is no longer synced, because it is stale after a crash anyway.

**Tests.** `endpoint::file_is_locked_from_the_moment_that_it_appears`;
`tests/reproductions/clients/api_json_appears_before_it_is_locked`.
