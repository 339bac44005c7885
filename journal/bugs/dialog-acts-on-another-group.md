# A dialog acts on a group other than the one on the screen

Row N89, rank 1. Status: fixed.

Found by an independent tester (a model) of the web client. After the browser's Back, "Close the group" permanently
closed the group that was no longer shown.

**Cause.** Dialogs outlived their conversation, and named no group.

**Fix.** A change of conversation closes the dialogs. Members and each of its dialogs name their conversation.

**Rejected and left.** A form with input, or with a pending request, stays open so that nothing is lost; its label says
where it acts.

**Tests.** "Back closes the dialogs of the conversation that it leaves";
`tests/reproductions/web/back_leaves_dialog_on_another_group`.
