# The browser's history can keep the API token

Row K20, local security. Status: not reached.

Known from [the web client's security table](../docs/web.md#security). The link is valid until the device restarts.

**Cause.** The link has the token itself, and a page cannot delete a visit from the browser's history. A fix would put a
single-use code in the link, which needs a new route. There is no test.
