// In an Arabic message, "N 33.51380 E 36.27650" is displayed as "36.27650 N 33.51380 E".
import { IS_CONTROL, runReproduction } from "./support.mjs";

// The control has fewer than seven digits in each number.
const COORDINATES = IS_CONTROL ? "N 33.5138 E 36.2765" : "N 33.51380 E 36.27650";
// "The injured are at"
const TEXT = `المصابون عند ${COORDINATES}`;

/** Returns the ASCII characters of `element` in their order on the screen, from left to right. */
function readVisualOrder(element) {
  const [glyphs, range] = [[], document.createRange()];
  const walker = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
  while (walker.nextNode()) {
    for (const { 0: character, index } of walker.currentNode.data.matchAll(/[ -~]/g)) {
      range.setStart(walker.currentNode, index);
      range.setEnd(walker.currentNode, index + 1);
      const { left, right } = range.getBoundingClientRect();
      glyphs.push({ character, center: (left + right) / 2 });
    }
  }
  glyphs.sort((first, second) => first.center - second.center);
  return glyphs
    .map(({ character }) => character)
    .join("")
    .trim();
}

await runReproduction(async (environment) => {
  const {
    devices: [amina, bao],
    groupId,
  } = await environment.startGroup(["Amina", "Bao"]);
  await amina.sendMessage(groupId, { text: TEXT });
  const page = await environment.openPage(bao, "Water");
  const got = await page.locator(".row .text").evaluate(readVisualOrder);
  return { expected: COORDINATES, got };
});
