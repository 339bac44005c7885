/** @file Only an extension can make Chromium discard a tab, as it does under memory pressure. */

const extension = /** @type {any} */ (globalThis);

/** Moves the active tab to the background, discards it, and activates it again. */
extension.discardActiveTab = async () => {
  const { tabs } = extension.chrome;
  const [tab] = await tabs.query({ active: true });
  await tabs.create({ url: "about:blank" });
  const discarded = await tabs.discard(tab.id);
  await tabs.update(discarded.id, { active: true });
};
