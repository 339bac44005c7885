# The bindings accept what the command line refuses, and three outputs omit something

No row, rank 3. Status: fixed. All were leads of independent testers (models).

- The bindings took a blank user name and a peer address without a port, which they then never reached. Only the command line's parser checked those.
  Both are `InvalidArgument` now, and a network file may have a byte order mark. The test is `test_invalid_name_and_peer_address_are_refused`.
- `read` printed "(former member)" in place of the author's name, and `held` and `outbox` ended at their limits silently. They print the name and a note. These have no test.
