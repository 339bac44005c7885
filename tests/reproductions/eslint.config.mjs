import { createRequire } from "node:module";

// The web client's package has the linters.
const require = createRequire(new URL("../../crates/hoska/web/", import.meta.url));
const globals = require("globals");

export default [
  require("@eslint/js").configs.recommended,
  { languageOptions: { globals: { ...globals.node, ...globals.browser } } },
];
