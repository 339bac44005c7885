# Deletions destroyed unsaved files and failed sends

Row N33, rank 1. Status: fixed.

Found by independent testers (models) of the device and of the clients.

`delete-files` spared only the chunks that were still in `uploads`, so a half-uploaded file lost its saved part, and an export could
no longer carry it. An upload of an operation now keeps its row until the whole operation is saved
([why](file-is-saved-on-no-two-relays.md)), so the same check spares the whole file.

`delete-conversation` deleted the group's failed sends and its composition as input that could never be sent, although `edit` moves
them to another group. It now refuses while a failed send exists, and without `force` while a composition does. Keeping them and
deleting the rest was the first idea, but no client lists the sends of a hidden conversation: the plaintext would have stayed for
good, out of the user's reach.

Cost: the user cancels or edits each failed send first.

Tests: `deletion::conversation_with_a_failed_send_or_a_composition_is_not_deleted` and
`saving::partly_uploaded_file_is_not_deleted`.
