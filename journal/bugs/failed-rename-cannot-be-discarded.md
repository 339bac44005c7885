# A former admin cannot discard its failed rename

No row, rank 3. Status: fixed. It was a lead from reading the web client.

Only the Rename dialog replaced a failed rename, and only admins have it, so the error stayed in the member list. That row now has Discard.

Test: "a former admin discards its failed rename".
