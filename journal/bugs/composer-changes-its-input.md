# The composer changes what the user entered

No row, rank 3. Status: fixed. All five were leads of independent testers (models) of the web client.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A pasted table lost the indentation of its first line. | The page trimmed the text. | Only a blank text becomes empty. | "messages to an unreachable device stay apart and unchanged" |
| "one", Enter, "two" left "onetwo". | A send whose preceding save failed returned to the composer at once. | It waits for the device, like one whose own response is lost. | The same |
| A file was listed as attached and as "Not attached". | The response to its upload was lost. | The stored file replaces the unconfirmed upload of its name. | "a file whose response was lost is listed once" |
| Pasted cells also attached their picture. | The page took every file of the clipboard. | A clipboard with plain text and HTML is text. | "pasted cells attach no picture of themselves" |
| Original moved a photo to the end, so another file got the caption. | The API appends files. | The tab keeps its order until a reload. | "an original photo keeps its position and its caption" |
