# `cluster status` missed a diverged directory of the same version

Rank 3. Status: fixed. Found by the developer (a model), with the first test of that note.

**How it showed.** An operator's files and an outdated copy each signed a version 2. With the copy, the status named no relay, although all had the other version 2.

**Cause.** It fetched the directory only from relays with a lower version.

**Fix.** It compares that of every relay that answers.

**Cost.** One more request per relay, with all revocations.

**Test.** `status_names_the_relays_whose_directory_has_diverged`.
