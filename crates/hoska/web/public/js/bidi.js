/** @file Finds the numbers that the Unicode bidirectional algorithm would reorder. */

/** Groups of digits, each after one separator or in parentheses. */
const DIGIT_GROUPS =
  /\+?(?:\(\+?\p{Nd}+\)|\p{Nd}+)(?:[\p{Zs}\p{Pd}.]?\(\p{Nd}+\)|(?:[\p{Zs}\p{Pd}.]|(?<=\)))\p{Nd}+)*/gu;
/** Such as coordinates. They are a list, which reads in the direction of its sentence. */
const DECIMAL_NUMBERS = /^\p{Nd}+\.\p{Nd}+(?:\p{Zs}\p{Nd}+\.\p{Nd}+)+$/u;
/** Fewer digits are a range or a list, which reads in the direction of its sentence. */
const MIN_DIGIT_COUNT = 7;
/** Matches at an offset if the last letter before it is of a left-to-right alphabet. */
const AFTER_LEFT_TO_RIGHT_LETTER =
  /(?<=[\p{sc=Latin}\p{sc=Greek}\p{sc=Cyrillic}][^\p{L}\n]{0,64})/uy;

/**
 * Splits `text` at phone and account numbers, which are read from left to right in every script.
 * @param {string} text
 * @returns {{text: string, isNumber: boolean}[]}
 */
export function splitNumbers(text) {
  const parts = [];
  let offset = 0;
  for (const { 0: number, index } of text.matchAll(DIGIT_GROUPS)) {
    const digitCount = number.match(/\p{Nd}/gu)?.length ?? 0;
    if (digitCount < MIN_DIGIT_COUNT || DECIMAL_NUMBERS.test(number)) continue;
    // Such a number continues the direction of the letter. An isolate would take it out of that run.
    AFTER_LEFT_TO_RIGHT_LETTER.lastIndex = index;
    if (AFTER_LEFT_TO_RIGHT_LETTER.test(text) && !/[^\P{Nd}0-9]/u.test(number)) continue;
    parts.push({ text: text.slice(offset, index), isNumber: false });
    parts.push({ text: number, isNumber: true });
    offset = index + number.length;
  }
  parts.push({ text: text.slice(offset), isNumber: false });
  return parts.filter((part) => part.text);
}
